# Web UI

## Problem

`go install` must deliver the whole UI, it must work offline, and it must keep the API's promises: exact values, one
snapshot, and no answer that looks complete when it is not.

## No framework

A framework needs either a build step, which `go install` does not run, or a committed bundle of fetched code. Neither
was built. Plain ES modules come to about 110 kB. Their cost is a virtual list and a chart frame of our own, about 100
lines each. All DOM is built by one function that makes text nodes, and the policy `trusted-types 'none'` makes the
browser refuse any other way.

## Rows stay JSON text

`JSON.parse` rounds integers beyond 2^53, prints `2.0` as `2`, drops repeated keys and moves numeric keys to the front.
A filter built from a rounded ID finds the wrong row. One page of 10,000 rows (9.8 MB) in Chromium, three runs, on a
machine with other load:

| Option | Time, ms | Exact |
| --- | --- | --- |
| `JSON.parse` | 35, 50, 45 | No |
| `JSON.parse` with a reviver that keeps each number's source text | 339, 415, 353 | Numbers only |
| Split the page into rows, and parse only the visible ones (chosen) | 247, 232, 291 | Yes |
| Then splitting every row into fields, as only the metric plot and the trace do | 612, 516, 513 more | Yes |

A scroll loads pages of 200 rows, so the split is not on a path that anyone waits for.

## Bounded scroll

The list has elements only for the visible rows, and the pager drops its earliest rows beyond 32 million characters.
After 50,000, 150,000 and 300,000 rows the page had 645 elements each time, and 42, 44 and 43 MB of JavaScript heap and
strings. Evicted pages could be read again from their cursors, but a page that is cut by the time budget can have
another length the second time. That was not built; the footer offers the first row of the same snapshot instead.

## The URL is the snapshot

The first page's snapshot token is written into the current history entry. Reload, the back button and a shared link
are then one mechanism. Filters and zooms keep the token, so a click on a count of 212 gives 212 rows.

## Wrong guesses

- A plot that joins all points drew a straight line across an interval without data. A line now breaks where points are
  over three times their median distance apart.
- Tick labels were dropped beyond 95% of the axis, but were still cut off in a narrow pane. They now wrap out of view.
- The details of a row with 20,000 attributes took 12.7 s to lay out, and those of a body with 330,000 lines 3.9 s. The
  pane now bounds both.
- The coverage view cannot use the catalog's list of sources: that is the current generation, not the one that served
  the answer. It uses each page's `coverage`, so it shows only the range that has been paged.
