/** @file Polls the node that served the page, and handles the API key. It sends only GET requests. */

import { renderEvents, renderOverview } from "./cluster.js";
import { getElement } from "./dom.js";
import { renderHistory } from "./latency.js";
import { recordProgress } from "./transfers.js";

const POLL_INTERVAL_MS = 2000;
/** Older data is marked as stale. */
const STALE_TIMEOUT_MS = 5000;
const REQUEST_TIMEOUT_MS = 15_000;
const API_KEY_HEADER = "api-key";

/** @type {import("./cluster.js").Overview | null} */
let overview = null;
/** @type {number | null} */
let selectedPeerId = null;

class AuthenticationError extends Error {}

/**
 * @param {string} path Relative to the root of the REST interface.
 * @returns {Promise<Response>} A successful response.
 */
async function fetchResponse(path) {
  const apiKey = sessionStorage.getItem(API_KEY_HEADER);
  const response = await fetch(`../${path}`, {
    headers: apiKey ? { [API_KEY_HEADER]: apiKey } : {},
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.ok) return response;
  if (response.status === 401) throw new AuthenticationError(apiKey ? "Invalid API key." : "");
  const envelope = await response.json().catch(() => null);
  const message = envelope?.status?.error ?? `/${path} returned status ${response.status}`;
  throw response.status === 403 && apiKey ? new AuthenticationError(message) : new Error(message);
}

/** @returns {Promise<void>} */
async function refreshDashboard() {
  const [overviewResult, events, history] = await Promise.all(
    ["cluster/overview", "cluster/events", "cluster/history"].map(async (path) => {
      const response = await fetchResponse(path);
      return (await response.json()).result;
    }),
  );
  overview = overviewResult;
  recordProgress(overviewResult, performance.now());
  renderHistory(history, events);
  renderOverview(overviewResult, selectedPeerId);
  renderEvents(events);
  getElement("update-time").textContent =
    `${location.host}, updated ${new Date().toLocaleTimeString()}`;
  getElement("sign-out").hidden = sessionStorage.getItem(API_KEY_HEADER) === null;
  getElement("dashboard").hidden = false;
}

/**
 * @param {string} message An empty message clears the error.
 * @returns {void}
 */
function setError(message) {
  getElement("error").textContent = message;
  getElement("error").hidden = message === "";
  getElement("dashboard").classList.toggle("stale", message !== "");
}

/** @returns {void} */
function setStale() {
  if (getElement("error").hidden) setError(`No update from ${location.host}; waiting.`);
}

/**
 * Polls until the node requires another key, and then shows the sign-in form.
 * @returns {Promise<void>}
 */
async function pollNode() {
  const staleTimer = setTimeout(setStale, STALE_TIMEOUT_MS - POLL_INTERVAL_MS);
  try {
    if (!document.hidden) {
      await refreshDashboard();
      setError("");
    } else {
      setStale();
    }
  } catch (error) {
    if (error instanceof AuthenticationError) {
      setError(error.message);
      sessionStorage.removeItem(API_KEY_HEADER);
      getElement("dashboard").hidden = getElement("sign-out").hidden = true;
      getElement("sign-in").hidden = false;
      getElement("api-key").focus();
      return;
    }
    setError(`Cannot update from ${location.host}; retrying. ${error}`);
  } finally {
    clearTimeout(staleTimer);
  }
  setTimeout(pollNode, POLL_INTERVAL_MS);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (getElement("api-key"));
  sessionStorage.setItem(API_KEY_HEADER, input.value);
  input.value = "";
  getElement("sign-in").hidden = true;
  pollNode();
});

getElement("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(API_KEY_HEADER);
  location.reload();
});

getElement("racks").addEventListener("click", (event) => {
  const button = /** @type {Element} */ (event.target).closest("button");
  if (!button || !overview) return;
  const peerId = Number(button.value);
  selectedPeerId = peerId === selectedPeerId ? null : peerId;
  renderOverview(overview, selectedPeerId);
});

getElement("problems").addEventListener("click", (event) => {
  const button = /** @type {Element} */ (event.target).closest("button");
  if (!button?.previousElementSibling) return;
  // `navigator.clipboard` is missing on a page without TLS.
  getSelection()?.selectAllChildren(button.previousElementSibling);
  document.execCommand("copy");
});

pollNode();
