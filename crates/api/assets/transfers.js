/** @file Estimates when the transfers will end, from the progress between successive overviews. */

/** @typedef {import("./cluster.js").Overview} Overview */

const RATE_WINDOW_MS = 30_000;

/** @type {{timeMs: number, copiedBytes: number}[]} */
let samples = [];
/** @type {Map<number, number>} */
let stagedBytesById = new Map();

/**
 * @param {Overview} overview
 * @param {number} timeMs When it arrived, on a monotonic clock.
 * @returns {void}
 */
export function recordProgress({ transfers }, timeMs) {
  // Transfers that started or ended between two overviews are not counted.
  const copiedBytes = transfers.reduce(
    (sum, { transfer_id, staged_bytes }) =>
      sum + Math.max(0, staged_bytes - (stagedBytesById.get(transfer_id) ?? Infinity)),
    samples.at(-1)?.copiedBytes ?? 0,
  );
  stagedBytesById = new Map(transfers.map((entry) => [entry.transfer_id, entry.staged_bytes]));
  samples = samples.filter((sample) => sample.timeMs >= timeMs - RATE_WINDOW_MS);
  samples.push({ timeMs, copiedBytes });
}

/**
 * @param {Overview} overview
 * @returns {{waitingCount: number, remainingBytes: number, bytesPerSecond: number}}
 */
export function estimateRemainder({ shards, transfers }) {
  let [waitingCount, remainingBytes] = [0, 0];
  for (const shard of shards) {
    waitingCount += shard.waiting_copy_count;
    remainingBytes += shard.waiting_copy_count * shard.size_bytes;
  }
  for (const transfer of transfers.filter((entry) => entry.is_cancellable)) {
    waitingCount += Number(transfer.stage === "queued");
    remainingBytes += Math.max(0, transfer.total_bytes - transfer.staged_bytes);
  }
  const [first, last] = [samples[0], samples[samples.length - 1]];
  const bytesPerMs = (last.copiedBytes - first.copiedBytes) / (last.timeMs - first.timeMs);
  return { waitingCount, remainingBytes, bytesPerSecond: 1000 * bytesPerMs || 0 };
}
