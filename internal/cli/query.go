package cli

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/tovana/tollway/client"
)

type queryCommand struct {
	Client          clientFlags  `embed:""`
	Query           []string     `arg:"" optional:"" help:"Filter in the query language; several arguments are joined with spaces. None matches every row."`
	Groups          []int        `short:"g" placeholder:"N" help:"Groups to read. Default: all."`
	Start           timeFlag     `xor:"start" placeholder:"TIME" help:"Earliest row time, inclusive: RFC 3339, a date in UTC, or Unix nanoseconds."`
	End             timeFlag     `placeholder:"TIME" help:"Latest row time, exclusive."`
	Since           durationFlag `xor:"start" placeholder:"DURATION" help:"Start this long before now, such as 15m or 7d."`
	Order           client.Order `enum:"asc,desc" default:"asc" help:"Row order: ${enum}."`
	Limit           int          `short:"n" placeholder:"N" help:"Stop after this many rows in total. Default: all."`
	PageSize        int          `default:"1000" help:"Rows per request."`
	AllowIncomplete bool         `help:"Skip unreadable sources, report them and exit with code 3."`
	Format          string       `short:"o" enum:"text,json,jsonl" default:"text" help:"Output format: text, or json (also jsonl) for JSON Lines."`
	Color           string       `enum:"auto,always,never" default:"auto" help:"Colour in text output: ${enum}."`
}

func (c *queryCommand) Validate() error {
	switch {
	case c.Limit < 0:
		return fmt.Errorf("--limit is %d; expected at least 0", c.Limit)
	case c.PageSize < 1 || c.PageSize > client.MaxLimit:
		return fmt.Errorf("--page-size is %d; expected 1 to %d", c.PageSize, client.MaxLimit)
	}
	return nil
}

func (c *queryCommand) Run(ctx context.Context, streams Streams) error {
	apiClient, err := c.Client.newClient()
	if err != nil {
		return err
	}
	query := client.Query{
		Query: strings.Join(c.Query, " "), Groups: c.Groups, Start: time.Time(c.Start), End: time.Time(c.End),
		Order: c.Order, Limit: c.PageSize, MaxRows: c.Limit, AllowIncomplete: c.AllowIncomplete,
	}
	if c.Since > 0 {
		query.Start = time.Now().Add(-time.Duration(c.Since)).UTC()
	}
	formatter := rowFormatter{isJSON: c.Format != "text", isTerminal: isTerminal(streams.Stdout), hasColor: shouldUseColor(c.Color, streams.Stdout)}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var output []byte
	rowCount, isIncomplete, reportedGaps := 0, false, map[string]bool{}
	for page, err := range prefetchPages(apiClient.Pages(ctx, query)) {
		if err == nil {
			output, err = formatter.appendPage(output[:0], page)
		}
		if err != nil && rowCount > 0 {
			return fmt.Errorf("the output is truncated after %d rows: %w", rowCount, err)
		} else if err != nil {
			return err
		}
		for _, gap := range page.Gaps {
			if text := formatGap(gap); !reportedGaps[text] {
				reportedGaps[text] = true
				streams.printMessage("%s", text)
			}
		}
		rowCount, isIncomplete = rowCount+len(page.Lines), isIncomplete || page.Incomplete
		if err := streams.writeOutput(output); err != nil && isIncomplete {
			return client.ErrIncomplete // A closed pipe does not hide it.
		} else if err != nil {
			return err
		}
	}
	if isIncomplete {
		return client.ErrIncomplete
	}
	return nil
}

// prefetchPages requests the next page while the caller handles the current one. A request that is in flight when the
// caller stops continues until its context ends.
func prefetchPages(pages iter.Seq2[*client.Page, error]) iter.Seq2[*client.Page, error] {
	type result struct {
		page *client.Page
		err  error
	}
	return func(yield func(*client.Page, error) bool) {
		results, done := make(chan result), make(chan struct{})
		defer close(done)
		go func() {
			defer close(results)
			for page, err := range pages {
				select {
				case results <- result{page, err}:
				case <-done:
					return
				}
			}
		}()
		for result := range results {
			if !yield(result.page, result.err) {
				return
			}
		}
	}
}

func formatGap(gap client.Gap) string {
	return fmt.Sprintf("gap in group %d from %s to %s, source %s: %s", gap.Group, formatTime(gap.Start), formatTime(gap.End), gap.Source, gap.Cause)
}
