# Comparison with specifications and sources

The code was read against the texts that it relies on. This entry lists what agreed, what did not, and what was left.

| Source opened | Compared with |
| --- | --- |
| opentelemetry-proto 0373fe8, `docs/specification.md`: responses and OTLP/HTTP | `api/otlp`, `node/frontend.go`, `node/access.go` |
| grpc-go 1.85.0: `decompress`, the tap handle, server defaults | `api/otlp/grpc.go`, `node/access.go` |
| etcd raft 3.7.0: `doc.go`, `rawnode.go`, `storage.go`, `read_only.go`, parts of `raft.go` and `log.go` | `consensus` |
| grpc-go 1.85.0: `processRPC`, `RecvMsg`, `checkRecvPayload`, `handlePing`, stream reads and flow control; gRPC's `statuscodes.md` and `compression.md` | `readMessage` in `api/otlp/grpc.go` |
| Loki, several versions: `pkg/logql/log/{filter,label_filter,parser}.go` in part, `pkg/loghttp/params.go`. No Loki was run. | `logql`, `api/loki` |
| kong 1.17.0: `mapper.go` | `cli` |
| Go 1.26 `net/http/server.go`: deadlines, hijacking, `Close` | `node/frontend.go` |

No text was opened for TLS, x509 and file syncs. For files, the rule was the model of `vfs/memfs`: content is durable
after the file's sync, and a name after its directory's.

## Mismatches

| Area | Finding | Fix |
| --- | --- | --- |
| OTLP | Every 4xx and 5xx body must be a `Status` in the request's encoding. The start-up 503, 404 and 405 had the native JSON body. | The frontend picks the format by path. |
| net/http | There is no default write timeout. A client that never read the UI, metrics or a backup part kept its connection for good. | 10 minutes, unless the handler sets its own. |
| gRPC | The 10 s handshake timeout applied only with TLS. The default is 120 s. | It always applies. |
| gRPC | Reading the transport stream skipped the checks of gRPC's receive function. A call with two messages got `OK`, and only the first was stored. An invalid compressed flag was ignored, and corrupt compression was `INVALID_ARGUMENT`. | All three are `INTERNAL`. A test sends raw HTTP/2 bodies. |
| gRPC | The default policy allows one keepalive ping in 5 minutes. A client that pinged every 10 s lost its connection, and a waiting call, after 40 s. | One ping a second is allowed. |
| Loki | `label=~".*"` keeps every entry. Here it dropped those whose label had a newline. `label > 0s` was refused. | Both work. |
| kong | Integers have Go's syntax, so `admin remove 010` named node 8. | Counts and IDs are decimal. |
| Raft | `Storage.Entries` counted only the data against `maxSize`, so messages could be slightly too large. | It counts whole entries. A test compares it with `MemoryStorage`. |
| Sync | Secrets were renamed without a sync, so a power loss could leave an empty CA key. `up` did not sync its new directory. | Both use `vfs`. `strace` shows the sequence for secrets; no test cuts the power of a real disk. |
| x509 | `tollway secrets` with a foreign CA key replaced working certificates, and failed afterwards. | It verifies the CA first. |

## Unknown versions

A reader can tell another version from damage only if a checksum covers the version, and is computed over the stored
bytes. `failure.CheckVersion` now gives the error.

| Format | Before | Now |
| --- | --- | --- |
| Identity | The checksum was computed over re-encoded fields. A version with one more field was "damaged" and overwritten. | Refused, before the node writes anything. |
| Part, catalog page | `Corrupt`, so all three copies counted as lost. | Reads fail. Nothing is repaired or declared lost. |
| Shard list | The checksum did not cover the version. The list was overwritten. | The node refuses to start. |
| Export checkpoint | Kept, as "damaged or of another version". | The error names both versions. |
| Catalog snapshot and command | A decoding error hid the version. | The version is reported first. A snapshot suspends the voter; a command panics. |
| Catalog log, journal log and manifest, backup manifest, cursor | Refused and kept. | The same. |

A batch of another version inside a version 1 journal would count as damage, so the two versions must change together.

## Dense OTLP bodies

`go test ./internal/api/otlp -run '^$' -bench DenseBody` decodes 18 bodies of 64 MiB. These are single runs on a loaded
machine, one process each. The peak RSS includes 80 to 340 MiB for building the body.

| Body | Before | After |
| --- | --- | --- |
| JSON bucket counts written as `1e1` | 17.6 s, 728 MiB | 1.3 s, 310 MiB |
| Empty log records, JSON | 5.5 s, 1,126 MiB | 0.6 s, 250 MiB |
| Empty log records, protobuf | 4.9 s, 907 MiB | 1.3 s, 315 MiB |
| Empty resources | 5.1 s, 83 MiB | 0.7 s, 83 MiB |
| One-byte bucket counts | 1.6 s, 834 MiB | 0.6 s, 259 MiB |
| Worst of all 18 | 17.6 s, 1,126 MiB | 1.4 s, 360 MiB |

The row limit did not help, because empty resources and rejected rows never reach it. Counting messages, list numbers
and JSON values does. That alone would leave the exponents at about 10 s, so a shift of digits replaced `big.Rat`.
In three alternating runs of `BenchmarkDecode`, any cost of the counters was hidden by the noise, a factor of two.

Bodies were also decompressed before the writer's budget applied: 32 concurrent gzip requests of 64 KiB took a 2 GiB
node to 3.5 GiB. With a budget for large decompressed HTTP bodies it reaches 1.1 GiB.

## What agreed

- OTLP: retryable and permanent codes, `RESOURCE_EXHAUSTED` without `RetryInfo`, `Retry-After`, partial success, empty
  requests, the limit after decompression, 401 and 403 bodies, and the JSON mapping.
- gRPC flow control: a read that extends the stream's window also consumes that extension, so several reads of one message are safe.
- Raft: storage messages run in order and their responses wait for the sync; the term and vote are synced; every
  configuration entry is applied; a read waits for its index; every `MsgSnap` gets `ReportSnapshot`.
- Journals, parts, the catalog log, the identity, backups and export checkpoints sync content before names. The journal
  and the catalog log do not trust a later sync after a failed one.
- TLS: a peer's chain is verified on every handshake, at both ends, and peers cannot resume sessions.

## Wrong guesses

- `ReadTimeout` looked as if it would cancel a long poll or a WebSocket. The server clears the deadline when the body
  ends, and on a hijack.
- A gRPC client of a starting node gets no `UNAVAILABLE`; its handshake waits. That stays: a ready connection that fails
  every call would attract a client that has other addresses.
- Prometheus lets `.` match a newline in a label pattern, so Loki seemed likely to. Its label filters turn that off again.

## Left as it is

- Raft says that an ID must never be reused. Voters reuse theirs, under the rules in [voter-restart.md](voter-restart.md).
- OTLP recommends configurable size limits and `BadRequest` details, and allows `RetryInfo`. There are none.
- A gRPC call that ends inside its message gets `UNAVAILABLE`, as a truncated HTTP body gets a 503, so that the client sends the rows again.
