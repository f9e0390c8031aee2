package otlp

import (
	"context"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"

	"github.com/tovana/tollway/internal/api/httpbody"
)

// NewGRPCServer returns a server with the OTLP logs, metrics and trace services. Interceptors in options run as
// usual, and other protobuf services can be registered on the server.
func NewGRPCServer(appender Appender, options ...grpc.ServerOption) *grpc.Server {
	server := grpc.NewServer(append([]grpc.ServerOption{
		grpc.ForceServerCodecV2(rawCodec{encoding.GetCodecV2(proto.Name)}),
		grpc.MaxRecvMsgSize(httpbody.MaxSize),
	}, options...)...)
	for _, s := range signals {
		methods := []grpc.MethodDesc{{MethodName: "Export", Handler: s.newGRPCHandler(appender)}}
		server.RegisterService(&grpc.ServiceDesc{ServiceName: s.grpcService, Methods: methods}, nil)
	}
	return server
}

func (s *signal) newGRPCHandler(appender Appender) grpc.MethodHandler {
	info := &grpc.UnaryServerInfo{FullMethod: "/" + s.grpcService + "/Export"}
	return func(_ any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		var request rawRequest
		if err := receive(&request); err != nil {
			return nil, err
		}
		defer request.Free()
		export := func(ctx context.Context, _ any) (any, error) {
			var idempotencyKey string
			if values := metadata.ValueFromIncomingContext(ctx, idempotencyKeyHeader); len(values) > 0 {
				idempotencyKey = values[0]
			}
			result, err := appender.Append(ctx, idempotencyKey, request.ReadOnlyData(), s.decodeProtobuf)
			if err != nil {
				return nil, GetStatus(err).Err()
			}
			return rawResponse(encodeProtobufResponse(result)), nil
		}
		if interceptor == nil {
			return export(ctx, &request)
		}
		return interceptor(ctx, &request, info, export)
	}
}

type (
	rawRequest  struct{ mem.Buffer }
	rawResponse []byte
)

// rawCodec passes rawRequest and rawResponse through as bytes, and other messages to the embedded codec.
type rawCodec struct{ encoding.CodecV2 }

func (c rawCodec) Marshal(message any) (mem.BufferSlice, error) {
	if response, ok := message.(rawResponse); ok {
		return mem.BufferSlice{mem.SliceBuffer(response)}, nil
	}
	return c.CodecV2.Marshal(message)
}

func (c rawCodec) Unmarshal(data mem.BufferSlice, message any) error {
	if request, ok := message.(*rawRequest); ok {
		request.Buffer = data.MaterializeToBuffer(mem.DefaultBufferPool())
		return nil
	}
	return c.CodecV2.Unmarshal(data, message)
}

// gRPC has only a process-wide registry of compressors, which must be filled during initialization.
func init() {
	encoding.RegisterCompressor(compressor("gzip"))
	encoding.RegisterCompressor(compressor("zstd"))
}

// compressor is the name of a content coding. gRPC applies the message size limit while it decompresses.
type compressor string

func (c compressor) Name() string { return string(c) }

func (c compressor) Decompress(compressed io.Reader) (io.Reader, error) {
	return httpbody.NewDecompressor(string(c), compressed)
}

// Compress is not pooled, because only a partial success has a response that is not empty.
func (c compressor) Compress(compressed io.Writer) (io.WriteCloser, error) {
	if c == "gzip" {
		return gzip.NewWriterLevel(compressed, gzip.BestSpeed)
	}
	return zstd.NewWriter(compressed, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(64<<10))
}
