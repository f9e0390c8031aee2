# Placement in a large cluster

**Problem.** Each slice of a build went to the least busy of 900 nodes and to a copyset of its own. An hour of the busiest group was then on
every node, and a page of a sparse filter called all of them in each round. Machines also differed threefold in utilization, and the busiest set the latency.

Unless stated, a row is one run of 90 to 180 s of `tollway bench --zstd` on 900 nodes on 56 VMs of 4 cores, with 8 more for the generator.
Latencies are p50 and p99 in ms. Runs on different sets of VMs are not strictly comparable.

## Few copysets per group

| `--scale 0.4`, the same VMs | Append | First page | Continuation | Lookup | Refused | CPU per row | Packets/s per VM |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 14, 89 | 92, 838 | 57, 444 | 137, 987 | 0.72% | 57.5 µs | 7,800 |
| One copyset per primary shard for 30 minutes, with one reader; larger rounds; no forwarding for one group | 13, 44 | 65, 439 | 38, 214 | 75, 413 | 0.19% | 48.9 µs | 6,200 |

The first run also had the colder VMs. Only the forwarding was timed alone, at `--scale 0.65`: medians of 230 and 125 ms for the two kinds of page with it,
and 171 and 84 ms without, at 49.3 and 47.9 µs per row. The first of those runs began with an overload.

The costs: a cold, sparse page has the cores of one machine per copyset instead of hundreds, a member receives up to 7 GB before the next copyset takes over, and
its replacement must copy all of that. Small clusters therefore keep the old rule. Their size already bounds the calls.

| Not built | Why |
| --- | --- |
| Each shard's follower builds its parts | It would save an estimated 14% of the bytes on the network, but 15 parts would overlap at every time, and a dense page would decode a block of each. |
| All three members read | Each would still get a call in every round, so the calls would triple. |

## Measured load

In the second run above, machines were 24 to 73% busy. Some VMs were slower, and a follower of the busiest group cost three times as much as that of a small one.

| Option | Outcome |
| --- | --- |
| Multiply costs by a function of the utilization | Not built. The measurement lags by seconds, so a whole window would move to the idlest machines and back. |
| **Add the smoothed difference between measured and predicted load** | At about the same mean, machines were 34 to 60% and 31 to 67% busy in two later runs. |
| The same without a lower bound | In an overload at the full load, single machines received 118 MB/s or sent 156 MB/s, against a median of about 40. Idle cores behind a full link probably attracted more shards, so a correction now subtracts at most a fifth of the mean load. |
| Remove all of a group's shards from the loads, then place them | With followers that cost more than sequencers, replicas swapped roles: 36 moves in 50 rotations of a model. Roles are now replaced one at a time. |

At the full load on 120 VMs, first pages had a p99 of 314 to 618 ms in each 10 s until 150 s, and 6 to 12 s from 220 s on. Nearly all waiting was for parts, on three
machines. Two were 93% busy, and had no shard left to give away. So placement now counts a reader's queries, and coordinators avoid the nodes that the leader reports as saturated.

## Rows per shard

| `--scale 0.65`, the same VMs | Append | First page | Continuation | Refused | CPU per row | Largest node |
| --- | --- | --- | --- | --- | --- | --- |
| 120,000 rows/s | 18, 201 | 110, 1,341 | 55, 1,032 | 15% | 43.0 µs | 2.7 GiB |
| **60,000** | 20, 115 | 128, 1,042 | 69, 841 | 5% | 46.0 µs | 1.9 GiB |

Half as many calls saved little, and the larger units made the tails worse.

## Where a page's time goes

With timers in each node at `--scale 0.4`, a dense first page took medians of 10 ms for its snapshot, 12 ms for its scan and 10 ms for its fetch. A replica's scan took 0.3 ms of that.
The rest is round trips through the VMs' tunnel. Ascending pages with a filter took 8 rounds at p90 and 16 at p99, because each part of late rows filled a round's budget and had almost no row in its
stretch. A budget now grows eightfold once an estimate has failed, and they take 4 at p99. Counting skipped blocks, too, took first pages of rare words from 3 rounds to 2 at the median, though at another load.
