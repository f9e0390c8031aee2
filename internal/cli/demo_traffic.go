package cli

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tovana/tollway/client"
)

const (
	demoRequestInterval = 50 * time.Millisecond
	demoRequestRowCount = 50
	// demoIDAttribute numbers the rows from 0 in the order in which they are sent.
	demoIDAttribute = "demo.id"
)

var (
	demoServices = []string{"checkout", "gateway", "inventory", "payments", "search", "accounts"}
	demoRoutes   = []string{"GET /cart", "POST /orders", "GET /products", "POST /login"}
)

// demoTraffic sends one request at a time, so each count is also an exclusive bound on row IDs.
type demoTraffic struct{ sentCount, acknowledgedCount atomic.Int64 }

// sendRows appends sample rows through each client in turn until ctx ends.
func (t *demoTraffic) sendRows(ctx context.Context, clients []*client.Client) error {
	ticker := time.NewTicker(demoRequestInterval)
	defer ticker.Stop()
	for requestIndex := 0; ; requestIndex++ {
		rows := make([]client.Row, demoRequestRowCount)
		for index := range rows {
			rows[index] = newDemoRow(t.sentCount.Add(1) - 1)
		}
		result, err := clients[requestIndex%len(clients)].Append(ctx, rows)
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil:
			return fmt.Errorf("append sample rows: %w", err)
		case result.Accepted != len(rows):
			return fmt.Errorf("%d of %d sample rows were accepted: %v", result.Accepted, len(rows), result.Errors)
		}
		t.acknowledgedCount.Add(demoRequestRowCount)
		<-ticker.C
	}
}

func newDemoRow(id int64) client.Row {
	serviceIndex, route := rand.IntN(len(demoServices)), demoRoutes[rand.IntN(len(demoRoutes))]
	latency := time.Duration(rand.ExpFloat64() * float64(80*time.Millisecond)).Round(time.Microsecond)
	row := client.Row{
		Time:       time.Now(),
		Group:      new(serviceIndex % demoGroupCount),
		Resource:   map[string]any{"service.name": demoServices[serviceIndex]},
		Attributes: map[string]any{demoIDAttribute: id},
	}
	switch percentile := rand.IntN(100); {
	case percentile < 15:
		row.Signal, row.Name, row.Value = client.SignalMetric, "http.server.active_requests", rand.IntN(200)
	case percentile < 40:
		row.Signal, row.Name, row.Duration = client.SignalSpan, route, latency
		row.TraceID, row.SpanID = fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64()), fmt.Sprintf("%016x", rand.Uint64())
	case percentile < 45:
		row.Severity, row.Body, row.Attributes["http.status"] = "ERROR", route+" failed: upstream timeout", 504
	default:
		row.Severity, row.Body, row.Attributes["http.status"] = "INFO", fmt.Sprintf("%s completed in %s", route, latency), 200
	}
	return row
}
