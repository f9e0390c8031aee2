package compare

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tovana/tollway/internal/fleet"
	"github.com/tovana/tollway/internal/node"
)

// startNode runs a one-node cluster until the test ends, and returns the options of a small run on it.
func startNode(t *testing.T) Options {
	port, err := fleet.FindFreeBasePort(1)
	if err != nil {
		t.Fatal(err)
	}
	getAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", port+offset) }
	config := node.Config{
		DataDirectory: t.TempDir(), HTTPAddress: getAddress(0), GRPCAddress: getAddress(1), PeerAddress: getAddress(2), GroupCount: 24, MemoryBytes: 1 << 30,
		SealInterval: time.Second, Retention: 24 * time.Hour, PinTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
	}
	ctx, cancel := context.WithCancelCause(t.Context())
	exit := make(chan struct{})
	go func() {
		defer close(exit)
		cancel(node.Run(ctx, config))
	}()
	t.Cleanup(func() { <-exit })
	for ; ; time.Sleep(20 * time.Millisecond) {
		if _, err := newServer(http.DefaultClient, config.HTTPAddress).readResponse(ctx, "/readyz", nil, nil); err == nil {
			break
		} else if ctx.Err() != nil {
			t.Fatalf("node exited: %v", context.Cause(ctx))
		}
	}
	return Options{
		Addresses: []string{config.HTTPAddress}, RowCount: 30_000, BatchRows: 100, Connections: 8, Repetitions: 1, PageCount: 2, Seed: 1,
		Lines: []string{"newest", "next", "trace", "count", "export"}, Timeout: time.Minute, ScrapeInterval: 20 * time.Millisecond,
	}
}

func TestStoresAgree(t *testing.T) {
	options := startNode(t)
	options.PeerAddress = new(fakePeer).startServer(t)
	report, err := Measure(t.Context(), options)
	if err != nil || report.GetError() != nil {
		t.Fatalf("got %v and report %+v", err, report)
	}
	if ingest, size := report.Lines[0].Peer.Median, report.Lines[1].Peer.Median; ingest != 1000 || size != 50 {
		t.Errorf("the peer has %v rows per CPU-second and %v bytes per row; expected 1000 and 50", ingest, size)
	}
	var table strings.Builder
	if err := report.write(&table, "text"); err != nil || strings.Count(table.String(), "x\n") != 14 || table.Len() >= 2000 {
		t.Errorf("got %v; expected 14 gains in under 2000 bytes:\n%s", err, &table)
	}
	if _, err := Measure(t.Context(), options); !errors.Is(err, errNotEmpty) {
		t.Errorf("second run: got %v; expected %v", err, errNotEmpty)
	}
}

func TestWrongAnswersFail(t *testing.T) {
	options := startNode(t)
	options.RowCount, options.Lines = 5000, []string{"newest", "trace", "count", "export"}
	options.PeerAddress = (&fakePeer{dropsRows: true}).startServer(t)
	var table strings.Builder
	err := Run(t.Context(), options, &table)
	for _, expected := range []string{"newest: answers", "trace ID: ", "export: peer"} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v; expected it to contain %q", err, expected)
		}
	}
	if !strings.Contains(table.String(), "failed") {
		t.Errorf("expected failed lines:\n%s", &table)
	}
}

func TestRunWithoutPeer(t *testing.T) {
	options := startNode(t)
	options.RowCount, options.Lines, options.Format = 1000, []string{"export"}, "json"
	var output strings.Builder
	if err := Run(t.Context(), options, &output); err != nil || strings.Count(output.String(), `"tollway"`) != 3 || strings.Contains(output.String(), "peer") {
		t.Errorf("got %v; expected 3 lines of Tollway alone:\n%s", err, &output)
	}
}

func TestLineSeparatesFirstSample(t *testing.T) {
	line := Line{Unit: unitLatency}
	for _, value := range []float64{90, 4, 1, 2} {
		line.addSample(0, value)
		line.addSample(1, 3*value)
	}
	if cells := line.Tollway.formatCells(); cells != "90.0\t2.00 [1.00-4.00]" || line.Gain != 3 {
		t.Errorf("got cells %q and gain %v", cells, line.Gain)
	}
}
