# The catalog leader of a large cluster

**Problem.** At 900 nodes the leader took 22% of a core idle and 71% under load, against a target of 50%. It answered 3,000 heartbeats and 667
reads a second, confirmed nearly each read with all voters, and held data. Its profile was mostly system calls and wake-ups, so the
number of calls matters, not their size. Everything below applies from 64 nodes.

## Measurements

Real processes on one busy 32-core machine, where a call costs about 2.7 times as much as on the separate machines above. Reads are
first pages of an empty group. For 2,700 nodes, the voters are processes, and the other nodes run 150 to a process. Each figure is one
8 s sample of a separate run, in percent of a core.

| | Before | After | Change |
| --- | --- | --- | --- |
| 900 nodes, idle leader | 58, 60 | 14, 14 | One node in ten merges heartbeats. |
| What 667 reads/s add | 59, 55 | 28, 27 | Reads wait 8 µs per node for each other. |
| Other voters with those reads | 30 to 35 | 7 to 8 | The same. |
| Median latency of those reads | 2.8, 4.3 ms | 8.2, 8.6 ms | Its cost. |
| Idle relay; other idle node | 0.5; 0.5 | 1.0; 0.4 | The cost of merging. |
| 2,700 nodes, idle leader | | 36, 29 | |
| The same with 2,000 reads/s | 94% of the reads failed | 83, 77 | No read failed. |

A last run of 900 nodes, with the changes below and a cheaper transport, had 10% idle, 35% with the reads, and 0.7% on a relay.
2,700 nodes with three times the reads exceed half a core on this machine. Followers could merge the reads, at the price of a hop.
While the 2,700 nodes joined, 125 and 377 suspicions proved false.

Voters also get no shard, build or copy unless no other node is as fit. That was not measured by itself. Clients should not send to them either.

## Heartbeats

A relay answers only after the leader has, so a node that gets no answer in 600 ms calls the leader itself, before the 1.5 s of a suspicion. The ten
nodes send at one phase of the clock, so the relay waits only 20 ms. Stopped nodes were suspected after 1.5 to 1.6 s before, and 1.3 to 1.5 s after.

| Tried or considered | Outcome |
| --- | --- |
| The relays of the generation stream, with 16 nodes each | The same load on the leader, but 1.5% of a core on idle relays, and all of them on the first few machines. |
| A timeout of 300 ms for the relay | A slow leader would get ten times the calls. |
| A relay that answers at once and forwards later | Not built: it loses a heartbeat unnoticed when it fails. |
| A read window of 5 µs per node | Reads added 34% of a core. |
| Reads under a lease | Not built: a paused leader could answer with an old generation. |

## A slow or lost leader

In an overloaded run of 900 nodes, leadership changed 4 times in 15 s, and a new leader suspected 899 nodes. Each node asked all voters every 25 ms
as soon as a call was 150 ms late. It now asks two followers, which hold the call for up to 500 ms until they know a successor.

| Simulated, 64 nodes | Before | Held calls | And two followers |
| --- | --- | --- | --- |
| Calls per node and second without a leader | 173 to 183 | 15 | 9 |
| Searches in 10 s of a leader that answers after 400 ms | 5,966 | | 234 |

A leader that hears from under half of the nodes also suspects none before 10 s of silence.

The election timeout stays. With 900 processes and before the held calls, the slowest read took 0.71 s after a SIGKILL of the leader and 0.67 s after a
SIGSTOP. With them it took 0.81 s after a SIGSTOP, so a longer timeout would miss the target of 1 s.
