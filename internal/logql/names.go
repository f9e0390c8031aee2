package logql

import (
	"regexp"
	"slices"
	"strings"

	"github.com/tovana/tollway/internal/filter"
	"github.com/tovana/tollway/internal/row"
)

const (
	// shadowedSuffix is added to the name of a label if the entry already has that name.
	shadowedSuffix = "_extracted"

	levelLabel   = "detected_level"
	unknownLevel = "unknown"
)

// topLabels maps the top-level keys of a row that are structured metadata to their label names.
var topLabels = map[string]string{
	"severity": "severity_text", "severity_number": "severity_number", "trace_id": "trace_id", "span_id": "span_id", "event_name": "event_name",
}

// levels lists the values of levelLabel other than unknownLevel, and the severities that each stands for.
var levels = []struct {
	name       string
	severities *regexp.Regexp
}{
	{"trace", regexp.MustCompile(`(?i)^(trace[2-4]?|trc)$`)},
	{"debug", regexp.MustCompile(`(?i)^(debug[2-4]?|dbg)$`)},
	{"info", regexp.MustCompile(`(?i)^(info[2-4]?|inf|information)$`)},
	{"warn", regexp.MustCompile(`(?i)^(warn[2-4]?|wrn|warning)$`)},
	{"error", regexp.MustCompile(`(?i)^(error[2-4]?|err)$`)},
	{"critical", regexp.MustCompile(`(?i)^(critical|crit)$`)},
	{"fatal", regexp.MustCompile(`(?i)^fatal[2-4]?$`)},
}

func detectLevel(severity string) string {
	for _, level := range levels {
		if level.severities.MatchString(severity) {
			return level.name
		}
	}
	return unknownLevel
}

func isNameCharacter(character rune) bool {
	return character == '_' || 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z' || isDigit(character)
}

func isDigit(character rune) bool { return '0' <= character && character <= '9' }

// getLabelName returns the name of the label for a key of a resource or of the attributes, as a row's JSON has it.
func getLabelName(key string) string {
	return string(filter.AppendLabelName(nil, row.RestoreInvalidBytes([]byte(key))))
}

var severityField = filter.Field{Scope: filter.ScopeTop, Name: "severity"}

// listSources returns the fields that can hold the label name, the resource first. Each shadows the later ones.
func listSources(name string) []filter.Field {
	resource := filter.Field{Scope: filter.ScopeResourceLabel, Name: name}
	if name == levelLabel {
		return []filter.Field{resource, severityField}
	}
	sources := []filter.Field{resource, {Scope: filter.ScopeAttributesLabel, Name: name}}
	for key, label := range topLabels {
		if label == name {
			sources = slices.Insert(sources, 1, filter.Field{Scope: filter.ScopeTop, Name: key})
		}
	}
	return sources
}

// ListFields returns the fields that determine the values of the labels in labelNames.
func ListFields(labelNames ...string) (fields []filter.Field) {
	for _, name := range labelNames {
		fields = append(fields, listSources(name)...)
		if shadowing, ok := strings.CutSuffix(name, shadowedSuffix); ok {
			fields = append(fields, listSources(shadowing)...)
		}
	}
	return fields
}
