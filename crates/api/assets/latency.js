/** @file Charts of `/cluster/history`, with marks for the warnings among the events. */

import { createElement, createGroup, createSpan, updateChildren } from "./dom.js";

/**
 * One interval. A failed request counts as infinitely slow, which makes a quantile null.
 * @typedef {object} Point
 * @property {number} time The end of the interval, in seconds since the Unix epoch.
 * @property {number} request_count
 * @property {number} failure_count
 * @property {number | null} p50_seconds
 * @property {number | null} p99_seconds
 */

/** @typedef {{interval_seconds: number, operations: Record<string, Point[]>}} History */
/** @typedef {{start: number, end: number, interval: number}} TimeAxis In seconds. */
/** @typedef {import("./cluster.js").ClusterEvent} ClusterEvent */

const MIN_WINDOW_SECONDS = 300;
const QUANTILES = /** @type {const} */ (["p50", "p99"]);
const TITLES = { search: "Searches", read: "Other reads", write: "Writes" };

/**
 * @param {History} history
 * @param {ClusterEvent[]} events
 * @returns {void}
 */
export function renderHistory({ interval_seconds: interval, operations }, events) {
  const end = operations.search.at(-1)?.time ?? Date.now() / 1000;
  const start = Math.min(end - MIN_WINDOW_SECONDS, (operations.search[0]?.time ?? end) - interval);
  const axis = { start, end, interval };
  const faults = events.filter((event) => event.level === "warning" && getTime(event) >= start);
  updateChildren("impact", [describeImpact(Object.values(operations).flat(), interval)]);
  updateChildren(
    "latency",
    Object.entries(TITLES).map(([name, title]) =>
      createChart(title, operations[name], axis, faults),
    ),
  );
}

/**
 * @param {Point[]} points
 * @param {number} interval
 * @returns {Element}
 */
function describeImpact(points, interval) {
  if (points.length === 0) return createSpan("muted", "The first interval has not ended.");
  const getStart = (/** @type {Point[]} */ subset) =>
    formatTime(Math.min(...subset.map((point) => point.time)) - interval);
  const requestCount = points.reduce((sum, point) => sum + point.request_count, 0);
  const total = `${requestCount.toLocaleString()} requests since ${getStart(points)}`;
  const failed = points.filter((point) => point.failure_count > 0);
  if (failed.length === 0) return createSpan("", `None of ${total} failed.`);
  const failureCount = failed.reduce((sum, point) => sum + point.failure_count, 0);
  const end = formatTime(Math.max(...failed.map((point) => point.time)));
  return createSpan(
    "warning",
    `${failureCount.toLocaleString()} of ${total} failed, between ${getStart(failed)} and ${end}.`,
  );
}

/**
 * @param {string} title
 * @param {Point[]} points
 * @param {TimeAxis} axis
 * @param {ClusterEvent[]} faults
 * @returns {Element}
 */
function createChart(title, points, axis, faults) {
  const peakSeconds = Math.max(0, ...points.map((point) => getQuantile(point, "p99")));
  const durations = points.flatMap((point) => QUANTILES.map((name) => getQuantile(point, name)));
  const maxSeconds = roundUp(Math.max(0.001, ...durations.filter(Number.isFinite)));
  const getX = (/** @type {number} */ time) =>
    Math.min(100, (100 * (time - axis.start)) / (axis.end - axis.start)).toFixed(2);
  const lines = QUANTILES.map((name) => {
    const commands = points.map((point, index) => {
      const [seconds, previous] = [point[`${name}_seconds`], points[index - 1]];
      if (seconds === null) return "";
      const position = `${getX(point.time)} ${(100 - (100 * seconds) / maxSeconds).toFixed(2)}`;
      const isConnected =
        previous?.time === point.time - axis.interval && previous[`${name}_seconds`] !== null;
      return isConnected ? `L${position}` : `M${position}h0.01`;
    });
    return createElement("path", { class: name, d: commands.join("") });
  });
  const bars = points.map(({ time, failure_count, request_count }) => {
    // A few failures among many requests must stay visible.
    const height = Math.max(4, 100 * Math.min(1, failure_count / request_count));
    return failure_count > 0 ? `M${getX(time)} 100v${-height}` : "";
  });
  const marks = faults.map((event) =>
    createElement("path", { class: "fault", d: `M${getX(getTime(event))} 0v100` }, [
      createElement("title", {}, [`${formatTime(getTime(event))} ${event.message}`]),
    ]),
  );
  const latest = points.at(-1);
  const formatRate = (/** @type {number | undefined} */ count) =>
    count === undefined ? "–" : (count / axis.interval).toFixed(1);
  return createGroup(title, `${formatRate(latest?.request_count)} requests/s`, [
    createElement("div", { class: "caption" }, [
      ...QUANTILES.map((name) =>
        createSpan(name, `${name} ${formatDuration(latest && getQuantile(latest, name))}`),
      ),
      createSpan("muted", `peak p99 ${formatDuration(peakSeconds)}`),
      createSpan(
        latest?.failure_count ? "warning" : "muted",
        `${formatRate(latest?.failure_count)} failures/s`,
      ),
    ]),
    createElement("div", { class: "chart" }, [
      createAxis("y-axis", [formatDuration(maxSeconds), formatDuration(maxSeconds / 2), "0"]),
      createElement("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, [
        createElement("path", { class: "grid", d: "M0 0h100M0 50h100M0 100h100" }),
        ...marks,
        createElement("path", { class: "failures", d: bars.join("") }),
        ...lines,
      ]),
      createAxis("x-axis", [axis.start, (axis.start + axis.end) / 2, axis.end].map(formatTime)),
    ]),
  ]);
}

/**
 * @param {string} className
 * @param {string[]} labels
 * @returns {Element}
 */
function createAxis(className, labels) {
  const spans = labels.map((label) => createSpan("muted", label));
  return createElement("div", { class: className }, spans);
}

/**
 * @param {Point} point
 * @param {"p50" | "p99"} name
 * @returns {number} Seconds, or 0 without requests.
 */
function getQuantile(point, name) {
  return point[`${name}_seconds`] ?? (point.failure_count > 0 ? Infinity : 0);
}

/**
 * @param {number} value
 * @returns {number} The next number with one significant digit.
 */
function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return Math.ceil(value / unit) * unit;
}

/**
 * @param {ClusterEvent} event
 * @returns {number} Seconds since the Unix epoch.
 */
function getTime(event) {
  return Date.parse(event.time) / 1000;
}

/**
 * @param {number} time Seconds since the Unix epoch.
 * @returns {string}
 */
function formatTime(time) {
  return new Date(1000 * time).toLocaleTimeString();
}

/**
 * @param {number | undefined} seconds
 * @returns {string}
 */
function formatDuration(seconds) {
  if (seconds === Infinity) return "failed";
  return seconds ? `${Number((seconds * 1000).toPrecision(2))} ms` : "–";
}
