# Fourteen days in the catalog

## Problem

Every node held every part. At 3 million rows a second, 14 days are 24.8 million parts. A generation took 3 GB, and
each of a node's two passes over it took longer than the 500 ms between them.

Late rows were a second problem. Each slice of a publication writes one part for them, which spans up to 3 days, and
compaction concatenated these parts without sorting. A query of the busiest group at a week-old time had 26,543 sources
in its first round.

## Decision

A [page](../docs/formats/catalog-page.md) is a part whose content is a list of parts. It sits in `Segment.Parts` with
the summary of what it lists, and is written by an ordinary build. So replication, repair, scrub, retention, reclaim,
declared loss, failover and gaps work on pages with no code of their own, and `Apply` still refuses to add or drop a row.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| Where pages live | On a copyset | On the voters: 2.4 GB each, a second repair path, and all old reads on five nodes. |
| How a node learns its old parts | It asks one holder of each page for the records of its own copysets: 82,000 of 24.8 million at 900 nodes. | A set of copysets in the page's entry: 4,096 parts touch most of 1,800 copysets. A page per copyset as a second index: two structures to keep equal. A local file of assignments: one more format, to save a few seconds at a start. |
| Which files are dead | As before, but an unread page protects its range of build IDs. | No deletion while any page is unread: one lost page would fill every disk. |
| Loss or metadata rebuild of a paged part | `ExpandPage` puts the records back, the usual edit follows, and the scheduler pages them again. | Exception lists in the page's entry, which every reader would have to apply. |
| When to page | At 60 pin timeouts, after the second merge | After the third merge: 256,000 resident parts. By level at all: the simulation ends before the first merge. |
| Late rows | Separate pages, and compaction in order of time | One page per Segment: an old query would read all pages of the next 3 days. |

The cost: a lost copyset now loses its pages too, and with them as many parts again, although their files are intact.
They stay on disk until an operator declares the page lost. Retention deletes a page's parts together, so on-time rows
can stay up to one Segment (2.8 hours) too long and late rows up to their lateness. Queries never return them.

## Measurements

`go test -p 1 ./internal/{control,query,store} -run xxx -bench History -cpu 2`, on a shared 32-core AMD EPYC machine with
a load average of 12 to 50. The catalog is synthetic: 2,700 nodes, 24 Zipf groups, and every level just before its
merge. "Before" is one run of the same benchmark on the commit before pages, with late parts that each span 3 days.
"After" is the range of three runs. The two were not interleaved.

| | Before | After |
| --- | --- | --- |
| Generation on the heap | 2,985 MB | 6.6 MB |
| Snapshot | 5,130 MB | 5.0 MB |
| Encode, restore | 8.4 s, 32 s | 10 to 16 ms, 10 to 14 ms |
| `RaiseFloor`, every 10 s | 86 to 93 ms | 12 to 71 µs |
| `DeclareLost` | 113 ms | 22 to 26 µs |
| Start or finish of a full page; `ExpandPage` | | 0.75 to 0.85 ms |
| Second merge of the busiest group | 68 µs | 0.21 to 0.27 ms |
| Every other edit | under 45 µs | under 45 µs |
| Scheduler round: builds | 0.03 ms | 1.1 to 1.5 ms |
| Scheduler round: node states, rotations, repairs, reclaim | 1.1 ms | 1.8 to 2.1 ms |
| Placing the slices of all groups, once per 20 s | 45 ms | 42 to 55 ms |
| First round, busiest group, last hour | 4.5 ms | 11 µs |
| The same over 14 days | 1,433 ms | 11 µs |
| All groups, last hour; 14 days | 5.5 ms; 1,128 ms | 57 to 70 µs; 74 to 97 µs |
| Busiest group, an hour a week ago | 48 ms, 26,543 sources | 0.14 to 0.18 ms, 43 sources, 26 cached pages |

The planners take about 4% of a core at 2,700 nodes. Heartbeats are not in this benchmark. With 1 day of history
instead of 14, the busiest group's first round takes the same time, and that of all groups 40 to 51 µs.

One node of 900, with 82,000 files (the last two rows are single runs):

