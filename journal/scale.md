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

## Open

- After a machine was lost, pages waited up to 4.4 s. The likely cause, not confirmed, is that the second follower has no index of the journal.
- A lookup visits every node that has a part in its range. Lookups are why a coordinator has hundreds of connections, and why they
  will not stay cheap over days. A filter per node and hour would cut the CPU time, and an index partitioned by ID the connections.
- The leader takes 3,000 heartbeats a second directly. Relays could merge them.
