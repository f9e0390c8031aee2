package cli

import (
	"fmt"
	"iter"

	"github.com/tovana/tollway/client"
)

// rowPrinter writes rows to standard output and gaps to standard error.
type rowPrinter struct {
	Streams
	rowFormatter
	reportedGaps map[string]bool
}

func (p *rowPrinter) printPages(pages iter.Seq2[*client.Page, error]) error {
	var output []byte
	rowCount := 0
	for page, err := range pages {
		if err == nil {
			output, err = p.appendPage(output[:0], page)
		}
		if err != nil && rowCount > 0 {
			return fmt.Errorf("the output is truncated after %d rows: %w", rowCount, err)
		} else if err != nil {
			return err
		}
		p.reportGaps(page.Gaps)
		rowCount += len(page.Lines)
		if err := p.writeOutput(output); err != nil {
			return err
		}
	}
	return nil
}

// reportGaps prints each gap once.
func (p *rowPrinter) reportGaps(gaps []client.Gap) {
	for _, gap := range gaps {
		if text := formatGap(gap); !p.reportedGaps[text] {
			p.reportedGaps[text] = true
			p.printMessage("%s", text)
		}
	}
}

func formatGap(gap client.Gap) string {
	return fmt.Sprintf("gap in group %d from %s to %s, source %s: %s", gap.Group, formatTime(gap.Start), formatTime(gap.End), gap.Source, gap.Cause)
}
