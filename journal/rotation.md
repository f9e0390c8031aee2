# Rotation and shard counts

## No pre-opened window

The first plan was to open a window ahead of use, so that no writer reaches a replica that does not know the shard yet.
Instead every append carries its shard's descriptor, and a replica accepts it unless its own generation says that the
shard is closed. One edit then rotates a group, and a first page needs half as many frontiers. The promises hold as before:
a shard exists in the catalog before any writer knows it, `Apply` refuses to seal the last window, and fences start 400 ms
after the next window is committed. What is lost is one more window for a writer that is cut off from every relay.

A failed shard is not replaced inside its window. The whole group rotates early, by one rule: whenever a fresh placement
has a lower penalty than the current one. That covers suspicion, restarts, failing disks, drains and SIGTERM.

## Idle groups

An idle three-node cluster used 18% of a core. Every group rotated every 20 s, which took four edits and six files with
their syncs, and Raft sent 20 heartbeats a second. The leader now samples each group's frontiers once a second, and a
window without rows rotates only every eighth interval. Raft sends 10 heartbeats a second.

Never rotating an idle window was tried first. The simulation's progress check, which expects every open window to be
published, failed. The check was kept: idle shards should also follow new nodes and changes of load.

The same samples give each group's rate. Before, a burst got more shards only after its window was sealed, 20 s later.
The response to a burst has not been timed. The rate now comes from the rows offered to writers; [overload.md](overload.md) says why.
