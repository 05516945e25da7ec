/** @file Views of `/cluster/overview` and `/cluster/events`. */

import {
  createElement,
  createGroup,
  createSpan,
  createTable,
  getElement,
  updateChildren,
} from "./dom.js";
import { estimateRemainder } from "./transfers.js";

/**
 * @typedef {object} Overview
 * @property {number} map_version
 * @property {number | null} metadata_leader_id
 * @property {number | null} throttle_bytes_per_second
 * @property {Peer[]} nodes
 * @property {Shard[]} shards
 * @property {Transfer[]} transfers
 * @property {{collection_name: string, shard_id: number, reason: string}[]} placement_problems
 * @property {number[]} outdated_peer_ids
 * @property {Warning[]} warnings
 * @property {Split[]} splits
 */

/**
 * @typedef {object} Split
 * @property {string} collection_name
 * @property {number} shard_number
 * @property {string} state
 * @property {string | null} waits_for
 */

/**
 * @typedef {object} Warning
 * @property {string} label
 * @property {string} message
 * @property {string | null} [advice]
 * @property {{command: string, risk: string} | null} [remedy]
 */

/**
 * @typedef {object} Peer
 * @property {number} peer_id
 * @property {string} peer_address
 * @property {string} rack
 * @property {boolean} is_reachable
 * @property {number | null} relay_peer_id
 * @property {boolean} is_disk_hung
 * @property {boolean} is_memory_full
 * @property {boolean} is_metadata_voter
 * @property {boolean} is_draining
 * @property {boolean} is_fill_pending
 * @property {number | null} max_downtime_seconds
 * @property {number | null} rebuild_delay_seconds
 * @property {number} replica_count
 * @property {number | null} free_bytes
 */

/**
 * @typedef {object} Shard
 * @property {string} collection_name
 * @property {number} shard_id
 * @property {"healthy" | "degraded" | "unavailable"} health
 * @property {number[]} peer_ids
 * @property {number} size_bytes
 * @property {number} waiting_copy_count
 */

/**
 * @typedef {object} Transfer
 * @property {number} transfer_id
 * @property {string} collection_name
 * @property {number} shard_id
 * @property {number | null} removed_peer_id
 * @property {number | null} added_peer_id
 * @property {string} cause
 * @property {string} stage
 * @property {boolean} is_cancellable
 * @property {number} staged_bytes
 * @property {number} total_bytes
 */

/** @typedef {{time: string, map_version: number, level: string, message: string}} ClusterEvent */

/** The tiles of a larger collection list their peers only in a tooltip. */
const MAX_DETAILED_SHARD_COUNT = 48;
const MAX_TRANSFER_ROW_COUNT = 500;

/**
 * @param {Overview} overview
 * @param {number | null} selectedPeerId
 * @returns {void}
 */
export function renderOverview(overview, selectedPeerId) {
  const peer = overview.nodes.find((node) => node.peer_id === selectedPeerId);
  const shards = overview.shards.filter((shard) => !peer || shard.peer_ids.includes(peer.peer_id));
  const transfers = overview.transfers.filter(
    (transfer) =>
      !peer || [transfer.removed_peer_id, transfer.added_peer_id].includes(peer.peer_id),
  );
  renderSummary(overview);
  renderRacks(overview.nodes, selectedPeerId);
  renderShards(shards, new Set(overview.transfers.map(formatShard)));
  renderTransfers(transfers);
  updateChildren("problems", listWarnings(overview).map(createWarning));
  getElement("progress").textContent = describeProgress(overview);
  const throttle = overview.throttle_bytes_per_second;
  getElement("throttle").textContent = throttle
    ? `limited to ${formatBytes(throttle)}/s per node`
    : "";
  updateChildren("selection", peer ? [createSpan("", describePeer(peer))] : []);
}

/**
 * @param {Overview} overview
 * @returns {Warning[]}
 */
function listWarnings({ warnings, outdated_peer_ids, placement_problems }) {
  const upgrade = {
    label: "Version",
    message: `peers to upgrade: ${outdated_peer_ids.join(", ")}`,
  };
  return [
    ...warnings,
    ...(outdated_peer_ids.length > 0 ? [upgrade] : []),
    ...placement_problems.map((problem) => ({
      label: formatShard(problem),
      message: problem.reason,
    })),
  ];
}

/**
 * @param {Warning} warning
 * @returns {Element}
 */
function createWarning({ label, message, advice, remedy }) {
  const lines = [[createSpan("warning", `${label}: ${message}`)], ...(advice ? [[advice]] : [])];
  if (remedy) {
    const isRemote = /^liveshard (?!serve)/.test(remedy.command);
    const command = isRemote ? `${remedy.command} --url ${location.origin}` : remedy.command;
    lines.push(
      [createElement("code", {}, [command]), createElement("button", {}, ["Copy"])],
      [`Risk: ${remedy.risk}`],
    );
  }
  return createElement(
    "li",
    {},
    lines.map((content) => createElement("div", {}, content)),
  );
}

/**
 * @param {Overview} overview
 * @returns {string}
 */
