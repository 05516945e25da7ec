/** @file Estimates when the transfers will end, from the progress between successive overviews. */

/** @typedef {import("./cluster.js").Overview} Overview */

const RATE_WINDOW_MS = 30_000;

/** @type {{timeMs: number, copiedBytes: number, remainingBytes: number}[]} */
let samples = [];

/**
 * Follows the remaining bytes, which also shows transfers that start and end between two overviews.
 * @param {Overview} overview
 * @param {number} timeMs When it arrived, on a monotonic clock.
 * @returns {void}
 */
export function recordProgress(overview, timeMs) {
  const [{ remainingBytes }, previous] = [measureRemainder(overview), samples.at(-1)];
  const copiedBytes = previous
    ? previous.copiedBytes + Math.max(0, previous.remainingBytes - remainingBytes)
    : 0;
  // The time before the first progress, such as a rebuild delay, does not lower the rate.
  const hasProgress = samples.some((sample) => sample.copiedBytes < copiedBytes);
  samples = samples.filter((sample) => hasProgress && sample.timeMs >= timeMs - RATE_WINDOW_MS);
  samples.push({ timeMs, copiedBytes, remainingBytes });
}

/**
 * @param {Overview} overview
 * @returns {{waitingCount: number, remainingBytes: number, bytesPerSecond: number}}
 */
export function estimateRemainder(overview) {
  const [first, last] = [samples[0], samples[samples.length - 1]];
  const bytesPerMs = (last.copiedBytes - first.copiedBytes) / (last.timeMs - first.timeMs);
  return { ...measureRemainder(overview), bytesPerSecond: 1000 * bytesPerMs || 0 };
}

/**
 * @param {Overview} overview
 * @returns {{waitingCount: number, remainingBytes: number}}
 */
function measureRemainder({ shards, transfers }) {
  let [waitingCount, remainingBytes] = [0, 0];
  for (const shard of shards) {
    waitingCount += shard.waiting_copy_count;
    remainingBytes += shard.waiting_copy_count * shard.size_bytes;
  }
  for (const transfer of transfers.filter((entry) => entry.is_cancellable)) {
    waitingCount += Number(transfer.stage === "queued");
    remainingBytes += Math.max(0, transfer.total_bytes - transfer.staged_bytes);
  }
  return { waitingCount, remainingBytes };
}
