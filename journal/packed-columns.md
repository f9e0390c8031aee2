# Packed columns

The problem: a page of sparse rows and a lookup paid for whole blocks. Every column was Huffman-coded, and the numbers of
templates referred to earlier ones, so one row cost 1.1 ms (logs) or 2.2 ms (reference mix), three quarters of it in templates.
Against VictoriaLogs, a substring count and a trace lookup had a gain of 1.0, and an export 1.3. Size had slack: 27.9 B per
row, against a limit of 35. `docs/formats/part.md` has the result, and [cold blocks](cold-blocks.md) the later work.

Figures are from a shared AMD EPYC VM on which one binary varies by up to 2×. Unless a line says otherwise, it is the best of a
few hundred pages in each of two simultaneous runs on one core, over 200,000 generated rows. A page is scan, fetch and JSON.
`BenchmarkJSONPage` and `BenchmarkCount` in `internal/segment` read the same pages, and report means.

## Options

| Option | Verdict |
| --- | --- |
| Blocks of 1,024 rows | Measured before, in `part-format.md`: half the time for a lookup, and 3 B per row more. A scan would open four times as many sets of templates. |
| Restart points in the coded numbers | Not built. It keeps the Huffman tables, and a restart loses the references that made the coding small. |
| Templates shared by all blocks of a part | Not built. The widths of slots would still be per block. |
| **Fixed widths: per 64 values, and per variable of a template** | Chosen. Nothing but zstd text is decoded ahead of use. |

We expected templates to grow by 2.5 B per row. They shrank, from 11.6 to 10.7: a slot's width and base cost less than a class
for each number. Skewed codes grew, such as `status` from 0.21 to 0.51. Three real logs (`dpkg.log`, apt's `term.log`, Go's
`gctrace`) have the same size as before, because zstd wins on them either way. **Such text is still decoded per block.**

## Roofline

| Work | Bound | Estimate | Measured |
| --- | --- | --- | --- |
| Open all columns of a block of logs | Read and hash 125 kB at 10 GB/s; 35 kB of zstd at 1 GB/s | 50 µs | 200 µs, and the header |
| A warm row of logs as JSON | 16 values at 30 cycles, and 3 mispredictions | 0.18 µs | 0.36 µs with the scan |
| Substring count | The same 50 µs, and 4 passes over 4,096 rows | 17 ns per row | 46 to 62 ns |

What remains is flat: splitting templates, zstd, the block's keys, and on a node the page faults of a growing cache.

## Changes

Each line compares builds just before and after the change.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Packed codes, numbers and variables | Open a block and all its columns, µs; logs, one run | 1,070 | 387 |
| | The same, reference mix | 2,219 | 382 |
| | B per row, logs and reference mix | 29.9, 57.0 | 30.5, 58.3 |
| | Warm dense page, reference mix, mean ms | 0.77–0.81 | **1.2–1.6** |
| JSON straight from columns, in loops without calls; against the old format | Warm dense page of logs, ms | 0.55–0.56 | 0.36–0.53 |
| Both together | Cold page of a rare word, logs, ms | 72–77 | 17–23 |
| | Substring count with 1% of rows matching, ms | 37–41 | 16–20 |
| | Build of 40,000 logs, and verify of 20,000, ms | 40–41, 12.4 | 39–42, 12.3–16.4 |
| One lookup for a row's verdict | Warm rare word in parts of logs, ms | 6.9–8.7 | 2.8–4.2 |
| Packed keys, and reused block memory | Substring count, reference mix, ms | 14–21 | 12–13 |
| | B per row, logs and reference mix | 30.5, 60.9 | 30.7, 61.6 |
| Columns cached on a block's second sparse fetch | Trace lookup on three nodes, median of 96, ms | 5.4 | 4.7; the quartiles overlap |

The last is kept because a lookup no longer evicts 1.3 MB. The smaller gains are within this machine's noise, and agree with profiles.

## Failures

- **Packing alone made warm dense pages slower**, because templates are expanded on every read. It paid only with `FetchJSON`.
- **Copies of 32 bytes were calls.** Go inlines a move between two slices only up to 16 bytes, so the "fixed-size" copies in
  template expansion called `memmove` and spilled every register. The first `FetchJSON` was no faster than the old format
  (1.2–1.3 ms on both) until the disassembly showed it.
- **Searching 16 instead of 8 bytes per step:** 3.1–3.8 µs against 3.9–4.0 for 14 kB, and nothing in a page. Removed.
- **A first page from the local copy of a part:** the newest 1,000 rows took 4.3 instead of 5.5 ms on three nodes. Not kept: it
  helps only where the coordinator is a replica, and the reference mix had a first page p99 of 177 against 81 ms (one noisy run).

Not tried in this pass: decoding a sparse page's blocks in parallel, splitting templates on first use, and huge pages for the heap.

