# Packed columns

The problem: a page of sparse rows and a lookup paid for whole blocks. Every column was Huffman-coded, and the numbers of
templates referred to earlier ones, so one row cost 1.1 ms (logs) or 2.2 ms (reference mix), three quarters of it in templates.
Against VictoriaLogs, a substring count and a trace lookup had a gain of 1.0, and an export 1.3. Size had slack: 27.9 B per
row, against a limit of 35. `docs/formats/part.md` has the result.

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

Not tried: decoding a sparse page's blocks in parallel, splitting templates on first use, and huge pages for the heap.
