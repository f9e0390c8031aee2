# Part format and journal index

The problem: a page of 1,000 rows should cost about a millisecond, a trace lookup should be cheap across thousands of
parts, and building plus verifying should stay under 2 µs per row. `docs/formats/part.md` has the result, and
`packed-columns.md` says why columns are no longer Huffman-coded.

Figures are ranges of three runs of `go test -run - -bench . -cpu 1 ./internal/segment` on a shared AMD EPYC VM, with
500,000 generated rows of all services in one shard. Several benchmarks ran at once on separate cores, and one binary varied
by up to 2× between runs. Sizes are exact. "Cold" opens the parts with an empty cache; the files are in the page cache.
The timings include the three changes under "Removed", which made no measurable difference.

## Results

| | Logs (224 B) | Reference mix (500 B) |
| --- | --- | --- |
| Build, µs per row | 1.6–3.2 | 3.7–4.8 |
| Verify, µs per row | 0.9–1.1 | 1.7–2.1 |
| Bytes per row, of which index and filters | 38.1, 3.0 | 70.2, 8.5 |
| Bytes per row as untyped zstd columns without filters | 51.5 | 95.4 |
| Newest 1,000 rows, warm / cold, ms | 0.24–0.38 / 1.1–1.7 | 0.44–0.57 / 2.1–3.1 |
| 1,000 rows with a word, out of 16,000 and 29,000, ms | 1.7–2.4 / 5.4–7.8 | 2.7–4.5 / 15–16 |
| Trace ID in three and two blocks, ms | 0.27–0.29 / 3.7–4.0 | 0.17–0.20 / 2.2–2.7 |
| Absent trace ID in all parts, µs | 10 / 52–54 | 20–23 / 131–137 |
| Substring in 410,000 rows, ms | 18–21 / 103–117 | 15–16 / 74–93 |
| Two rows from each of 40 parts of late rows, ms | | 0.17–0.18 / 11–13 |
| Journal: newest 1,000 rows, warm / unindexed, ms | 0.34–0.49 / 23–31 | 0.41–0.59 / 36–84 |
| Journal: trace ID, warm / unindexed, ms | 0.42–0.52 / 560–770 | 0.37–0.43 / 890–1,350 |
| Journal: a page after every batch, indexing included, ms | 1.5–1.6 | 2.3–2.6 |

The zstd baseline has 4,096-row blocks, length-prefixed values, varint keys, and shapes and shared values as columns.

**The build target was missed** at this point; `build-path.md` has the later work: 2.5 µs at best for logs, and 5.4 µs for the reference mix. The profile is flat. For logs,
zstd takes about 25% of a build, finding dictionaries 15%, and tokenizing and indexing 20%, which the verifier repeats.

## Decisions

These were chosen by reasoning. `build-path.md` measures Bloom filters and Parquet.

- **One token index per part, not a Bloom filter per block.** With 12-bit Bloom filters at 1% and 70 blocks, a lookup reads
  70 filters and finds a false block in half of all parts. A Golomb-coded set of (token, frame) pairs reads one page, and its
  precision is a parameter, so trace IDs get 16 bits for 0.4 B per row. Pages are cheap enough not to be cached.
- **Values grouped by shape.** It gives constant-time access without presence bitmaps, and stays linear when every row has
  new field names.
- **Origins and shared records in dictionary frames.** A block of a busy group sees hundreds of hosts with a few rows each.
  One dictionary per part would be unbounded. Dictionaries cost 0.02 to 0.27 B per row.
- **Huffman-coded byte planes, not bit packing.** One codec covers skewed codes, outliers and timestamps. Keys, positions and
  shapes together take 3.3 B per row.
- **Numbers have bounds and no tokens.** A token would add a byte for each distinct duration.
- **Journal runs are indexed when a scan reaches them.** The newest page of an unindexed shard encodes one or two runs, and
  is about 20 times faster than a lookup that needs them all.

## Changes, each measured by reverting it alone

| Change | With | Without | |
| --- | --- | --- | --- |
| Search from the literal's rarest byte; warm substring scan, ms | 18–21 | 30–34 | Kept |
| Try the neighbor row before a binary search; warm page, µs | 243–382 | 382–433 | Kept |
| Terminators instead of lengths for text; B per row, logs | 38.12 | 38.58 | Kept |
| Small frames for late rows; 40 cold parts, ms | 11.4–13.1 | 12.5–18.1 | Kept; the ranges overlap |
| Direct-mapped cache instead of an exact token set; verify, µs per row | 0.89–1.05 | 0.97–1.13 | Kept as less code; 0.02 B per row more |
| 4,096 instead of 1,024 rows per block; B per row, logs | 38.1 | 41.1 | Kept |
| The same; cold trace lookup, ms | 3.7–4.0 | 1.6–1.9 | |

### Removed

Each targeted a top entry of the profile, and none was distinguishable from noise. Build of logs, µs per row:

| Change | With | Without |
| --- | --- | --- |
| Gather rows in separate passes, to overlap cache misses | 1.6–3.2 | 1.7–2.6 |
| Fixed 16-byte copies of short values | 1.6–3.2 | 1.6–2.5 |
| Short values as their own hash keys | 1.6–3.2 | 1.7–4.1 |

## Mistakes

- **A lock held across a yield.** Waiters polled and yielded, which cannot deadlock. But the pool ranks by deadline, so an
  urgent waiter could spin for 200 ms behind a parked holder. A run's build is now a coroutine that any caller resumes, and
  readers of a journal never wait for each other.
- **A fixed dictionary size.** A 1 MiB shared record filled each dictionary with its first row, so 1,000 empty rows allocated
  3 GB and took 21 s. The size now doubles when dictionaries repeat themselves: 0.25 s.
- **Dictionaries aged out before their blocks**, because a scan kept its own reference and never touched the cache entry.

## Not tried

Decimal floats; a case-insensitive search of a whole column for words; a scan-resistant cache policy.
