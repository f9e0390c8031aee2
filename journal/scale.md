# Reaching 900 nodes

[docs/scale.md](../docs/scale.md) has the current figures. [overload.md](overload.md) covers the runs on 196 nodes, and
[catalog-pages.md](catalog-pages.md) the catalog. Each row here is one run of about 2 minutes on 900 nodes.

| VMs | Load | Change | Result |
| --- | --- | --- | --- |
| 60 of 4 cores | 0.3 | 2 GiB and 1 core per node | 2% of first pages timed out, with half of all cores idle. A few followers decoded their journals repeatedly. |
| The same | 0.3 | 4 GiB and 4 cores per node; followers take turns | No failure. First page p99 722 ms, continuation 378 ms, append 62 ms. |
| 75 of 8 cores | 1 | | About 15% of appends failed, and the run was stopped. |
| The same | All rows, 0.3 of the queries | At most 512 appends wait for a shard's commit | 820 s with one failed append. |

The full load failed for two reasons. Each VM's traffic passes through one thread, which was 90 to 99% busy on a quarter of the
VMs, with tens of thousands of TCP timeouts. And a sequencer behind such a link woke all its 15,000 waiting appends at each commit,
so it never caught up. The second is fixed. The full load was not run again: 194 smaller VMs, with more tunnels, could not be had.
The gain of the bound by itself is therefore unmeasured.

## Where the CPU goes

Tollway needs 54 to 67 µs per row with queries, and 29 µs without, against 8 to 12 µs on three nodes with large requests. A fleet
spreads the same requests over more processes, so few syncs, sockets and wake-ups are shared. System calls and futexes are a quarter of the profile.
The tunnel adds about 0.6 of a core on each VM. At 54 µs, 3 million rows a second need 162 cores before the network and the generator.

| Tried | Outcome |
| --- | --- |
| Timer slack of 1 ms | Kept; see [append-path.md](append-path.md). |
| Balancing shards over failure domains | Kept, not measured by itself. |
| Transparent huge pages | No gain. |
| Relays for appends, to bound connections | Not built: 900 inbound connections cost 20 MiB. |

## Rebalancing

Nodes report the bytes of each copyset, and a copyset moves only if it is at most half the difference between two nodes. Counting
copysets instead was rejected: a new node gets six new copysets within minutes, and then looks full. Without the size test, the only
copyset of a three-node cluster would move to a fourth node and back for ever.

## The first version under high loads

| Load | Nodes; cores with the generator | Append | First page | Continuation | Outcome |
| --- | --- | --- | --- | --- | --- |
| 3M rows/s, 200 queries/s, 820 s, with the faults below | 900; 656 | 73 | 641 | 383 | 2.46 billion rows. One of 11.4 million appends and no page failed; 0.2% of first pages and 11% of scans were refused. |
| 3M rows/s, 667 queries/s | 900; 656 | | | | Failed: the tunnels were saturated, and about 15% of appends timed out. It predates a fix. |
| 3M rows/s, no queries, 100 s, 2 GiB nodes | 918; 256 | 5,685 | | | 0.2% of appends failed, and the build backlog rose to 54. |
| Incident at `--scale 0.08`: 720,000 rows/s, 267 queries/s, no machine down | 900; 256 | 68 | 1,639 | 1,024 | No failure; 4% of first pages were refused. |
| One group: 900,000 rows/s, 667 queries/s, 16 GiB nodes | 30; 272 | 1,040 | 2,382 | 1,833 | No failure; 38% of first pages were refused. |

In the first run, Tollway used 54 µs of CPU per row. The build backlog stayed at 10 to 16 windows, and journals at about 76 s of
intake. The checker verified 42 million rows in pages, among them an audit of 0.5% of the run.

| Fault in that run | Append, worst 10 s | First page | Continuation | Slowest page |
| --- | --- | --- | --- | --- |
| None, just before | 74 | 505 | 384 | 0.7 s |
| A machine with 12 nodes destroyed | 88 | 1,654 | 1,066 | 4.0 s |
| 4 of 75 machines, one failure domain, cut off for 25 s | 75 | 1,345 | 2,546 | 4.4 s |
| The catalog leader killed | 71 | 705 | 373 | 1.5 s |
| Target | 50 | | | 1 s |