## Second pass: the first read of a block

The problem: a cold page with a word filter opens 6 to 97 blocks, and missed its target against VictoriaLogs, as did an export. The
format was released by then, so only readers and the writer's choices could change.

Figures are median CPU times over one part of a 500,000-row workload, with an empty cache and the file in the page cache. The two
binaries ran on one core at the same time, so that they share this VM's noise of up to 2×. A ratio still varies by about 4%.
The harness was a temporary variant of `BenchmarkJSONPage` and `BenchmarkCount`.

Before, a block of 4,096 logs cost 80 µs for its header, 150 µs for its body, 65 µs for its other 12 columns, and once per part 130 µs
for a dictionary of 1,800 origins. **Caching a block costs as much as decoding it** while the heap grows: header and body took
240 kB, and a page fault takes 3.3 µs here.

| All changes together; time as a share of the old, three runs | Logs | Reference mix |
| --- | --- | --- |
| Fetch one row of each of 25 blocks | 0.90–0.94 | 0.94–0.96 |
| Trace ID | 0.80–0.84 | 0.90–0.94 |
| Newest 1,000 rows | **0.94–1.07** | 0.95–0.97 |
| Page of a word in 1 of 18 rows; in 1 of 157 | 0.79–0.82; 0.82–0.92 | |
| Page of a word in one service | 0.77–0.81 | 0.89–0.96 |
| Substring count; regex count | 0.82–0.84; 0.86–0.91 | |
| Fetch 100,000 adjacent rows | 0.83–0.86 | 0.83–0.88 |
| Fetch a service's logs from a journal | 0.71–0.78 | |

End to end, on a busy machine, only the counts and the export moved in most runs. Three alternating pairs of `scripts/compare.sh --rows
3000000` gave 446k, 475k and 510k exported rows per CPU-second before, and 457k, 542k and 511k after. A substring count took 280, 280 and
220 CPU-ms before, and 190, 170 and 210 after. The latency of pages and lookups, and two pairs of runs of the reference mix, differed by
less than the noise. Rendering is only a third of an export's CPU.

| Change | Measure | Gain by itself |
| --- | --- | --- |
| Find terminators and markers 64 bytes at a time, not by a call each; pieces of 8 instead of 16 bytes | Page of a rare word; its allocation | 5%; 9% |
| Header loops without calls, and 8 narrow numbers per load | Substring count | 3%, within the noise |
| SSE2 search for a fragment | Substring count; page of a word | 6%; 1–3% |
| Test all origins once per dictionary, and skip a predicate that all satisfy | | Not measured alone |
| No Huffman table unless it saves 128 bytes | Open a column of numbers, µs, one run each; size | 9.7 to 5.3; 0.35% more. In pages, within the noise |
| JSON of 128 rows, one field at a time | 100,000 adjacent rows; sparse pages | 13–18%; 2–5% |
| Search a column of IDs as bytes, and start searches at 16 entries per row instead of 4 | Trace ID, logs and reference mix | 11%, 5% |
| Evaluate words, substrings and regexes after other operands | A regex before a service, reference mix | 30%; none for logs or for words |
| Load 32 journal rows ahead of rendering | Fetch from a journal of logs | 17–22% |
| A literal of the template proves a word or substring, with no expansion | Page of a common word; of a rare one | 10%; 1% |

Loading ahead had failed for [journal scans](read-path.md#failures). Here it has loops of its own, short enough for the processor to
overlap their misses; 128 rows gained no more than 32.

### Failures of the second pass

- **We expected a few large fixed costs, and found none.** The largest item of a cold page is zstd, at 8 to 22%. The rest is bound
  by the number of instructions: the compiler's loop for one JSON value had about 100, many of them spills and bounds checks.
- **Two passes over verdicts**, the first without calls: from 3% faster to 9% slower. Removed.
- **A table of four decimal digits** instead of multiplications: nothing in an export, and sparse pages 7 to 12% slower. Removed.
- **One load instead of two for a template's field**, and **an inlined `CutBytes` for journal rows:** 0 to 5%, and 2 to 3%. Removed.
- **A branch for narrow fields in `getBits`** put it over the inlining budget, and gained nothing. Removed.
- **Loading the templates of 128 rows ahead:** 0 to 7% in an export that alternates between 60 parts. Removed.
- **Huge pages** took 19.5 µs per 4 KiB to fault in on this VM, against 3.3.
- **One read for all columns of a block** was not built. The smallest column takes 2.4 µs with its read and hash, and most of the
  reads' time is the copy.

Not tried: decoding times and indexes only after a row matches, which helps only blocks without a match, and assembling the rows of
`Verify` and of merges one field at a time. That assembly is 40% of `Verify`, and 2% of a busy group's CPU.
