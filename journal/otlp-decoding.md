# OTLP decoding

## Problem

Every row passes through the decoder on the append path, where garbage also costs collection time in queries. The goal
was 3M rows/s per core for 220 B logs, including `Request.AddRow`, with no field lost and the mapping written once.
**The result is 2.1M rows/s, which misses that goal.**

All figures are million rows/s on one core of an otherwise idle virtual AMD EPYC machine: the median and range of five
interleaved runs, over 200 generated requests.

## Wire walk against pdata

`cd journal/alternatives/otlp-decoding && go test -mod=mod -bench . -cpu 1`, on logs:

| Input | Decoder | Million rows/s | Allocations per row |
| --- | --- | --- | --- |
| Protobuf | wire walk, to rows | 2.20 (2.11 to 2.32) | 0 |
| Protobuf | pdata v1.71.0, unmarshal only, no rows | 0.69 (0.60 to 0.73) | 26 |
| JSON | transcoder, then the walk | 0.23 (0.18 to 0.24) | 0 |
| JSON | pdata, marshal to protobuf, then the walk | 0.24 (0.22 to 0.25) | 58 |

For protobuf the walk is three times as fast as pdata is before it makes any row.

For JSON we expected the transcoder to win too, and it only ties: `jsontext` validates every token, and each key costs a
map lookup. It was kept for its memory use. pdata allocated 173 MiB for a 3 MB body of empty records, and 631 MiB over
4.6 s for a 62 MB body of nested arrays, so it would have needed a separate pass to enforce limits. The transcoder checks
depth and size as it goes.

## Design

- **Tables from descriptors.** One hand-written switch per message would be faster, but there are over 30 messages, and
  each switch would have to repeat the rules for field order, oneofs, packing and merging. Instead `scan` indexes any
  message by field number, and a second step emits the fields in number order. Equal records therefore get equal shapes
  whatever the encoder.
- **Metric name, unit and description are in each row's own record.** In the shared record they would repeat the whole
  resource for each metric.
- **A span's end time is stored only if it is before the start.** Otherwise it is the start plus `duration_ns`.
- **Depth and size reject the row, not the request,** because clients drop a refused request whole. To give JSON the same
  outcome, the transcoder emits over-deep messages as empty ones and leaves the rejection to the walk.
- **Transcoded lengths are padded four-byte varints.** Minimal varints would move a long string once per enclosing message.

## Optimizations

`BenchmarkDecode`, with each change removed in turn:

| Variant | Logs | Mixed signals | Decision |
| --- | --- | --- | --- |
| All four changes | 2.03 (1.60 to 2.20) | 1.68 (1.55 to 1.74) | |
| Without `addShortAttributes` | 1.67 (1.59 to 1.71) | 1.19 (1.18 to 1.23) | Kept: 21% and 41% |
| Without the direct call of `appendValue` in `addFields` | 2.03 (1.83 to 2.20) | 1.53 (1.41 to 1.71) | Kept: perhaps 10% on mixed rows, but the ranges overlap |
| Without the cached index of the shared record | 2.06 (1.53 to 2.16) | 1.68 (1.52 to 1.70) | No gain. Kept, because without it each row compares up to 1 MiB of resource |
| Without a loop in `scan` that skips runs of one repeated field | 2.08 (1.76 to 2.15) | 1.62 (1.54 to 1.70) | No gain. Removed, so this row is the current code |

The comparison with pdata was measured with all four.

The first benchmark decoded 10 MB of bodies in place, and 23% of its profile was one load: the scan of a scope steps from
record to record, and each step missed the cache. A server has just copied the body from the socket, so the benchmark now
copies each body first and includes that in the time.

The remaining profile is flat: attributes 24%, `scan` 21%, other fields 21%, `AddRow` 16%. The next thing to try is a
single-pass decoder for `LogRecord` in canonical order. It would duplicate the log mapping, for at most the 42% that
`scan` and the other fields take.

## Worst cases

Single runs on a busy machine. Time is linear in the body, but a pathological body within the limits costs seconds.

| Body | Outcome | Time | Total allocated |
| --- | --- | --- | --- |
| 59 MiB of nested JSON arrays | refused | 3 ms | 1 MiB |
| 60 MiB of one-digit JSON doubles | refused at 128 MiB of protobuf | 1.6 s | 733 MiB |
| 62 MiB of empty log records | refused at 192 MiB of rows | 5.0 s | 1,146 MiB |
| 62 MiB of empty resources | no rows | 5.5 s | 0 |
| 16 MiB of JSON integers written as `1e9` | parsed exactly, through `big.Rat` | 6.6 s | 1,284 MiB |
