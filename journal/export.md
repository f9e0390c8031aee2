# Export

## Resuming a Parquet file

JSON Lines and CSV resume by truncating the file to a checkpoint. A Parquet writer keeps its footer in memory, so it cannot.

| Option | Verdict |
| --- | --- |
| Spool JSON Lines, and convert at the end | Not built. The spool is 11 times the output (968 against 90 B/row), and nothing overlaps. |
| A directory of files | Not built. `--output` names one file. |
| Row group metadata in the checkpoint | Not built. The checkpoint grows with the file, and is rewritten for each chunk. |
| Append whole Parquet files, and write one footer over them | Chosen. Chunks are independent, so they are also encoded in parallel. |

DuckDB 1.5.1 and PyArrow read the result.

## A wrong answer from the library

The first version wrote a struct with optional `[]byte` fields through parquet-go 0.32.1's generic writer. On 1,023,145
rows, DuckDB counted 614,787 bodies in Parquet and 614,241 in CSV: 546 nulls had become empty strings. The likely cause is
a wrong mask where `writeRowsFuncOfOptional` looks for the end of a run of present values. Rows are now written as
`parquet.Value`s with explicit definition levels, and the counts agree.

## Throughput

A million rows of the reference mix on five nodes and 32 cores, three runs of `BenchmarkReads`:

| Format | 1,000 rows/s, idle machine | With the server's page prefetch, busy machine | B/row |
| --- | --- | --- | --- |
| JSON Lines, which runs first | 152, 262, 268 | 212, 203, 251 | 969 |
| CSV | 240, 255, 231 | 285, 334, 307 | 955 |
| Parquet | 219, 219, 197 | 278, 289, 333 | 90 |

Before the prefetch, the limit was one chain of pages, not encoding: `tollway query --format json` into `/dev/null` read 258,000 rows/s. Four exports of
disjoint groups at once took 1.2 s where one took 3.2 s (one run each). Fetching time slices of one snapshot in parallel
could gain that much, but needs slice bounds for skewed data and a checkpoint of several cursors. It was not built.
