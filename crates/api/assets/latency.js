/** @file Request rates and latency quantiles from the differences of successive scrapes. */

import { createElement, createGroup, createSpan, updateChildren } from "./dom.js";

/**
 * The cumulative counters of one operation, summed over the protocols.
 * @typedef {object} Counters
 * @property {number} timeMs
 * @property {Map<number, number>} buckets Request counts by ascending upper bound, in seconds.
 * @property {number} failureCount
 */

/**
 * One interval between scrapes. Its quantiles are in seconds, or null without requests. A failed
 * request counts as infinitely slow.
 * @typedef {object} Sample
 * @property {number} startTimeMs
 * @property {number} timeMs
 * @property {number} requestsPerSecond
 * @property {number} failuresPerSecond
 * @property {number | null} p50
 * @property {number | null} p99
 */

/** Older data is marked as stale, and a longer interval between scrapes is a gap. */
export const STALE_TIMEOUT_MS = 5000;
const WINDOW_MS = 120_000;
const QUANTILES = /** @type {const} */ (["p50", "p99"]);

/** @type {{title: string, operation: string, counters?: Counters, samples: Sample[]}[]} */
const charts = [
  { title: "Searches", operation: "search", samples: [] },
  { title: "Other reads", operation: "read", samples: [] },
  { title: "Writes", operation: "write", samples: [] },
];

/**
 * @param {string} metricsText The response of `/metrics`.
 * @param {number} timeMs When the response arrived, on a monotonic clock.
 * @returns {void}
 */
export function updateLatency(metricsText, timeMs) {
  for (const chart of charts) {
    const counters = parseCounters(metricsText, chart.operation, timeMs);
    const sample = chart.counters && computeSample(chart.counters, counters);
    if (sample) chart.samples.push(sample);
    chart.samples = chart.samples.filter((entry) => entry.timeMs >= timeMs - WINDOW_MS);
    chart.counters = counters;
  }
  updateChildren(
    "latency",
    charts.map((chart) => createChart(chart.title, chart.samples, timeMs)),
  );
}

/**
 * @param {string} metricsText
 * @param {string} operation
 * @param {number} timeMs
 * @returns {Counters}
 */
function parseCounters(metricsText, operation, timeMs) {
  /** @type {Counters} */
  const counters = { timeMs, buckets: new Map(), failureCount: 0 };
  for (const [, labels, value] of metricsText.matchAll(/^liveshard_request\w+\{(.*)\} (\S+)$/gm)) {
    if (!labels.includes(`operation="${operation}"`)) continue;
    const boundText = labels.match(/\ble="(.*?)"/)?.[1];
    if (boundText) {
      const bound = boundText === "+Inf" ? Infinity : Number(boundText);
      counters.buckets.set(bound, (counters.buckets.get(bound) ?? 0) + Number(value));
    } else if (/outcome="(cancelled|refused|server_error)"/.test(labels)) {
      counters.failureCount += Number(value);
    }
  }
  return counters;
}

/**
 * @param {Counters} previous
 * @param {Counters} current
 * @returns {Sample | null} Null after a gap, or if a restart of the node has reset the counters.
 */
function computeSample(previous, current) {
  const buckets = [...current.buckets].map(([bound, count]) => ({
    bound,
    count: count - (previous.buckets.get(bound) ?? 0),
  }));
  if (buckets.some((bucket) => bucket.count < 0)) return null;
  const requestCount = buckets.at(-1)?.count ?? 0;
  const elapsedSeconds = (current.timeMs - previous.timeMs) / 1000;
  if (elapsedSeconds * 1000 > STALE_TIMEOUT_MS) return null;
  const failureCount = current.failureCount - previous.failureCount;
  const [p50, p99] = [0.5, 0.99].map((fraction) => {
    // The histogram has the failures too. Taking them for its fastest requests never understates.
    const rank = fraction * requestCount + failureCount;
    return rank > requestCount ? Infinity : interpolateRank(buckets, rank);
  });
  return {
    startTimeMs: previous.timeMs,
    timeMs: current.timeMs,
    requestsPerSecond: requestCount / elapsedSeconds,
    failuresPerSecond: failureCount / elapsedSeconds,
    p50,
    p99,
  };
}

/**
 * Interpolates linearly within a bucket, like Prometheus's `histogram_quantile`.
 * @param {{bound: number, count: number}[]} buckets
 * @param {number} rank
 * @returns {number | null}
 */
function interpolateRank(buckets, rank) {
  if (rank === 0) return null;
  const index = buckets.findIndex((bucket) => bucket.count >= rank);
  const [lower, upper] = [buckets[index - 1] ?? { bound: 0, count: 0 }, buckets[index]];
  if (upper.bound === Infinity) return lower.bound;
  const fraction = (rank - lower.count) / (upper.count - lower.count);
  return lower.bound + fraction * (upper.bound - lower.bound);
}

/**
 * @param {string} title
 * @param {Sample[]} samples
 * @param {number} timeMs The time at the right edge.
 * @returns {Element}
 */
function createChart(title, samples, timeMs) {
  const latest = samples.find((sample) => sample.timeMs === timeMs);
  const durations = samples.flatMap((sample) => QUANTILES.map((name) => sample[name] ?? 0));
  const maxSeconds = Math.max(0, ...durations.filter(Number.isFinite));
  const positions = samples.map((sample) => 100 * (1 - (timeMs - sample.timeMs) / WINDOW_MS));
  const paths = QUANTILES.map((quantile) => {
    const commands = samples.map((sample, index) => {
      const seconds = sample[quantile];
      if (seconds === null || seconds === Infinity) return "";
      const [x, previous] = [positions[index], samples[index - 1]];
      const y = 100 - (90 * seconds) / maxSeconds;
      const isConnected =
        previous?.timeMs === sample.startTimeMs && Number.isFinite(previous[quantile]);
      return isConnected ? `L${x} ${y}` : `M${x} ${y}h0.01`;
    });
    return createElement("path", { class: quantile, d: commands.join("") });
  });
  const bars = samples.map(({ failuresPerSecond, requestsPerSecond }, index) => {
    const height = 100 * Math.min(1, failuresPerSecond / requestsPerSecond);
    return failuresPerSecond > 0 ? `M${positions[index]} 100v${-height}` : "";
  });
  paths.unshift(createElement("path", { class: "failures", d: bars.join("") }));
  const failureRate = latest?.failuresPerSecond;
  return createGroup(title, `${latest?.requestsPerSecond.toFixed(1) ?? "–"} requests/s`, [
    createElement("div", { class: "caption" }, [
      ...QUANTILES.map((name) => createSpan(name, `${name} ${formatDuration(latest?.[name])}`)),
      createSpan(failureRate ? "warning" : "muted", `${failureRate?.toFixed(1) ?? "–"} failures/s`),
    ]),
    createElement("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, paths),
    createElement("div", { class: "caption" }, [
      createSpan("muted", `last ${WINDOW_MS / 60_000} minutes`),
      createSpan("muted", `peak p99 ${formatDuration(Math.max(0, ...durations))}`),
    ]),
  ]);
}

/**
 * @param {number | null | undefined} seconds
 * @returns {string}
 */
function formatDuration(seconds) {
  if (seconds === Infinity) return "failed";
  return seconds ? `${Number((seconds * 1000).toPrecision(2))} ms` : "–";
}
