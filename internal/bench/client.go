package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tovana/tollway/internal/history"
	"github.com/tovana/tollway/internal/workload"
)

// maxInFlightPerNode bounds the appends, and separately the other requests, that wait for one node.
// Further ones fail without being sent, which bounds the memory and sockets that a paused node ties up.
const maxInFlightPerNode = 1000

// endpoint is where one kind of request to one node goes.
type endpoint struct {
	address       string // as in Options.Addresses
	baseURL       string
	transport     http.RoundTripper
	inFlightCount atomic.Int32
}

// client sends single HTTP requests. Appends and queries share no connection.
type client struct {
	options                         *Options
	checker                         *history.Checker
	appendEndpoints, queryEndpoints []endpoint // by node index
	nodePopularity                  workload.Distribution
	ownTransports                   []*http.Transport
}

func newClient(options *Options, checker *history.Checker) *client {
	c := &client{options: options, checker: checker, nodePopularity: workload.NewZipf(len(options.Addresses), options.NodeSkew)}
	c.queryEndpoints = c.newEndpoints(options.Addresses, false)
	if options.Encoding == workload.EncodingGRPC {
		c.appendEndpoints = c.newEndpoints(options.GRPCAddresses, true)
	} else {
		c.appendEndpoints = c.newEndpoints(options.Addresses, false)
	}
	return c
}

func (c *client) newEndpoints(targets []string, isHTTP2 bool) []endpoint {
	transport := c.options.Transport
	if transport == nil {
		ownTransport := &http.Transport{MaxIdleConnsPerHost: maxInFlightPerNode, IdleConnTimeout: 30 * time.Second, DisableCompression: true}
		if isHTTP2 {
			ownTransport.Protocols = new(http.Protocols)
			ownTransport.Protocols.SetHTTP2(true)
			ownTransport.Protocols.SetUnencryptedHTTP2(true)
		}
		c.ownTransports, transport = append(c.ownTransports, ownTransport), ownTransport
	}
	endpoints := make([]endpoint, len(targets))
	for index, target := range targets {
		if !strings.Contains(target, "://") {
			target = "http://" + target
		}
		endpoints[index] = endpoint{address: c.options.Addresses[index], baseURL: strings.TrimSuffix(target, "/"), transport: transport}
	}
	return endpoints
}

func (c *client) closeConnections() {
	for _, transport := range c.ownTransports {
		transport.CloseIdleConnections()
	}
}

func (c *client) isHealthy(address string) bool {
	return c.options.IsHealthy == nil || c.options.IsHealthy(address)
}

func (c *client) drawNode(random *rand.Rand) int { return c.nodePopularity.GetIndex(random.Float64()) }

// drawOtherNode returns a node other than current, if there is one.
func (c *client) drawOtherNode(random *rand.Rand, current int) int {
	nodeCount := len(c.options.Addresses)
	return (current + 1 + random.IntN(max(1, nodeCount-1))) % nodeCount
}

// drawRetryNode returns a node other than failed, and a healthy one if possible.
func (c *client) drawRetryNode(random *rand.Rand, failed int) int {
	first := c.drawOtherNode(random, failed)
	for offset := range c.options.Addresses {
		if node := (first + offset) % len(c.options.Addresses); node != failed && c.isHealthy(c.options.Addresses[node]) {
			return node
		}
	}
	return first
}

// call is an HTTP request: a POST, or a GET if body is nil.
type call struct {
	endpoint                          *endpoint
	path, contentType, idempotencyKey string
	body                              []byte
}

// exchange is the result of a call.
type exchange struct {
	// elapsed runs until the last byte of the response.
	elapsed   time.Duration
	status    int
	isHealthy bool
	// err is nil if the status is 2xx.
	err error
}

var responseBufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// sendCall passes the response, if one arrives, to handle. Its body is valid only until handle returns.
func (c *client) sendCall(ctx context.Context, call call, handle func(*history.Response)) exchange {
	address := call.endpoint.address
	result := exchange{isHealthy: c.isHealthy(address)}
	defer call.endpoint.inFlightCount.Add(-1)
	if call.endpoint.inFlightCount.Add(1) > maxInFlightPerNode {
		result.err = fmt.Errorf("%s: not sent, because %d requests are in flight", address, maxInFlightPerNode)
		return result
	}
	buffer, _ := responseBufferPool.Get().(*bytes.Buffer)
	defer responseBufferPool.Put(buffer)
	buffer.Reset()

	start := time.Now()
	status, err := c.performRoundTrip(ctx, call, buffer)
	received := c.checker.GetInstant()
	result.elapsed, result.status = received.Time.Sub(start), status
	result.isHealthy = result.isHealthy && c.isHealthy(address)
	if err != nil {
		result.err = fmt.Errorf("%s: %w", address, err)
		return result
	}
	if status/100 != 2 {
		result.err = fmt.Errorf("%s: status %d: %#.300q", address, status, bytes.TrimSpace(buffer.Bytes()))
	}
	handle(&history.Response{Address: address, Status: status, Body: buffer.Bytes(), Received: received})
	return result
}

func (c *client) performRoundTrip(ctx context.Context, call call, responseBody *bytes.Buffer) (status int, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	method := http.MethodPost
	if call.body == nil {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(ctx, method, call.endpoint.baseURL+call.path, bytes.NewReader(call.body))
	if err != nil {
		return 0, err
	}
	if call.contentType != "" {
		request.Header.Set("Content-Type", call.contentType)
	}
	if call.idempotencyKey != "" {
		request.Header.Set("Idempotency-Key", call.idempotencyKey)
	}
	if c.options.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.options.Token)
	}
	isGRPC := call.contentType == workload.EncodingGRPC.GetContentType()
	if isGRPC {
		request.Header.Set("Te", "trailers")
	}
	response, err := call.endpoint.transport.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if _, err := responseBody.ReadFrom(response.Body); err != nil {
		return 0, err
	}
	if isGRPC && response.StatusCode == http.StatusOK {
		return translateGRPCResponse(response, responseBody), nil
	}
	return response.StatusCode, nil
}

// grpcFrameSize is the length of the prefix of a gRPC message: a compression flag and a big-endian length.
const grpcFrameSize = 5

// translateGRPCResponse returns the equivalent HTTP status, and leaves the response message or the error text in body.
func translateGRPCResponse(response *http.Response, body *bytes.Buffer) int {
	getField := func(name string) string { return cmp.Or(response.Trailer.Get(name), response.Header.Get(name)) }
	body.Next(grpcFrameSize)
	code := getField("Grpc-Status")
	if code == "0" {
		return http.StatusOK
	}
	fmt.Fprintf(body, "gRPC status %s: %s", code, getField("Grpc-Message"))
	switch code {
	case "3": // INVALID_ARGUMENT
		return http.StatusBadRequest
	case "8": // RESOURCE_EXHAUSTED
		return http.StatusTooManyRequests
	default:
		return http.StatusServiceUnavailable
	}
}
