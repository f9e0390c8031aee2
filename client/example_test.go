package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"

	"github.com/tovana/tollway/client"
)

func Example() {
	server := startExampleServer()
	defer server.Close()
	ctx := context.Background()

	c, err := client.New([]string{server.URL})
	if err != nil {
		panic(err)
	}
	result, err := c.Append(ctx, []client.Row{{
		Resource:   map[string]any{"service.name": "checkout"},
		Attributes: map[string]any{"http.status": 502},
		Severity:   "ERROR",
		Body:       "upstream timed out",
	}})
	if err != nil {
		panic(err)
	}
	fmt.Println("accepted", result.Accepted)

	for row, err := range c.Rows(ctx, client.Query{Query: "service.name=checkout http.status>=500"}) {
		if err != nil {
			panic(err)
		}
		fmt.Println(row.Severity, row.Body, row.Attributes["http.status"])
	}
	// Output:
	// accepted 1
	// ERROR upstream timed out 502
}

// startExampleServer starts a mock node with fixed responses.
func startExampleServer() *httptest.Server {
	mux := http.NewServeMux()
	mux.Handle("POST /api/v1/append", newResponder(http.StatusOK, `{"accepted":1}`))
	mux.Handle("POST /api/v1/query", newResponder(http.StatusOK,
		`{"rows":[{"severity":"ERROR","body":"upstream timed out","attributes":{"http.status":502}}],"next_cursor":null}`))
	return httptest.NewServer(mux)
}
