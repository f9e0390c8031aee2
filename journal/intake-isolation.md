# Isolating intake from queries

## Problem

Appends share no lock, queue or connection with queries, and scans run in a pool of one slot per core with a spare Go
processor. On one-core nodes that still left append p99 at 58 ms beside a scan flood, and even at 33 ms beside builds.

An append needs about eight thread wake-ups on three nodes. The kernel lets a running thread finish its time slice
first, so each wake-up can wait for milliseconds. That is the explanation that fits the results below; no scheduler trace
was taken.

## Options

Three nodes, each pinned to one core of an 8-core VM with a 1 GiB limit; 10,000 rows/s, 1 million rows of history, and
from 15 s on 5,000 slow readers and 50 scans/s. One 45 s run each, of one binary.

| Scans and builds run | Quiet p99, ms | Flooded p50 | Flooded p99 |
| --- | --- | --- | --- |
| In the bounded pool | 33.1 | 11.1 | 57.6 |
| The same, on threads with `SCHED_IDLE` | 26.4 | 11.2 | 46.0 |
| **The same, with `sched_yield` every 200 µs** | 11.5 | 3.9 | 26.4 |

`alternatives/idle-threads.patch` has the second. It was expected to win. A likely reason that it did not is that an idle
thread still holds a Go processor and runtime locks, so everything that needs them waits at its priority. It also needs
a privilege to return to the normal policy. A low-priority child process avoids both, and was **not built**: it would
need its own copy of the journal index, the block cache and the file references.

## Slow readers

With the yield, 60 s runs still gave a flooded p99 of 53 ms. The guess was that 5,000 full socket buffers exhaust the
kernel's TCP memory. That was wrong: `TcpExtTCPMemoryPressures` stayed 0. The fix for it helped anyway. With
`TCP_NOTSENT_LOWAT` at 128 KiB, the flooded p99 fell to 18.4 ms against a quiet 11.9 ms (one run each), presumably because
no write copies a whole page into new kernel memory in one call.

Unsent pages then stay in the process, so they get a tenth of the memory limit. Beyond it the oldest responses are
aborted. Making new pages wait would let slow readers stall fast ones, and a cursor can be sent again.

A two-core run on the same VM gave 113 ms, but left the generator two cores, and its own send lag was 39 ms at p99.
`docs/performance.md` has the figures from a larger machine.

## Order in the pool

The starting design ranks builds above all queries. With a build delay of 10 ms and a new-query delay of 20 ms, a query
beside a build waited 10 ms or more for each 1 ms slice (see `read-path.md`). Builds now rank after short queries and
before long scans. No promise depends on the order, as long as builds keep up: they get every second slice of an
overloaded pool, and new queries are still the only work that is refused.