Clients used the 835 nodes that no fault hit. Five of 517 counts exceeded their 30 s timeout, all just after the first two faults. The
lost parts were copied again between 30 and 70 s after the machine was destroyed.

From 30 to 900 nodes it took 14,900 to 15,700 rows per CPU-second. At 900 and `--scale 0.3` for 120 s, p99 was 91 ms for an append, 777 for a first
page and 396 for a continuation. The second attempt's append p99 there was worse, 168 ms, in one run with 507 ms in its worst 10 s. The cause is unknown.

## The full load, second attempt

All runs use `--zstd`. Each is one run, on top of the rows above it.

| Server VMs | Load | Change | Failed appends | First pages refused or failed |
| --- | --- | --- | --- | --- |
| 50 of 4 cores | 0.5 | Result cache, cheaper lookups, heartbeat relays | 10% | 59% |
| 60 of 8 cores | 1 | Held leader searches, adaptive processors | 57%, and 95% at the worst | 83% |
| 113 of 4 cores | 1 | A throttle when commits queue for the network | 21% | 84% |
| The same | Rows only | The first version against this one | 0 and 0, at 24.5 and 20.0 µs per row | |
| The same | 1 | Clients send queries to only 54 nodes | 7 of 1.1 million | 54% |
| 75 of 8 cores | 1 | Nodes forward queries to one node in 16 | 0, 0, and 5 of 11 million | 23%, 5%, 22% |
| The same | 1 | No pauses of scans; not kept | 0 | 21%, and append p99 102 against 59 ms |

My first guess was too little network, and the second that queries escaped the throttle. Both were true, and neither was the cause: intake alone ran
well, and collapsed when queries began. A lookup calls about 500 nodes, and each of 900 coordinators had to dial them first. The dials timed out,
which caused failovers and more dials. The run with 54 coordinators tested that without code. The dials themselves were not counted.

A coordinator per group was rejected unbuilt: the skew of groups would be the skew of coordinators, and lookups need all groups anyway.

Its longest run, of 800 s on 680 cores with three faults, had p99 latencies of 169 ms for an append, 5,771 for a first page and 1,648 for a continuation, at 71 µs per row. It refused 22% of
first pages and 62% of lookups, and the build backlog rose from 16 to 28. From 30 to 900 nodes, it took 21,100, 21,400, 19,600 and 17,700 rows per CPU-second, and a first page's p99 was 83, 106, 187 and 382 ms.

## Third attempt

[part-placement.md](part-placement.md) and [overload.md](overload.md#a-collapse-that-sustained-itself) have the changes. In [docs/scale.md](../docs/scale.md), the runs on 640 cores are of `38ebf0c`, the one without queries
is of an early form of `07f907e`, and the others are of `21b6cac`. The curve ran with `--zstd`, which costs about a tenth of the CPU time, and on other VMs than the one above.

| The full load on 256 cores; each row adds to those above | Failed appends | First pages refused |
| --- | --- | --- |
| Few copysets, measured loads, the leader's throttle; timeout of 10 s | 1.8%, for 70 s | 90% |
| A bounded correction, a firmer throttle, rates that outlast a pause | 0.6%, from 20 to 80 s | 96% |
| No standby indexes while throttled, paired batches; timeout of 30 s | 0.14%, for 20 s | 78% |

The first and the last run each lost one of ten generators, which lightened the load. With 96% of the queries refused, a row still took 34 µs against 20 without queries: a few queries make both followers
index every journal, and their heaps grew by 2.5 GB/s in all, on VMs where a first touch of memory is slow.

An `EOF` on an append recurred. The node closed unused connections after 10 s, while Go clients pool them for longer. After that timeout rose to 100 s, the run on 640 cores failed none of 8.7 million appends.

## Open

- 256 cores are out of reach on these VMs: the nodes and the generator take about 185 cores, and the tunnels 160. A real network was not available.
- So are the latency targets. A continuation needs two rounds of calls and its response, which is over 25 ms at the median.
- Latency rises with the history in range. A sparse page reads up to 1,000 cold blocks at one reader per copyset. Blocks of their own for rare severities would cut that an estimated 30 times, and were not built.
- A lookup needs the frontier and a scan of every active shard, and tests the copysets before the shards instead of beside them.
- A step to a load beyond the cluster's capacity still fails appends for some seconds.
