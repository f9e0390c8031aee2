# Read path

The problem: on 5 nodes at 17,000 rows/s, first pages took 187 ms at p99, continuations 66 ms and ID lookups 185 ms. The
journal index took 15% of all CPU, on the queries' time: it encoded each row into a columnar part up to four times, and
decoded the columns again to fetch. `docs/architecture.md` has the result.
`packed-columns.md` has the later work on parts, which replaced partial decoding and the cache of sparse rows.

All figures are from AMD EPYC VMs, where one binary varies by up to 2× between runs. Benchmarks read 500,000 generated rows
of all services in one shard, on one core. A page is scan, fetch and JSON of up to 1,000 rows. "Cold" starts with an empty
cache and, for a journal, an empty index.

    go test -run - -bench 'JSONPage|Journal/reference/growing|Count' -benchmem -cpu 1 ./internal/segment

The columnar index is in commit `839157a`; copy `internal/segment/read_benchmark_test.go` there to repeat its figures. It
needs codecs that have since been removed, so it is not under `alternatives/`.

## Roofline

These are estimates for 3 GHz and 10 GB/s of memory bandwidth per core.

| Work | Bound | Estimate | Measured |
| --- | --- | --- | --- |
| Index a journal row of 300 B | S2 at 2 GB/s, a copy, a hash, a radix sort | 0.25 µs | 0.4 µs with the trace filter, without the sort; 0.7 µs with the sort and two filters |
| Warm page, 1 row in 3 | 1,000 rows of 15 fields at 20 ns to assemble and 20 ns to encode | 0.6 ms | 0.9–1.0 ms in the best runs |
| Fetch one row from a cold block | Decode 0.7 MB of columns at 1 GB/s | 0.7 ms | 1.0–1.5 ms |
| Word search in a cached column | 70 B per row at 8 B per 3 cycles | 9 ns per row | 27–35 ns, with the service filter and the page |

## Results

Ranges of three alternating runs of `839157a` and `790ef71`, in ms. The second also stores text as templates, which slows
cold reads of parts.

| Page | Journal, old | Journal, new | Parts, old | Parts, new |
| --- | --- | --- | --- | --- |
| 1 row in 3, warm | 1.2–2.4 | 0.9–2.0 | 1.3–2.6 | 1.0–3.0 |
| 1 row in 3, cold | 82–148 | 6–11 | 3.4–3.7 | 2.4–3.7 |
| A service's errors, 1 in 58, warm | 6.7–7.4 | 2.8–10.6 | 5.7–6.1 | 1.6–3.6 |
| The same, cold | 283–488 | 34–63 | 24–31 | 21–31 |
| A service's rare word, in all rows, warm | 31–37 | 6–10 | 37–42 | 13–17 |
| The same, cold | 1,537–1,720 | 327–385 | 146–194 | 134–160 |
| Trace ID, warm | 0.33–0.40 | 0.20–0.22 | 0.15–0.21 | 0.14 |
| Trace ID, cold | 1,215–1,488 | 184–212 | 1.9–2.3 | 1.7–1.9 |
| Substring, warm | **18–23** | **31–64** | 13–15 | 11–12 |
| Substring, cold | 1,606–2,051 | 228–253 | 65–81 | 65–73 |
| Case-insensitive regex, warm | 133–146 | 33–88 | 128–134 | 16–19 |
| The same, cold | 1,410–1,742 | 205–239 | 316–327 | 180–218 |
| A page after every batch, all 2,210 | 4,286–4,813 | 997–1,308 | | |

The row-wise index loses on warm substring scans, which follow a pointer per row, and holds about 320 B per row in its cache
instead of 120 B plus decoded columns. It wins wherever a row is read only a few times, which is the life of a journal.

End to end: 5 nodes with `GOMAXPROCS=1` on one busy machine, 100 s of `tollway bench --rows-per-second 50000
--queries-per-second 22 --seed 7 --pause-scale 0.1`. The two clusters ran at once, one run each, and `857702e` includes
changes to the RPC layer, the builder and the journal. No answer was wrong.

| p50 / p99, ms | `839157a` | `857702e` |
| --- | --- | --- |
| First page | 17 / 374 | 10 / 112 |
| Continuation | 8.5 / 58 | 7.2 / 45 |
| ID lookup, 1 h | 54 / 949 | 13 / 153 |

## Changes

Each line compares builds just before and after the change. Ranges are of six runs unless a count is given.

| Change | Before | After |
| --- | --- | --- |
| Row-wise index; cold trace lookup in a journal, ms, one run | 1,186 | 264 |
| Search a whole column for a word's ASCII fragment; warm rare word, ms | 28–47 | 13–25 |
| The same; warm case-insensitive regex, ms | 116–195 | 17–26 |
| A sparse fetch caches rows and decodes into pooled columns; cold errors page, MB allocated | 11.4 | 2.4 |
| Expand only the needed templates; cold errors page, ms | 31–42 | 19–32 |
| The same, with long scans turning transient earlier; cold rare word, ms | 220–289 | 138–212 |
| Transient scan for counts; substring in logs, ns per row, three runs | 325–339 | 131–143 |
| Keep a retired shard's index while its file exists; continuation p99, ms, one run | 56 | 34 |

Background warming was not measured apart from the row-wise index. It takes 4% of the CPU in the end-to-end run. A narrower
search in `findRow`, fused integer planes and branch-free dictionary codes went in with the sparse fetch, and together moved
times by less than the noise.

## Failures

- **Dropping a retired shard's index after 3 s.** Pinned cursors pause for longer, and then indexed up to 35 MB of journal
  again, in 100 to 300 ms. A log of slow pages showed it; no profile did.
- **Loading 32 journal rows ahead**, to overlap their cache misses: a warm substring scan went from 43–80 to 44–73 ms. Removed.
- **Fixed-size copies and a one-pass string check in the JSON encoder:** the best of 90 runs was 409 ns per row, against 387.
  Removed. Most of the allocation that profiles charged to the encoder was the growth of its caller's buffer.
- **256 instead of 32 rows as the distance of a sparse fetch:** first page p99 51 against 50 ms. 32 caches less, and stays.
- **Skipping a templated entry saves less than expected**, because its numbers must still be decoded in order. That is 39%
  of a cold errors page.

## What limits the tail

- **The pool's ranking.** Beside a build with a delay of 10 ms, a new query with a delay of 20 ms plus four times its run
  time waits 10 ms or more for each 1 ms slice, so 5 ms of work takes about 110 ms. With a build delay of 60 ms, first page
  p99 fell from 121 to 58 ms and lookup p99 from 100 to 35 ms in simultaneous runs, and the final build backlog was 15
  instead of 10. Two more runs gave 50 and 51 ms for first pages.
- **Cold blocks.** A page of a sparse filter decodes 25 to 40 blocks in about 45 ms, which is most of the continuation tail.
  Smaller blocks, or text that can be decoded from the middle, would cut that.
- **Counts** cost 130 ns per row for a substring, and 300 to 460 ns for a regex whose fragment, such as `DEAD`, can be inside
  a hexadecimal number and so needs every template expanded.

Not tried: caching token pages (an absent trace ID costs 17 µs in all parts of a window), and cheaper cold reads of parts of
late rows, which still cost 0.2 to 0.3 ms each.
