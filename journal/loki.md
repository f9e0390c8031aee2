# Loki API

The aim was to run LogQL at the replicas with exactly LogQL's result. The tool for "exactly" is a differential test
(`TestTranslationEqualsReference`, `FuzzQuery`): filter plus remaining stages against all stages on every row.

## Comparing text

The filter language compares typed values: `=` finds `502` in `502.0` and in an array, an ID ignores case, and a
substring looks inside each string of a map. LogQL compares one text, which for a map body is its JSON.

| Option | Result |
| --- | --- |
| Use the native operators and document the difference | Silently different answers, also for negated filters. |
| Send a superset and check again at the coordinator | No superset exists for a regex on a map's JSON short of all rows, and sums could not use Count. |
| A `text"..."` operand in the filter language (chosen) | 45 lines. Strings and integers keep their tokens, so they still skip blocks. |

Numeric label filters remain a superset, because a value that does not convert keeps its entry and adds `__error__`.

## Mapping names back

Loki replaces every punctuation character with `_`, which cannot be inverted, and block filters were keyed by the exact key.

| Option | Result |
| --- | --- |
| Match keys by pattern at the replicas | Loses block skipping for every selector. |
| List the keys of the range first | A scan before each query. |
| Enumerate dots and underscores, and escape all other keys (the first version) | Up to 32 predicates per label and section. `app/tier` was `U__app_2f_tier`, and Loki's `app_tier` silently found nothing. |
| Key the block filters by the label name, and compare label names at the replicas (chosen) | One predicate per label and section. Keys with one label name share tokens and bounds, which can only skip fewer blocks. |

The wrong guess was that matching by pattern must lose block skipping: the index only has to be keyed by the coarser name.

## Windows

A LogQL window is `(t - range, t]` for any `t`, and Count's buckets were `[k × interval, (k + 1) × interval)`. Even for
Grafana's aligned steps, rows on whole seconds would fall in the wrong bucket. Count now takes an origin, and the interval
is the greatest common divisor of step and range.

## Counting by labels

Labels, series and `sum by` are counts divided by a projection of the row. The first version fetched each matching row;
40% of its CPU assembled columns that it then discarded, and 30% projected and encoded the same resource again.
`segment.Projector` reads only the selected columns and projects each shared record once. The native count's `by` uses it too.

Seconds by curl on 5 million rows, three nodes, a busy machine. The two binaries ran alternately on the same data, three
starts each and two requests per start; these are the ranges.

| Request | Fetch | Projector |
| --- | --- | --- |
| `labels` | 1.02 to 1.57 | 0.22 to 0.45 |
| `label/service_name/values` | 1.04 to 1.25 | 0.19 to 0.24 |
| `sum by (level, detected_level)` | 1.28 to 1.48 | 0.30 to 0.40 |
| `sum`, which needs no field | 0.11 to 0.14 | 0.11 to 0.14 |

Not built: answering `labels` from the parts' dictionaries alone, which would not grow with the number of rows.

## What is slow

`json` and `logfmt` run on one goroutine at about 7 µs per row, of which nearly half turns the row's JSON into a map of
labels. To keep lookups cheap, `| json | a="b"` also sends `body:"b" OR body:"\\"` to the replicas: the value is in the
line as it is, or with an escape.
