package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"
)

// ANSI escape sequences.
const (
	styleReset  = "\x1b[0m"
	styleBold   = "\x1b[1m"
	styleDim    = "\x1b[2m"
	styleRed    = "\x1b[31m"
	styleGreen  = "\x1b[32m"
	styleYellow = "\x1b[33m"
	styleBlue   = "\x1b[34m"
	styleCyan   = "\x1b[36m"
)

func isTerminal(output io.Writer) bool {
	file, ok := output.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// shouldUseColor resolves a --color mode: auto, always or never.
func shouldUseColor(mode string, output io.Writer) bool {
	return mode == "always" || mode == "auto" && isTerminal(output) && os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb"
}

// appendEscaped appends text with a JSON escape for every character that could move the cursor, start a line or
// reorder text on a terminal. Invalid UTF-8 becomes U+FFFD.
func appendEscaped(dst []byte, text string) []byte {
	for _, character := range text {
		switch {
		case character >= ' ' && character <= '~':
			dst = append(dst, byte(character))
		case character == '\n':
			dst = append(dst, `\n`...)
		case character == '\r':
			dst = append(dst, `\r`...)
		case character == '\t':
			dst = append(dst, `\t`...)
		case unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control):
			dst = fmt.Appendf(dst, `\u%04x`, character)
		default:
			dst = utf8.AppendRune(dst, character)
		}
	}
	return dst
}

func formatTime(value time.Time) string {
	if value.IsZero() {
		return "-"
	}
	return value.UTC().Format(time.RFC3339Nano)
}

// table aligns escaped cells in columns.
type table struct{ cells []byte }

func newTable(header ...any) *table {
	t := new(table)
	t.addRow(header...)
	return t
}

func (t *table) addRow(cells ...any) {
	for _, cell := range cells {
		t.cells = append(appendEscaped(t.cells, fmt.Sprint(cell)), '\t')
	}
	t.cells[len(t.cells)-1] = '\n'
}

func (t *table) String() string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = writer.Write(t.cells) // A strings.Builder never fails.
	writer.Flush()
	return text.String()
}
