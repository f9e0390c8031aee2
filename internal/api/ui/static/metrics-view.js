// A plot of one metric among the search's rows. The browser reads the points and aggregates them per bucket.

import { fetchCount } from "./api.js";
import { Buckets, createChart, createLegendItem, getScale } from "./chart.js";
import { createElement, createSelect, setChildren } from "./dom.js";
import { formatCount, formatInteger } from "./format.js";
import { decodeText } from "./json.js";
import { Pager } from "./pager.js";
import { addPredicate } from "./query-text.js";
import { Row, quoteText } from "./row.js";
import { navigate, zoomTo } from "./state.js";
import { createStatus } from "./status.js";
import { formatDuration, parseRange } from "./time.js";

const MAX_POINT_COUNT = 50_000;
const PAGE_LIMIT = 5000;
const MAX_BUCKET_COUNT = 120;
const MAX_SERIES_COUNT = 8;
const MAX_OPTION_COUNT = 1000;
const NO_SPLIT = "(none)";
const AGGREGATES = { mean: (cell) => cell.sum / cell.count, max: (cell) => cell.max, min: (cell) => cell.min, sum: (cell) => cell.sum };

/** A histogram or a summary has no value, and counts as the mean of its observations. */
function getPointValue(row) {
  return row.getJSON("value") ? Number(row.getJSON("value")) : Number(row.getJSON("sum")) / Number(row.getJSON("count"));
}

/** Accumulates points by series and bucket. */
class Aggregation {
  series = new Map();
  labelNames = new Set();
  skippedCount = 0;

  constructor(buckets, splitName) {
    Object.assign(this, { buckets, splitName });
  }

  addRow(row) {
    for (const field of row.fields) if (field.section && this.labelNames.size < MAX_OPTION_COUNT) this.labelNames.add(field.name);
    this.unit ??= row.getText("unit");
    const value = getPointValue(row);
    if (!Number.isFinite(value)) return void this.skippedCount++;
    const label = this.splitName === NO_SPLIT ? "all points" : (decodeText(row.fields.find((field) => field.name === this.splitName)?.json) ?? "(absent)");
    if (!this.series.has(label)) this.series.set(label, { label, pointCount: 0, cells: [] });
    const series = this.series.get(label);
    const cell = (series.cells[this.buckets.getIndex(row.time)] ??= { sum: 0, count: 0, min: value, max: value });
    Object.assign(cell, { sum: cell.sum + value, count: cell.count + 1, min: Math.min(cell.min, value), max: Math.max(cell.max, value) });
    series.pointCount++;
  }
}

/** Draws a series. The line breaks where points are over three times their median distance apart, so an outage shows. */
function createPaths({ values, colorClass }, scale) {
  const indexes = Object.keys(values).map(Number);
  const distances = indexes.slice(1).map((index, position) => index - indexes[position]);
  const maxDistance = 3 * distances.toSorted((a, b) => a - b)[Math.floor((distances.length - 1) / 2)];
  const points = indexes.map((index) => `${index + 0.5} ${(values[index] - scale[0]) / (scale.at(-1) - scale[0])}`);
  return [
    createElement(`path.line.${colorClass}`, { d: points.map((point, position) => (distances[position - 1] <= maxDistance ? "L" : "M") + point).join("") }),
    createElement(`path.points.${colorClass}`, { d: points.map((point) => `M${point}h0`).join("") }),
  ];
}

function createPlot({ buckets, series }, aggregate, gaps) {
  // values is sparse: a bucket without points has no element, and the array methods skip it.
  const lines = [...series.values()].sort((a, b) => b.pointCount - a.pointCount).slice(0, MAX_SERIES_COUNT)
    .map(({ label, cells }, index) => ({ label, colorClass: `series-${index}`, values: cells.map(aggregate) }));
  const values = lines.flatMap((line) => line.values);
  const scale = getScale(Math.min(0, ...values), Math.max(0, ...values), { stepCount: 5 });
  const paths = lines.flatMap((line) => createPaths(line, scale));
  const describeBucket = (index) => lines.filter((line) => index in line.values)
    .map((line) => createLegendItem(line.colorClass, line.label, String(Number(line.values[index].toPrecision(6)))));
  return createElement("div.metric-plot", {},
    createChart({ id: "metric-plot", label: "Metric plot", buckets, scale, series: paths, gaps, describeBucket, onZoom: zoomTo }),
    createElement("div.legend", {}, lines.map((line) => createLegendItem(line.colorClass, line.label)),
      series.size > lines.length && createElement("span.muted", {}, `${formatInteger(series.size - lines.length)} series with fewer points are not shown.`)));
}

export async function showMetricsView(container, { request }, state, signal) {
  const query = addPredicate(request.query, "signal=metric");
  const count = await fetchCount({ ...request, query, by: "name" }, signal);
  const names = count.buckets.filter((bucket) => bucket.value !== "null").map((bucket) => decodeText(bucket.value));
  if (names.length === 0) return setChildren(container, createElement("div.toolbar", {}, createStatus(count, "No metric matches the query.")));

  const { metric = names[0], split = "service.name" } = state;
  const aggregateName = Object.hasOwn(AGGREGATES, state.aggregate) ? state.aggregate : "mean";
  const aggregation = new Aggregation(new Buckets(request, MAX_BUCKET_COUNT), split);
  const pager = new Pager({ ...request, query: addPredicate(query, `name=${quoteText(metric)}`), order: "desc" }, signal);
  pager.addEventListener("page", ({ detail }) => detail.rows.forEach((json) => aggregation.addRow(new Row(json))));
  await pager.loadRows(MAX_POINT_COUNT, PAGE_LIMIT);
  signal.throwIfAborted();

  // The range that was not read is marked like a gap, since its last bucket has only some of its points.
  const unread = pager.hasEnded ? [] : [{ start: request.start, end: pager.coveredRange?.start ?? request.end }];
  setChildren(container,
    createElement("div.toolbar", {},
      createSelect("metric", "Metric", names.slice(0, MAX_OPTION_COUNT).sort(), metric, (value) => navigate({ metric: value })),
      createSelect("split", "Split by", [NO_SPLIT, ...[...aggregation.labelNames].sort()], split, (value) => navigate({ split: value })),
      createSelect("aggregate", "Aggregate", Object.keys(AGGREGATES), aggregateName, (value) => navigate({ aggregate: value }))),
    createElement("div.toolbar", {}, createStatus({ error: pager.error, gaps: pager.gaps, pendingLabel: !pager.hasEnded && "Newest points only" },
      formatCount(pager.rowCount, "point"), `${aggregateName} per ${formatDuration(aggregation.buckets.step)}`, aggregation.unit && `unit: ${aggregation.unit}`,
      aggregation.skippedCount > 0 && `${formatInteger(aggregation.skippedCount)} without a finite value`)),
    createPlot(aggregation, AGGREGATES[aggregateName], [...pager.gaps.map(parseRange), ...unread]));
}
