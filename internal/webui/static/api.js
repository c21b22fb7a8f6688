// The client of the native API.
import { findElement } from "./dom.js";

const TOKEN_KEY = "spanfold.token";

/** @type {Promise<void> | undefined} Concurrent requests share one prompt. */
let pendingPrompt;

/** @returns {Promise<void>} */
function promptForToken() {
  const dialog = findElement("dialog", HTMLDialogElement);
  const input = findElement("dialog input", HTMLInputElement);
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      if (input.validity.valid) sessionStorage.setItem(TOKEN_KEY, input.value);
      input.value = "";
      pendingPrompt = undefined;
      resolve();
    };
  });
}

/**
 * Makes every request of the page, and returns the body. It rejects if the server aborts the response.
 * @param {string} path @param {AbortSignal} signal @param {Record<string, string>} parameters
 */
async function fetchText(path, signal, parameters) {
  for (;;) {
    const token = sessionStorage.getItem(TOKEN_KEY);
    const response = await fetch(`spanfold/v1/${path}?${new URLSearchParams(parameters)}`, {
      signal,
      cache: "no-store",
      headers: token ? { Authorization: `Bearer ${token}` } : {},
    });
    const body = await response.text();
    if (response.ok) return body;
    if (response.status !== 401) {
      const isJSON = response.headers.get("Content-Type") === "application/json";
      throw new Error(`${isJSON ? JSON.parse(body).error : body.slice(0, 200)} (HTTP ${response.status})`);
    }
    if (token === sessionStorage.getItem(TOKEN_KEY)) await (pendingPrompt ??= promptForToken());
  }
}

/** @param {string} path @param {AbortSignal} signal @param {Record<string, string>} parameters */
async function fetchDocument(path, signal, parameters = {}) {
  return JSON.parse(await fetchText(path, signal, parameters));
}

/** @param {string} path @param {AbortSignal} signal @param {Record<string, string>} parameters */
async function fetchLines(path, signal, parameters) {
  return (await fetchText(path, signal, parameters)).split("\n").filter(Boolean).map((line) => JSON.parse(line));
}

/** @type {(signal: AbortSignal) => Promise<ClusterStatus>} */
export const fetchStatus = (signal) => fetchDocument("status", signal);

/** @type {(signal: AbortSignal, start: number) => Promise<ClusterWindow[]>} */
export const fetchWindows = (signal, start) => fetchLines("windows", signal, { start: String(start) });

/** @type {(signal: AbortSignal, parameters: Record<string, string>) => Promise<RuleResult[]>} */
export const fetchResults = (signal, parameters) => fetchLines("results", signal, parameters);

/** @type {(signal: AbortSignal, state: string) => Promise<Usage>} */
export const fetchUsage = (signal, state) => fetchDocument("usage", signal, { state });

/** @type {(signal: AbortSignal, id: string) => Promise<Trace>} */
export const fetchTrace = (signal, id) => fetchDocument(`traces/${encodeURIComponent(id)}`, signal);

/** @type {(signal: AbortSignal) => Promise<RuleSet[]>} */
export const fetchRuleSets = async (signal) => (await fetchDocument("rules", signal)).rule_sets;

/** @type {(signal: AbortSignal, name: string) => Promise<Rule[]>} */
export const fetchRuleVersions = async (signal, name) =>
  (await fetchLines("rules/history", signal, { rule: name })).flatMap((entry) => entry.changes).flatMap((change) => change.after ?? []);

/** Returns cached if it is still the newest. @param {AbortSignal} signal @param {RuleSet} [cached] @returns {Promise<RuleSet | undefined>} */
export async function fetchNewestRuleSet(signal, cached) {
  const newest = (await fetchRuleSets(signal)).at(-1);
  if (newest?.number === cached?.number) return cached;
  return newest && fetchDocument(`rules/${newest.number}`, signal);
}
