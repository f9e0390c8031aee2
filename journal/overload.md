# Overload on machines that run many nodes

**Problem.** On 196 nodes (7 VMs of 8 cores), a tenth of the reference load made 7% of appends and a third of first pages
fail. Each node's pool protected its own appends, but 28 pools shared 8 cores. Every figure below is one run of 70 to 130 s
of `tollway bench`, on VMs whose network is a user-space tunnel. The changes were found one after another, so a row shows
the effect of its changes on top of the earlier ones. Several rows hold more than one change, and their gains are not separated.

## Many nodes per machine

| Load | Change | Failed appends | Append p99 | First page p50, p99 | Refused or failed first pages |
| --- | --- | --- | --- | --- | --- |
| 0.1 | | 7.5% | 8.5 s | 0.9 s, 116 s | 36% |
| 0.1 | Late runs, paused scans, adaptive hedges, sized rounds, refusal of starved scans; 14 VMs of 4 cores, 2 GiB nodes | 0 | 46 ms | 74 ms, 320 ms | 0.1% |
| 0.1 | The same with 1 GiB nodes and transparent huge pages | 0 | 248 ms | 81 ms, 726 ms | 0.9% |
| 0.2 | 2 GiB again. This load needs more cores than there are | 46% | 30 s | 2.5 s, 132 s | 63% |
| 0.2 | Throttle by intake health, longer suspicion after false ones, retried puts | 0 | 380 ms | 0.6 s, 100 s | 51% |
| 0.2 | Deferred long scans, stretched probes | 12, in the first 10 s | 7.5 s; 165 to 260 ms after 20 s | 1.9 s, 109 s | 53% |
| 0.2 | A late scan runs for 20 ms; fresh VMs | 8%, none after 80 s | 14 s | 1.0 s, 45 s | 74% |

What each profile showed:

- **Late rows in journals.** One row in 100 is late by itself, so every run of a journal spanned days, and an ascending query
  decoded all of them. The oldest sixteenth of every 16 runs now has a run of its own. Sending late rows to another shard at
  intake was rejected unbuilt: 70% of requests would need a second batch, and batches are the main cost of intake.
- **Long scans piled up.** A continuation is never refused, and a scan that had waited past its deadline returned after one
  step. 1,500 queries made 66,000 requests, each with a full fan-out and almost no progress. A first page is now refused if it
  is long and its replicas are starved, and a scan always runs for 20 ms. Requests fell to 8,500.
- **Slots bound nothing in a fleet.** A node coordinates under one query a second, so its 16 slots never fill, while 900 nodes
  meet at a few replicas. Hence a rate for the whole cluster. Refusing everything while appends are slow was rejected: a bulk
  load or a slow disk would lock out on-call engineers.
- **False suspicions fed the overload.** Late heartbeats moved shards (27 windows of one group in 130 s) and aborted builds, so
  journals grew and queries became slower.
- **A saturated shard hid its demand.** The shard count followed committed rows. It now follows the rows offered to writers.

Wrong guesses: huge pages (no gain in CPU per row: 50 against 54 µs, with the memory limit changed too), and deferring long scans,
which changed nothing measurable by itself. It is kept because it costs five lines and bounds scans that were admitted earlier.

A fresh VM needed 5 CPU-seconds to touch 1 GB for the first time. A step from zero to a load near capacity therefore stalled whole
machines for seconds, which is the last row. A saturated cluster can still fail appends after their 10 s timeout.

## A collapse that sustained itself

On 900 nodes and 256 cores, 3 million rows a second alone left 46% of the servers' cores idle, with an append p99 of 57 ms. But 0.65 of the rows and queries
made 7% of the appends fail in two runs, and the failures went on while most queries were refused. Each VM then received 49 MB/s, against about 27 for those rows alone.
My first guess, dials by nodes that coordinate their own queries, was wrong: the second run forwarded all of them. The code had five amplifiers.

| Amplifier | Change |
| --- | --- |
| A build asked a second and a third replica for any chunk that took 50 ms. | One hedge per second and node. |
| Each query that hedged a frontier made a lagging follower fetch the same records. | One such repair at a time. |
| Each slow call sent its own probes. | Calls share a probe, and need none after a recent answer. |
| All slow primaries of a group sent their load to its one hedge shard. | Writers differ in their second choice. |
| A node throttled only by its own median commit and its own machine. | The leader sums slow commits, and sets a share for all nodes. |

My first fix for the builds was a hedge delay of 2 s. `TestOneFailedNodeDelaysNeitherFrontierNorSeal` failed, because a paused replica then delayed every read. The test stayed as it was, and the
budget replaced the delay.

With all five, and faster scans of journals, the next run failed 3,063 appends in its first 20 s, after a step from a quarter of the rows and no queries on fresh VMs, and then recovered. The five
later runs at that load, each after a step from half of the rows, failed none of 4.9 million. Their gains were not separated.

| Pauses of scans on a contended machine | Append p99, ms | First page p99 | Refused |
| --- | --- | --- | --- |
| **After 2 ms** | 115 | 1,042 | 5% |
| Never; other VMs, one with 44% steal time | 140 | 1,588 | 29% |
| After 20 ms | A generator stalled for seconds, so the run shows nothing. | | |
| After 2 ms, and after 20 ms with fewer yields, at 0.4 of the load; range of the intervals after the first | 33 to 42; 37 to 43 | 158 to 250; 145 to 258 | 4 pages; none |

## Not solved

- The throttles act only after append p99 has passed 50 ms.
- One very slow machine can make the leader throttle the queries of all groups, until its shards have moved.
