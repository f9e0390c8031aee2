// Package compare measures a Tollway cluster and a VictoriaLogs server, the peer, alternately with the same rows
// and equivalent queries, and checks that their answers agree.
package compare

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/tovana/tollway/internal/workload"
)

// Options configures a run.
type Options struct {
	Addresses        []string      `default:"http://127.0.0.1:7400" help:"HTTP addresses of all nodes of an empty cluster."`
	PeerAddress      string        `placeholder:"URL" help:"HTTP address of an empty VictoriaLogs. Default: measure Tollway alone."`
	PeerStreamFields string        `default:"service.name" help:"VL-Stream-Fields of the peer; empty for all resource attributes."`
	RowCount         int           `name:"rows" default:"10000000" help:"Rows to append, rounded up to whole batches."`
	BatchRows        int           `default:"1000" help:"Rows in each append, at most 1000."`
	Connections      int           `default:"8" help:"Closed-loop connections for appends."`
	Repetitions      int           `default:"5" help:"Repetitions of each query line; single requests get four times as many."`
	PageCount        int           `name:"pages" default:"100" help:"Continuations in each repetition of a next-page line."`
	Lines            []string      `default:"newest,next,trace,count,export" enum:"newest,next,trace,count,export" help:"Query lines to measure, of ${enum}."`
	Seed             uint64        `help:"Seed of rows and query parameters (default: random)."`
	Timeout          time.Duration `default:"10m" help:"Timeout of one request, and of the wait for background work."`
	Format           string        `default:"text" enum:"text,json" help:"Format of the report: one of ${enum}."`

	// ScrapeInterval is the period of polling, and the least time between two reads of the peer's /metrics, which
	// it caches for one second.
	ScrapeInterval time.Duration `default:"1100ms" hidden:""`
}

func (o *Options) checkValues() error {
	switch {
	case o.BatchRows < 1 || o.BatchRows > workload.MaxRequestRows:
		return fmt.Errorf("--batch-rows is %d; expected 1 to %d", o.BatchRows, workload.MaxRequestRows)
	case o.RowCount < minRowCount || o.RowCount/o.BatchRows >= 1<<31:
		return fmt.Errorf("--rows is %d; expected at least %d, in fewer than 2^31 batches", o.RowCount, minRowCount)
	case min(o.Connections, o.Repetitions, o.PageCount) < 1:
		return fmt.Errorf("--connections, --repetitions and --pages are %d, %d and %d; expected at least 1 each", o.Connections, o.Repetitions, o.PageCount)
	}
	return nil
}

// store is a system under measurement.
type store interface {
	getName() string
	// checkEmpty fails if the store has rows, which would distort sizes and answers.
	checkEmpty(ctx context.Context) error
	// appendBatch sends an OTLP protobuf request on behalf of the connection with this index.
	appendBatch(ctx context.Context, connection int, body []byte) error
	// isSettled reports whether rowCount rows are in the store's final on-disk format.
	isSettled(ctx context.Context, rowCount int) (bool, error)
	readUsage(ctx context.Context) (usage, error)
	newPager(q query) pager
	countRows(ctx context.Context, q query) (int64, error)
	exportRows(ctx context.Context, q query, visit func(rowKey)) error
	// describeQuery returns q in the store's own language.
	describeQuery(q query) string
}

// pager returns the next pageLimit rows of a query, or fewer at its end, and the time spent waiting for them.
type pager func(ctx context.Context) ([]rowKey, time.Duration, error)

// usage is a store's resource use, over all its processes.
type usage struct {
	cpuSeconds float64
	// storedBytes is the size of one copy.
	storedBytes float64
}

type runner struct {
	options *Options
	data    *dataset
	// stores holds Tollway, then the peer if there is one.
	stores []store
	report *Report
}

// Run measures and writes the report to output. It fails if a query failed or an answer was wrong.
func Run(ctx context.Context, options Options, output io.Writer) error {
	report, err := Measure(ctx, options)
	if err != nil {
		return err
	}
	return errors.Join(report.write(output, options.Format), report.GetError())
}

// Measure loads the stores and measures each line. A line's failure is recorded in the report.
func Measure(ctx context.Context, options Options) (*Report, error) {
	if err := options.checkValues(); err != nil {
		return nil, err
	}
	if options.Seed == 0 {
		options.Seed = uint64(rand.Uint32())
	}
	transport := &http.Transport{MaxIdleConnsPerHost: options.Connections, DisableCompression: true}
	defer transport.CloseIdleConnections()
	httpClient := &http.Client{Transport: transport, Timeout: options.Timeout}
	cluster, err := newTollway(&options, httpClient)
	if err != nil {
		return nil, err
	}
	r := &runner{options: &options, data: newDataset(&options, time.Now()), stores: []store{cluster}}
	r.report = &Report{RowCount: r.data.rowCount, BatchRows: options.BatchRows, Connections: options.Connections, Seed: options.Seed}
	if options.PeerAddress != "" {
		r.stores = append(r.stores, newPeer(&options, httpClient))
		r.report.PeerStreamFields = &options.PeerStreamFields
	}
	for _, s := range r.stores {
		if err := s.checkEmpty(ctx); err != nil {
			return nil, fmt.Errorf("%s: %w", s.getName(), err)
		}
	}
	if err := r.measureIngest(ctx); err != nil {
		return nil, err
	}
	for _, experiment := range r.listExperiments() {
		if slices.Contains(options.Lines, experiment.family) {
			r.runExperiment(ctx, experiment)
		}
	}
	return r.report, ctx.Err()
}
