# Journal

One entry per design decision. Its figures are those of its time; [docs/](../docs) describes the present.
`alternatives/` holds the designs that were built and not chosen.

## Catalog

- [The catalog as a version set](catalog.md)
- [Pins and reclaim](pins-and-reclaim.md)
- [Fourteen days in the catalog](catalog-pages.md)
- [Restarting a catalog voter](voter-restart.md)
- [The catalog leader of a large cluster](catalog-leader.md)

## Appends

- [The shard protocol](shard-protocol.md)
- [Rotation and shard counts](rotation.md)
- [The append path](append-path.md)
- [Copies of a batch in counts and retries](counts-and-keys.md)
- [OTLP decoding](otlp-decoding.md)
- [Transport between nodes](transport.md)

## Storage

- [Part format and journal index](part-format.md)
- [Packed columns](packed-columns.md)
- [Cold blocks](cold-blocks.md)
- [Building and verifying Segments](build-path.md)
- [Backup and restore](backup.md)

## Queries

- [Page execution](page-execution.md)
- [Read path](read-path.md)
- [Reading a busy shard](busy-shard.md)
- [Caching the results of sparse filters](result-cache.md)
- [Trace lookups in a fleet](lookups.md)
- [Regular expressions and text search](regex.md)
- [Row JSON](row-json.md)
- [Tail and snapshot tokens](tail.md)
- [Pages after the loss of a machine](machine-loss.md)

## Load and scale

- [Isolating intake from queries](intake-isolation.md)
- [Overload on machines that run many nodes](overload.md)
- [One group at its full rate](hot-group.md)
- [Reaching 900 nodes](scale.md)
- [Placement in a large cluster](part-placement.md)

## Interfaces

- [Export](export.md)
- [Loki API](loki.md)
- [Web UI](web-ui.md)
- [TLS, tokens and origins](security.md)

## Checks and measurements

- [The promise checker](checker.md)
- [Deterministic simulation](simulation.md)
- [Chaos runs](chaos.md)
- [Comparison with specifications and sources](specifications.md)
- [Baseline](baseline.md)
- [The final comparison](final-comparison.md)