| | Before | After |
| --- | --- | --- |
| Heap of the store | | 14.4 MB |
| Listing its share of every page at a start, with the holders in the same process | | 4.2 to 4.6 s |
| A holder's answer for a full page | | 0.16 to 0.22 ms |
| Directory listing | every 10 s | 0.15 s, every 174 s |
| Reclaim pass | 568 ms, every 0.5 s | 67 ms every 33 s; 2 µs if nothing changed |
| Restore pass | 609 ms, every 0.5 s | 54 ms every 8.7 s; 7 µs if nothing changed |

So history adds at most 21 MB of live heap to an idle node's 25 MiB, and about 0.1% of a core, plus the scrubber. The
resident size of a real process with this catalog was not measured.

Each step by itself:

| Change | Gain |
| --- | --- |
| Binary parts in snapshots, instead of CBOR maps | 9.8 to 5.0 MB; encode 41 to 13 ms; restore 98 to 19 ms |
| A holder filters records without decoding them | 0.55 to 0.21 ms per page |
| Pass intervals that grow with the file count | From 16% of a core to 0.8%. I expected a pass to take 10 ms; cache misses make it 60. Still too much for an idle node. |
| No pass if neither the parts nor the files changed | 0.8% to 0.1% while idle |

## Compaction

A merge of 8 Segments is now an edit without I/O. Builds then rewrite the small, late and future parts that it brought
together, earliest first, and add their blocks in order of time. A row is rewritten at most once per merge, so at most
3 times. Large on-time parts are never rewritten.

One build for all would read 37 GB for the busiest group, so a build has a size limit. The outputs of two builds overlap
where they meet, and that compounds over the levels. `TestBusiestGroupKeepsOverlapMemoryAndRewritesBounded` runs the real
planner on sampled row times, with builds that sort perfectly:

| Limit | Most parts of one 2.8-hour Segment that span an earlier time | Rows rewritten |
| --- | --- | --- |
| 1 GiB, my first guess | 12 | 3.1% |
| 2 GiB | 7 | 3.1% |
| **4 GiB** | 5 | 3.1% |
| 8 GiB | 3 | 3.1% |

4 GiB needs 7 MB/s to finish within the build timeout. The synthetic catalog above has an overlap of 1, so its 25 late
sources for an old time can be up to 125. They cannot be fewer than one per Segment of the following 3 days.

## Trace lookups

A lookup of an absent ID costs a replica 15 µs per part if it must read the part's index from the operating system's
cache, and 3 µs if the part is open (`BenchmarkPage/reference/absent_trace`, 6 parts; opening the descriptor is
excluded). Planning costs the coordinator 0.9 to 1.3 µs per part before it encodes any. That is 22 s or more for 14 days.

Nodes already hold their share of each page, so one member of each copyset now tests its own paged parts and names those
that match. A round enters 2,048 parts per node. For this a node keeps whole records, which took the store's heap from
8.9 to 14.4 MB. The following is extrapolated to 900 nodes, not measured:

| Range | Parts | Rounds | CPU per node | CPU of the fleet |
| --- | --- | --- | --- | --- |
| 1 hour | 74,000, of which up to 36,000 are resident and still enumerated | 3 | 1 ms | 1.1 s |
| 24 hours | 1.8 million | 4 | 30 ms | 27 s |
| 14 days | 24.8 million | 16 | 0.4 s | 370 s |

With a core for each node, and indexes in memory or on a fast SSD, each latency would be within its target. The throughput is
not: at 67 lookups a second, even the 1-hour range takes 15 to 75 cores. A filter per node and hour, over all of the
node's parts, would divide that by about 80. It is not built.

## Tests

In the simulation, 61 of seeds 1 to 100 write and read pages. Four deliberate bugs each failed a scenario in
`history_test.go`: half of a page's parts skipped, an unread page's parts deleted, a listing reused after a copyset
changed, and a lookup that drops matches. In 60 seeds the simulation found the first 37 times, the last once, and the
other two never: its fault model damages one disk at a time, and no node stays down until its copysets change.

`tollway chaos --nodes 5 --groups 4 --seal-interval 1s --duration 6m --rows-per-second 1500 --seed 7` had 450 faults, among
them bit flips in pages, and no violation. Chaos reaches pages only after 3 minutes. A 4-minute run on 7 nodes, with
its pin timeout changed to 200 ms, had 341 faults and no violation.
