package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tovana/tollway/client"
)

const (
	rowTimeLayout   = "2006-01-02T15:04:05.000000000Z"
	otlpStatusError = 2
)

// rowFormatter prints each row on one line.
type rowFormatter struct{ isJSON, isTerminal, hasColor bool }

func (f rowFormatter) appendPage(dst []byte, page *client.Page) ([]byte, error) {
	if f.isJSON {
		for _, line := range page.Lines {
			dst = append(f.appendJSON(dst, line), '\n')
		}
		return dst, nil
	}
	rows, err := page.DecodeRows()
	for index := range rows {
		dst = append(f.appendText(dst, &rows[index]), '\n')
	}
	return dst, err
}

func (f rowFormatter) appendJSON(dst, encoded []byte) []byte {
	if f.isTerminal { // JSON allows C1 and bidirectional control characters in strings.
		return appendEscaped(dst, string(encoded))
	}
	return append(dst, encoded...)
}

// appendText appends the time, severity or signal, service, message and attributes of row.
func (f rowFormatter) appendText(dst []byte, row *client.Row) []byte {
	dst = f.appendStyled(dst, styleDim, row.Time.UTC().Format(rowTimeLayout))
	label := cmp.Or(row.Severity, strings.ToUpper(row.Signal), "LOG")
	dst = f.appendStyled(append(dst, ' '), getLabelStyle(label), fmt.Sprintf("%-6s", label))
	service, _ := row.Resource["service.name"].(string)
	dst = f.appendStyled(append(dst, ' '), styleCyan, cmp.Or(service, "-"))
	if row.Name != "" {
		dst = appendEscaped(append(dst, ' '), row.Name)
	}
	if row.Body != nil {
		dst = appendEscaped(append(dst, ' '), formatValue(row.Body))
	}
	if row.Name == "" && row.Body == nil { // The message of a row with another schema, such as {"msg": "..."}, is in these keys.
		for _, name := range slices.Sorted(maps.Keys(row.Extra)) {
			dst = f.appendField(dst, "."+name, row.Extra[name])
		}
	}
	if row.Value != nil {
		dst = f.appendField(dst, "value", row.Value)
	}
	if row.Signal == client.SignalSpan {
		dst = f.appendField(dst, "duration", row.Duration.String())
		dst = f.appendSpanError(dst, row)
	}
	for _, name := range slices.Sorted(maps.Keys(row.Attributes)) {
		dst = f.appendField(dst, name, row.Attributes[name])
	}
	if row.TraceID != "" {
		dst = f.appendField(dst, "trace_id", row.TraceID)
	}
	return dst
}

// appendSpanError appends the status of a span that has failed.
func (f rowFormatter) appendSpanError(dst []byte, row *client.Row) []byte {
	var status struct {
		Code    int
		Message string
	}
	if json.Unmarshal(row.Extra["status"], &status) != nil || status.Code != otlpStatusError {
		return dst
	}
	if dst = f.appendStyled(append(dst, ' '), styleRed, "status=ERROR"); status.Message != "" {
		dst = f.appendField(dst, "status.message", status.Message)
	}
	return dst
}

func (f rowFormatter) appendField(dst []byte, name string, value any) []byte {
	dst = f.appendStyled(append(dst, ' '), styleDim, name+"=")
	if text, ok := value.(string); ok && (text == "" || strings.ContainsAny(text, ` "=\`)) {
		return appendEscaped(dst, encodeJSON(text))
	}
	return appendEscaped(dst, formatValue(value))
}

func (f rowFormatter) appendStyled(dst []byte, style, text string) []byte {
	if !f.hasColor {
		return appendEscaped(dst, text)
	}
	return append(appendEscaped(append(dst, style...), text), styleReset...)
}

func getLabelStyle(label string) string {
	switch strings.TrimRight(strings.ToUpper(label), "234") { // OTLP has ERROR2 to ERROR4, and so on.
	case "ERROR", "FATAL", "CRITICAL":
		return styleRed
	case "WARN", "WARNING":
		return styleYellow
	case "INFO":
		return styleGreen
	case "METRIC", "SPAN":
		return styleBlue
	}
	return styleDim
}

// formatValue returns a string as it is and any other value as JSON.
func formatValue(value any) string {
	switch value := value.(type) {
	case string:
		return value
	case json.Number:
		return value.String()
	}
	return encodeJSON(value)
}

// encodeJSON encodes a value that was decoded from JSON, which cannot fail.
func encodeJSON(value any) string {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value)
	return strings.TrimSuffix(text.String(), "\n")
}