function describeProgress(overview) {
  const waitingPeers = overview.nodes.filter(
    (peer) => peer.rebuild_delay_seconds && peer.replica_count > 0,
  );
  const sentences = groupByName(waitingPeers, (peer) =>
    hasRebuildTarget(overview, peer) ? formatTimeSpan(peer.rebuild_delay_seconds ?? 0) : "",
  ).map(([delay, peers]) => {
    const subject = `peers [${peers.map((peer) => peer.peer_id).join(", ")}]`;
    return delay
      ? `The rebuild delay of ${subject} ends in ${delay}.`
      : `No node can take the replicas of ${subject}, because all others have those shards. Start them, or add a node.`;
  });
  for (const { collection_name, shard_number, state, waits_for } of overview.splits) {
    const wait = waits_for ? `, and waits for ${waits_for}` : "";
    sentences.push(
      `The split of ${collection_name} into ${shard_number} shards is ${state}${wait}.`,
    );
  }
  const { waitingCount, remainingBytes, bytesPerSecond } = estimateRemainder(overview);
  if (waitingCount > 0) sentences.push(`${formatCount(waitingCount, "transfer")} waiting.`);
  if (remainingBytes > 0) {
    const estimate = bytesPerSecond
      ? `about ${formatTimeSpan(remainingBytes / bytesPerSecond)} at ${formatBytes(bytesPerSecond)}/s`
      : "no progress seen yet";
    sentences.push(`${formatBytes(remainingBytes)} left to copy: ${estimate}.`);
  }
  return sentences.join(" ");
}

/**
 * @param {Overview} overview
 * @param {Peer} peer
 * @returns {boolean} Whether a running node lacks one of the shards of `peer`.
 */
function hasRebuildTarget({ nodes, shards }, peer) {
  const targets = nodes.filter((node) => node.is_reachable && !node.is_draining);
  return shards.some(
    ({ peer_ids }) =>
      peer_ids.includes(peer.peer_id) && targets.some((node) => !peer_ids.includes(node.peer_id)),
  );
}

/**
 * @param {ClusterEvent[]} events
 * @returns {void}
 */
export function renderEvents(events) {
  const rows = events.map((event) => [
    createElement("time", { title: event.time }, [new Date(event.time).toLocaleTimeString()]),
    `${event.map_version}`,
    createSpan(`wrapped ${event.level}`, event.message),
  ]);
  updateChildren("events", [
    createTable(["Time", "Map", "Event"], rows, "No events since this node started."),
  ]);
}

/**
 * @param {Overview} overview
 * @returns {void}
 */
function renderSummary({ nodes, shards, transfers, map_version, metadata_leader_id }) {
  const reachableCount = nodes.filter((node) => node.is_reachable).length;
  const healthyCount = shards.filter((shard) => shard.health === "healthy").length;
  const worstHealth = ["unavailable", "degraded"].find((health) =>
    shards.some((shard) => shard.health === health),
  );
  const hasLeader = metadata_leader_id !== null;
  const items = [
    [
      "Reachable nodes",
      `${reachableCount} of ${nodes.length}`,
      reachableCount < nodes.length ? "degraded" : "healthy",
    ],
    ["Healthy shards", `${healthyCount} of ${shards.length}`, worstHealth ?? "healthy"],
    ["Transfers", `${transfers.length}`, ""],
    ["Map version", `${map_version}`, ""],
    [
      "Metadata leader",
      hasLeader ? `peer ${metadata_leader_id}` : "none",
      hasLeader ? "" : "unavailable",
    ],
  ];
  const elements = items.map(([label, value, state]) =>
    createElement("div", {}, [
      createElement("dt", { class: "muted" }, [label]),
      createElement("dd", { class: state }, [value]),
    ]),
  );
  updateChildren("summary", elements);
}

/**
 * @param {Peer[]} nodes
 * @param {number | null} selectedPeerId
 * @returns {void}
 */
function renderRacks(nodes, selectedPeerId) {
  const groups = groupByName(nodes, (node) => node.rack).map(([rack, peers]) => {
    const tiles = peers.map((peer) => {
      const states = listPeerStates(peer);
      const attributes = {
        id: `peer-${peer.peer_id}`,
        value: `${peer.peer_id}`,
        class: `tile ${states.join(" ") || "up"}`,
        title: describePeer(peer),
        "aria-pressed": `${peer.peer_id === selectedPeerId}`,
      };
      const detail = states.join(", ") || formatCount(peer.replica_count, "replica");
      return createElement("button", attributes, [
        `peer ${peer.peer_id}`,
        createElement("small", {}, [detail]),
      ]);
    });
    const reachableCount = peers.filter((peer) => peer.is_reachable).length;
    return createGroup(rack, `${reachableCount} of ${peers.length} reachable`, [
      createElement("div", { class: "tiles" }, tiles),
    ]);
  });
  updateChildren("racks", groups);
}

/**
 * @param {Shard[]} allShards
 * @param {Set<string>} transferringShards Results of `formatShard`.
 * @returns {void}
 */
