package compare

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tovana/tollway/internal/workload"
)

// maxIdleCores separates a build or merge, which occupies a core, from the heartbeats and polling of an idle store.
const maxIdleCores = 0.5

var errNotEmpty = errors.New("the store has rows; expected an empty one")

// measureIngest loads one store after the other, each until its background work has ended.
func (r *runner) measureIngest(ctx context.Context) error {
	lines := []*Line{{Name: "ingest", Unit: unitRowsPerCPU}, {Name: "size", Unit: unitBytesPerRow}}
	for index, s := range r.stores {
		before, err := s.readUsage(ctx)
		if err == nil {
			err = r.appendRows(ctx, s)
		}
		if err != nil {
			return fmt.Errorf("%s: append rows: %w", s.getName(), err)
		}
		after, err := r.waitUntilIdle(ctx, s)
		if err != nil {
			return fmt.Errorf("%s: wait for background work: %w", s.getName(), err)
		}
		lines[0].addSample(index, getRowsPerCPU(r.data.rowCount, after.cpuSeconds-before.cpuSeconds))
		lines[1].addSample(index, after.storedBytes/float64(r.data.rowCount))
	}
	r.report.Lines = append(r.report.Lines, lines...)
	return nil
}

func (r *runner) appendRows(ctx context.Context, s store) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var startedCount atomic.Int64
	var connections sync.WaitGroup
	for connection := range r.options.Connections {
		connections.Go(func() {
			var body []byte
			for ctx.Err() == nil {
				number := int(startedCount.Add(1) - 1)
				if number >= r.data.requestCount {
					return
				}
				request := r.data.getRequest(number)
				body = r.data.generator.AppendBody(body[:0], &request, workload.EncodingProtobuf)
				if err := s.appendBatch(ctx, connection, body); err != nil {
					cancel(err)
				}
			}
		})
	}
	connections.Wait()
	return context.Cause(ctx)
}

// waitUntilIdle returns the usage once s is settled and its CPU time and size have stopped changing.
func (r *runner) waitUntilIdle(ctx context.Context, s store) (usage, error) {
	ctx, cancel := context.WithTimeout(ctx, r.options.Timeout)
	defer cancel()
	var previous usage
	var previousTime time.Time
	for ; ; time.Sleep(r.options.ScrapeInterval) {
		isSettled, err := s.isSettled(ctx, r.data.rowCount)
		if err != nil {
			return usage{}, err
		}
		if !isSettled {
			continue
		}
		current, err := s.readUsage(ctx)
		if err != nil {
			return usage{}, err
		}
		idleSeconds := maxIdleCores * max(time.Since(previousTime), time.Second).Seconds()
		if current.storedBytes == previous.storedBytes && current.cpuSeconds-previous.cpuSeconds < idleSeconds {
			return current, nil
		}
		previous, previousTime = current, time.Now()
	}
}
