# Trace lookups in a fleet

**Problem.** A lookup sent the description of each resident part to a replica, asked every node about the paged ones, and read a page
of each part's trace table. An hour of the reference load has 74,000 parts, and there are 67 lookups a second.

## Fewer and smaller calls

| Change | How it stays exact |
| --- | --- |
| A replica lists its resident parts from its own generation. | It returns the sum of their `MetadataHash` for each copyset. If the coordinator's generation has another sum, it scans that copyset's parts like those of any query. Without this test, a pinned lookup lost rows after a compaction in `TestLookupOfResidentPartsSurvivesAnotherGenerationAtReplicas`. |
| From 64 nodes, a new copyset has one member of each residue of the node ID modulo 3, and a lookup asks the lowest. | It only orders the replicas. Older copysets and rebalancing raise the share of asked nodes above a third. |

One absent trace in a synthetic catalog of 900 nodes, with stub replicas in the coordinator's process and no frontier calls. The CPU time
covers planning and both ends of each call. These are single runs of a temporary benchmark.

| Range | Calls before, after | Sources in requests | CPU |
| --- | --- | --- | --- |
| 1 hour | 2,410; 391 | 26,426; 172 | 550 ms; 44 ms |
| 24 hours | 3,727; 391 | 28,612; 172 | 795 ms; 53 ms |
| 14 days | 13,518; 2,632 | 31,196; 774 | 3,070 ms; 423 ms |

The sources that remain are shards. Of the last row, rounds of twice the size and one encoding of the list of pages gave 1,077 to 423 ms.

## One read for 256 parts

A part's table keeps only a slot number for each ID, so the IDs cannot be hashed again. But slots preserve the order of the hashes. A merged
filter divides the hash range into buckets, and lists in each the part and the low 16 bits of every occupied slot that overlaps it: 3 bytes per
entry. A lookup reads and checks one bucket of about 3 kB.

A filter is a cache in an unlinked file, so it has no format and nothing to clean up. It is built once 16 parts have each been read by 4 lookups,
and dropped after one to two hours without one. A damaged bucket rules out nothing.

`go test ./internal/query -run '^$' -bench BenchmarkLookup -count 3`, for one node that serves a 300th of all parts:

| Range | Parts | Their own tables | Filters |
| --- | --- | --- | --- |
| 1 hour | 246 | 2.5 to 3.1 ms | 24 to 28 µs |
| 24 hours | 5,904 | 158 to 175 ms | 0.59 to 0.69 ms |
| 14 days | 82,656 | 2.4 to 2.8 s | 21 to 29 ms |

The benchmark's parts have one block and 1,024 IDs. Real ones have about 37 blocks, and so 37 times the false positives of the part format: about 47
per node in 14 days, each of which decodes a block. Filters of real size were not timed.

**Extrapolated** to the fleet, without the network: a lookup of an hour costs 0.05 s of CPU instead of 1.3 s, of a day 0.25 s instead of 50 s, and of 14 days
8 s instead of 750 s.

## Costs, and what is left

- Until the filters exist, as after a restart, a third of the nodes do all the work, so a long lookup takes three times as long as before.
- A lookup still needs the frontier and a scan of every active shard, so the slowest of about 200 nodes sets its latency.
- Over 14 days, most of the time goes to one hash table probe per part.

| Not built | Why |
| --- | --- |
| A greedy cover of the copysets | I estimate 42% of the nodes, and each new copyset would change the cover and so the filters that a node needs. |
| Filters in memory | About 7 GB per node for 14 days, at 30,000 IDs per part. |
| An index partitioned by ID | It would save 300 of about 500 calls, for a second distributed structure. |
| Batches of concurrent lookups | A coordinator starts one every 13 s. Even if one took all, a window of 30 ms would merge only three. |