function renderShards(allShards, transferringShards) {
  const groups = groupByName(allShards, (shard) => shard.collection_name).map(([name, shards]) => {
    const isCompact = shards.length > MAX_DETAILED_SHARD_COUNT;
    const tiles = shards.map((shard) => {
      const isTransferring =
        shard.health === "healthy" && transferringShards.has(formatShard(shard));
      const state = isTransferring ? "transferring" : shard.health;
      const peers = shard.peer_ids.join(", ");
      const title = `${formatShard(shard)}: ${state}, ${formatBytes(shard.size_bytes)}, on peers ${peers}`;
      const content = isCompact
        ? [`${shard.shard_id}`]
        : [`shard ${shard.shard_id}`, createElement("small", {}, [`on ${peers}`])];
      return createElement("div", { class: `tile ${state}`, title }, content);
    });
    const sizeBytes = shards.reduce((sum, shard) => sum + shard.size_bytes, 0);
    const prefix = shards.some((shard) => shard.health === "unavailable") ? "at least " : "";
    const size = prefix + formatBytes(sizeBytes);
    return createGroup(name, `${formatCount(shards.length, "shard")}, ${size}`, [
      createElement("div", { class: isCompact ? "tiles compact" : "tiles" }, tiles),
    ]);
  });
  updateChildren("shards", groups.length > 0 ? groups : [createSpan("muted", "No shards.")]);
}

/**
 * @param {Transfer[]} transfers Started transfers precede queued ones.
 * @returns {void}
 */
function renderTransfers(transfers) {
  const rows = transfers.slice(0, MAX_TRANSFER_ROW_COUNT).map((transfer) => {
    const fraction =
      transfer.stage === "finishing"
        ? 1
        : transfer.staged_bytes / Math.max(transfer.total_bytes, 1);
    return [
      `${transfer.transfer_id}`,
      createSpan("wrapped", formatShard(transfer)),
      `${transfer.removed_peer_id ?? "new"} → ${transfer.added_peer_id ?? "drop"}`,
      transfer.cause.replace("_", " "),
      createSpan(`badge ${transfer.stage}`, transfer.stage),
      createElement("label", {}, [
        createElement("progress", { value: `${fraction}` }),
        `${Math.floor(100 * fraction)}% of ${formatBytes(transfer.total_bytes)}`,
      ]),
    ];
  });
  const headings = ["Id", "Shard", "Peers", "Cause", "Stage", "Copied"];
  const omittedCount = transfers.length - rows.length;
  updateChildren("transfers", [
    createTable(headings, rows, "No transfers."),
    createSpan("muted", omittedCount > 0 ? `and ${omittedCount} more` : ""),
  ]);
}

/**
 * @param {Peer} peer
 * @returns {string[]} The states of `liveshard nodes`, except "up".
 */
function listPeerStates(peer) {
  const states = [
    !peer.is_reachable && "unreachable",
    peer.is_disk_hung && "disk hung",
    peer.is_memory_full && "memory full",
    peer.relay_peer_id !== null && "relayed",
    peer.is_draining && (peer.replica_count === 0 ? "drained" : "draining"),
    peer.max_downtime_seconds !== null && "maintenance",
    peer.is_fill_pending && !peer.is_draining && "new",
  ];
  return states.filter((state) => typeof state === "string");
}

/**
 * @param {Peer} peer
 * @returns {string}
 */
function describePeer(peer) {
  const details = [
    peer.is_reachable ? "reachable" : "unreachable",
    peer.is_disk_hung && "disk hung",
    peer.is_memory_full && "memory full",
    peer.relay_peer_id !== null && `relayed by peer ${peer.relay_peer_id}`,
    formatCount(peer.replica_count, "replica"),
    peer.free_bytes !== null && `${formatBytes(peer.free_bytes)} free`,
    peer.is_metadata_voter && "metadata voter",
  ];
  return `Peer ${peer.peer_id} at ${peer.peer_address}: ${details.filter(Boolean).join(", ")}`;
}

/**
 * @template T
 * @param {T[]} items
 * @param {(item: T) => string} getName
 * @returns {[string, T[]][]} The groups in natural order of their names.
 */
function groupByName(items, getName) {
  const collator = new Intl.Collator(undefined, { numeric: true });
  return [...Map.groupBy(items, getName)].sort(([left], [right]) => collator.compare(left, right));
}

/**
 * @param {{collection_name: string, shard_id: number}} shard
 * @returns {string}
 */
function formatShard(shard) {
  return `${shard.collection_name}/${shard.shard_id}`;
}

/**
 * @param {number} count
 * @param {string} noun
 * @returns {string}
 */
function formatCount(count, noun) {
  return `${count} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * @param {number} seconds
 * @returns {string}
 */
function formatTimeSpan(seconds) {
  if (seconds < 120) return `${Math.ceil(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/**
 * @param {number} byteCount
 * @returns {string}
 */
function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent];
  return `${Number((byteCount / 1024 ** exponent).toFixed(1))} ${unit}`;
}
