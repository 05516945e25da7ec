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
 * One interval between scrapes. Its quantiles are in seconds, or null without requests.
 * @typedef {object} Sample
 * @property {number} timeMs
 * @property {number} requestsPerSecond
 * @property {number} failuresPerSecond
 * @property {number | null} p50
 * @property {number | null} p99
 */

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
    } else if (/outcome="(refused|server_error)"/.test(labels)) {
      counters.failureCount += Number(value);
    }
  }
  return counters;
}

/**
 * @param {Counters} previous
 * @param {Counters} current
 * @returns {Sample | null} Null if a restart of the node has reset the counters.
 */
function computeSample(previous, current) {
  const buckets = [...current.buckets].map(([bound, count]) => ({
    bound,
    count: count - (previous.buckets.get(bound) ?? 0),
  }));
  if (buckets.some((bucket) => bucket.count < 0)) return null;
  const requestCount = buckets.at(-1)?.count ?? 0;
  const elapsedSeconds = (current.timeMs - previous.timeMs) / 1000;
  return {
    timeMs: current.timeMs,
    requestsPerSecond: requestCount / elapsedSeconds,
    failuresPerSecond: (current.failureCount - previous.failureCount) / elapsedSeconds,
    p50: interpolateRank(buckets, 0.5 * requestCount),
    p99: interpolateRank(buckets, 0.99 * requestCount),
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
  const latest = samples.at(-1);
  const maxSeconds = Math.max(0, ...samples.map((sample) => sample.p99 ?? 0));
  const paths = QUANTILES.map((quantile) => {
    const commands = samples.map((sample, index) => {
      const seconds = sample[quantile];
      if (seconds === null) return "";
      const x = 100 * (1 - (timeMs - sample.timeMs) / WINDOW_MS);
      const y = 100 - (90 * seconds) / maxSeconds;
      return samples[index - 1]?.[quantile] ? `L${x} ${y}` : `M${x} ${y}h0.01`;
    });
    return createElement("path", { class: quantile, d: commands.join("") });
  });
  const failureRate = latest?.failuresPerSecond ?? 0;
  return createGroup(title, `${(latest?.requestsPerSecond ?? 0).toFixed(1)} requests/s`, [
    createElement("div", { class: "caption" }, [
      ...QUANTILES.map((name) => createSpan(name, `${name} ${formatDuration(latest?.[name])}`)),
      createSpan(failureRate > 0 ? "warning" : "muted", `${failureRate.toFixed(1)} failures/s`),
    ]),
    createElement("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, paths),
    createElement("div", { class: "caption" }, [
      createSpan("muted", `last ${WINDOW_MS / 60_000} minutes`),
      createSpan("muted", `peak p99 ${formatDuration(maxSeconds)}`),
    ]),
  ]);
}

/**
 * @param {number | null | undefined} seconds
 * @returns {string}
 */
function formatDuration(seconds) {
  return seconds ? `${Number((seconds * 1000).toPrecision(2))} ms` : "–";
}
