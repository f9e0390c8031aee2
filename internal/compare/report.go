package compare

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

const (
	unitRowsPerCPU  = "rows/CPU-s"
	unitBytesPerRow = "B/row"
	unitLatency     = "ms"
	unitCPU         = "CPU-ms"
)

// Report is the result of a run.
type Report struct {
	RowCount    int    `json:"row_count"`
	BatchRows   int    `json:"batch_rows"`
	Connections int    `json:"connections"`
	Seed        uint64 `json:"seed"`
	// PeerStreamFields is nil if there is no peer.
	PeerStreamFields *string `json:"peer_stream_fields,omitzero"`
	Lines            []*Line `json:"lines"`
	// Errors holds the failed queries and wrong answers.
	Errors []string `json:"errors,omitzero"`
}

// Line is one quantity, measured on both stores.
type Line struct {
	Name    string `json:"name"`
	Unit    string `json:"unit"`
	Tollway Series `json:"tollway,omitzero"`
	Peer    Series `json:"peer,omitzero"`
	// Gain is the ratio of the medians, above 1 if Tollway is better.
	Gain float64 `json:"gain,omitzero"`
}

// Series is one store's samples of a line.
type Series struct {
	// Samples is in the order of measurement. The first is the cold one.
	Samples []float64 `json:"samples"`
	// Median, Min and Max leave out the first sample, unless it is the only one.
	Median float64 `json:"median"`
	Min    float64 `json:"min"`
	Max    float64 `json:"max"`
	// Filters and RowCounts hold each sample's filter, in the store's language, and the size of its answer.
	Filters   []string `json:"filters,omitzero"`
	RowCounts []int64  `json:"row_counts,omitzero"`
}

// addSample records value for the store at storeIndex of runner.stores, and returns that store's series.
func (l *Line) addSample(storeIndex int, value float64) *Series {
	series := [...]*Series{&l.Tollway, &l.Peer}[storeIndex]
	series.Samples = append(series.Samples, value)
	warm := slices.Sorted(slices.Values(series.Samples[min(1, len(series.Samples)-1):]))
	series.Min, series.Max = warm[0], warm[len(warm)-1]
	series.Median = (warm[(len(warm)-1)/2] + warm[len(warm)/2]) / 2
	if l.Tollway.Median > 0 && l.Peer.Median > 0 {
		if l.Gain = l.Peer.Median / l.Tollway.Median; l.Unit == unitRowsPerCPU {
			l.Gain = 1 / l.Gain
		}
	}
	return series
}

// GetError returns the failed queries and wrong answers, or nil.
func (r *Report) GetError() error {
	if len(r.Errors) == 0 {
		return nil
	}
	return errors.New(strings.Join(r.Errors, "\n"))
}

func (r *Report) write(output io.Writer, format string) error {
	if format == "json" {
		return json.NewEncoder(output).Encode(r)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d rows, batches of %d, %d connections, seed %d", r.RowCount, r.BatchRows, r.Connections, r.Seed)
	header := "line\tunit\tfirst\ttollway"
	if r.PeerStreamFields != nil {
		fmt.Fprintf(table, ", peer streams by %s", cmp.Or(*r.PeerStreamFields, "resource"))
		header += "\tfirst\tpeer\tgain"
	}
	fmt.Fprintf(table, "\n%s\n", header)
	for _, line := range r.Lines {
		fmt.Fprintf(table, "%s\t%s\t%s", line.Name, line.Unit, line.Tollway.formatCells())
		if line.Gain > 0 {
			fmt.Fprintf(table, "\t%s\t%.2fx", line.Peer.formatCells(), line.Gain)
		} else if r.PeerStreamFields != nil {
			fmt.Fprintf(table, "\t%s\t-", line.Peer.formatCells())
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}

// formatCells returns the first sample, a tab, and the median and range of the others.
func (s *Series) formatCells() string {
	switch len(s.Samples) {
	case 0:
		return "-\tfailed"
	case 1:
		return "-\t" + formatNumber(s.Median)
	}
	return fmt.Sprintf("%s\t%s [%s-%s]", formatNumber(s.Samples[0]), formatNumber(s.Median), formatNumber(s.Min), formatNumber(s.Max))
}

func formatNumber(value float64) string {
	switch {
	case value >= 100_000:
		return fmt.Sprintf("%.0fk", value/1000)
	case value >= 100:
		return fmt.Sprintf("%.0f", value)
	case value >= 10:
		return fmt.Sprintf("%.1f", value)
	}
	return fmt.Sprintf("%.2f", value)
}
