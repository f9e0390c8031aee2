# Journal

One entry per design decision. Its figures are those of its time; [docs/](../docs) describes the present.
`alternatives/` holds the designs that were built and not chosen.

- [The append path](append-path.md)
- [Backup and restore](backup.md)
- [Baseline](baseline.md)
- [Building and verifying Segments](build-path.md)
- [Reading a busy shard](busy-shard.md)
- [The catalog leader of a large cluster](catalog-leader.md)
- [Fourteen days in the catalog](catalog-pages.md)
- [Chaos runs](chaos.md)
- [The promise checker](checker.md)
- [Copies of a batch in counts and retries](counts-and-keys.md)
- [Export](export.md)
- [The final comparison](final-comparison.md)
- [One group at its full rate](hot-group.md)
- [Isolating intake from queries](intake-isolation.md)
- [Loki API](loki.md)
- [Trace lookups in a fleet](lookups.md)
- [Pages after the loss of a machine](machine-loss.md)
- [OTLP decoding](otlp-decoding.md)
- [Overload on machines that run many nodes](overload.md)
- [Packed columns](packed-columns.md)
- [Page execution](page-execution.md)
- [Part format and journal index](part-format.md)
- [Pins and reclaim](pins-and-reclaim.md)
- [Read path](read-path.md)
- [Regular expressions and text search](regex.md)
- [Caching the results of sparse filters](result-cache.md)
- [Rotation and shard counts](rotation.md)
- [Row JSON](row-json.md)
- [Reaching 900 nodes](scale.md)
- [TLS, tokens and origins](security.md)
- [The shard protocol](shard-protocol.md)
- [Deterministic simulation](simulation.md)
- [Comparison with specifications and sources](specifications.md)
- [Tail and snapshot tokens](tail.md)
- [Transport between nodes](transport.md)
- [Restarting a catalog voter](voter-restart.md)
- [Web UI](web-ui.md)
