# Caching the results of sparse filters

**Problem.** With a hot group on 30 machines, and on 900 nodes, a query cost 300 ms of CPU or more. One query in six has a filter that
matches a row in a thousand or fewer. Its page scans up to a thousand blocks and then decodes every column of each for one row, and
the next engineer with the same filter repeats all of it. A scan of a journal also set up a cursor for each of its 1,500 runs.

[The first attempt at a hot group](hot-group.md) rejected this cache, because the generator has few distinct filters. That remains its
limit, so `tollway bench --unique-filter-share 1` now makes every filter unique, and both figures are reported.

## Options

| Option | Outcome |
| --- | --- |
| Whole pages, at a few coordinators per group | Not built. Every query has its own snapshot and range, so a page is never asked for twice. |
| A bitmap per predicate and block | Runs already keep these. A hit still needs the block's header and dictionary to get its key. |
| Trigram filters for substrings | Not built. They need a new part format, and a block with one match costs as much as before. |
| **The keys and positions of a filter's matches in a block, if at most 64; and the JSON of sparsely fetched rows** | Chosen. They hold for any range and snapshot, since those are applied on use. |

A scan tests a block whole, and stores the result, only once it has seen 64 rows per match. Results are keyed by the part's content and
metadata hashes, and are not used for a degraded part. Trace lookups store nothing.

## Results

`go test ./internal/segment -run - -bench HotGroupShard -benchtime 1x -benchmem`, in three simultaneous runs on a busy machine. The
later version also has sections of 16 runs, which a scan sets up only when it reaches them, and faster predicates.

| | Before | Repeated filters | Unique filters |
| --- | --- | --- | --- |
| µs per scan of a journal | 638, 672, 785 | 348, 403, 437 | 585, 737, **1,114** |
| Allocations, millions | 9.4 | 3.9 | 5.6 |

Four nodes and the generator on each of three 8-core VMs, 70 s of `--single-group --rows-per-second 100000 --queries-per-second 80`, each
version once per VM. The machines were nearly saturated, and the history was too short for most of the gain.

| | Before | After |
| --- | --- | --- |
| Server CPU per row, µs | 46.7, 48.0, 43.9 | 42.5, 44.4, 38.7 |
| First page p99, ms | 556, 626, 711 | 487, 362, 132 |
| Continuation p99, ms | 93, 90, 76 | **95, 111**, 51 |
| Substring or regex scan, median, ms | 92, 148, 72 | 47, 62, 38 |

## Failures

- **Sparsity was first judged by the matches that a scan had returned.** A service is absent from some runs, so a dense filter passed for
  sparse, and each ascending scan tested every late run whole: a tenth of all CPU time on 30 machines. It now counts the matches found,
  and remembers that a block has too many.
- **A lock for each cached row** made a cold page with a word 18 to 45% slower, since its workers fetch in parallel. One lock per call won back 13 to 17%.
- **Reusing a cursor's memory across runs** cut allocations by 17%, and showed no gain in time beyond the noise.
- A third of a scan's remaining time goes to the unfinished last run, which is sorted again after each batch and remembers nothing.

## Journals no longer use it

They keep [a bit per row and predicate](busy-shard.md#second-design-zones) instead. With unique filters, a sparse scan of a journal fell from
1,270 to 380 µs; with repeated ones, from 420 to 360. Parts still cache whole filters.
