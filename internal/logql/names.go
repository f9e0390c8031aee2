package logql

import (
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"

	"github.com/tovana/tollway/internal/filter"
)

const (
	// maxUnderscores bounds the keys that one label name stands for, since each underscore can have been a dot.
	maxUnderscores = 5
	// escapedPrefix starts a name in Prometheus's reversible value encoding.
	escapedPrefix = "U__"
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

// isPlainName reports whether name stands for the keys that have a dot or an underscore for each of its underscores.
func isPlainName(name string) bool {
	return model.LegacyValidation.IsValidLabelName(name) && strings.Count(name, "_") <= maxUnderscores && !strings.HasPrefix(name, escapedPrefix)
}

// getLabelName returns the name of the label for a key of a resource or of the attributes.
func getLabelName(key string) string {
	if name := strings.ReplaceAll(key, ".", "_"); isPlainName(name) {
		return name
	}
	// EscapeName leaves valid metric names unchanged, so the key gets a last character that is always escaped.
	name := strings.TrimSuffix(model.EscapeName(key+"-", model.ValueEncodingEscaping), "_2d_")
	return strings.ReplaceAll(name, ":", "_3a_")
}

// listKeys returns every key for which getLabelName returns name, the one with the most dots first.
func listKeys(name string) []string {
	if !isPlainName(name) {
		if key := model.UnescapeName(name, model.ValueEncodingEscaping); getLabelName(key) == name {
			return []string{key}
		}
		return nil
	}
	words := strings.Split(name, "_")
	keys := words[:1]
	for _, word := range words[1:] {
		var longer []string
		for _, key := range keys {
			longer = append(longer, key+"."+word, key+"_"+word)
		}
		keys = longer
	}
	return keys
}

func listScopeFields(scope filter.Scope, name string) (fields []filter.Field) {
	for _, key := range listKeys(name) {
		fields = append(fields, filter.Field{Scope: scope, Name: key})
	}
	return fields
}

var severityField = filter.Field{Scope: filter.ScopeTop, Name: "severity"}

// listSources returns the fields that can hold the label name. A field of one list shadows those of the later lists.
func listSources(name string) [][]filter.Field {
	if name == levelLabel {
		return [][]filter.Field{listScopeFields(filter.ScopeResource, name), {severityField}}
	}
	sources := [][]filter.Field{listScopeFields(filter.ScopeResource, name), listScopeFields(filter.ScopeAttributes, name)}
	for key, label := range topLabels {
		if label == name {
			sources = slices.Insert(sources, 1, []filter.Field{{Scope: filter.ScopeTop, Name: key}})
		}
	}
	return sources
}

// ListFieldNames returns the names of the fields that determine the values of the labels in labelNames.
func ListFieldNames(labelNames ...string) (fieldNames []string) {
	for _, name := range labelNames {
		for _, field := range slices.Concat(append(listSources(name), listSources(strings.TrimSuffix(name, shadowedSuffix))...)...) {
			fieldNames = append(fieldNames, field.Name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(fieldNames)))
}
