// The client of the native API and of the Tempo API.
import { findElement } from "./dom.js";

const TEMPO_PREFIX = "tempo/api/";
const TOKEN_KEY = "spanfold.token";
// A request fails once the server has sent nothing for its timeout. A query may scan for long before its first row.
const STATUS_TIMEOUT_SECONDS = 10;
const QUERY_TIMEOUT_SECONDS = 60;

const CLUSTER_PATHS = ["pipeline", "windows"];

/** A team's token has requested one of CLUSTER_PATHS. */
export class TeamScopeError extends Error {}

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
 * Returns a response with its whole body. It rejects if the server aborts the response.
 * @param {string} url @param {AbortSignal} signal @param {string | null} token @param {number} timeoutSeconds
 */
async function fetchWithTimeout(url, signal, token, timeoutSeconds) {
  const timeout = new AbortController();
  const timeoutError = new Error(`The server has sent nothing for ${timeoutSeconds} s.`);
  let timer = 0;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => timeout.abort(), timeoutSeconds * 1000);
  };
  try {
    restartTimer();
    const response = await fetch(url, {
      signal: AbortSignal.any([signal, timeout.signal]),
      cache: "no-store",
      headers: token ? { Authorization: `Bearer ${token}` } : {},
    });
    const chunks = response.body?.pipeThrough(new TransformStream({
      transform(chunk, controller) {
        restartTimer();
        controller.enqueue(chunk);
      },
    }));
    return { response, body: await new Response(chunks).text() };
  } catch (error) {
    if (timeout.signal.aborted) throw timeoutError;
    throw error instanceof TypeError ? new Error("The server is unreachable, or closed the connection.") : error;
  } finally {
    clearTimeout(timer);
  }
}

/**
 * Makes every request of the page. The cause of an error from the server is its HTTP status.
 * @param {string} path @param {AbortSignal} signal @param {Record<string, string>} parameters
 */
async function fetchText(path, signal, parameters) {
  for (;;) {
    const token = sessionStorage.getItem(TOKEN_KEY);
    const url = `${path.startsWith(TEMPO_PREFIX) ? "" : "spanfold/v1/"}${path}?${new URLSearchParams(parameters)}`;
    const timeoutSeconds = ["status", "pipeline"].includes(path) ? STATUS_TIMEOUT_SECONDS : QUERY_TIMEOUT_SECONDS;
    const { response, body } = await fetchWithTimeout(url, signal, token, timeoutSeconds);
    if (response.ok) return { body, headers: response.headers };
    if (response.status === 403 && CLUSTER_PATHS.includes(path) && (await fetchStatus(signal)).teams) {
      throw new TeamScopeError("This view describes the whole cluster, and this token reads only its teams.");
    }
    // Status 403 means that the token lacks the read scope.
    const needsToken = response.status === 401 || (response.status === 403 && token !== null);
    if (!needsToken) {
      const isJSON = response.headers.get("Content-Type") === "application/json";
      const message = isJSON ? JSON.parse(body).error : body.slice(0, 1000).trim();
      throw Object.assign(new Error(`${message} (HTTP ${response.status})`, { cause: response.status }), { serverMessage: message });
    }
    if (token === sessionStorage.getItem(TOKEN_KEY)) await (pendingPrompt ??= promptForToken());
  }
}

/** @param {string} path @param {AbortSignal} signal @param {Record<string, string>} parameters */
async function fetchDocument(path, signal, parameters = {}) {
  return JSON.parse((await fetchText(path, signal, parameters)).body);
}

/** @param {string} path @param {AbortSignal} signal @param {Record<string, string>} parameters */
async function fetchLines(path, signal, parameters) {
  return parseLines((await fetchText(path, signal, parameters)).body);
}

/** @param {string} body */
const parseLines = (body) => body.split("\n").filter(Boolean).map((line) => JSON.parse(line));

/** @type {Record<string, string>} */
const CONTROL_CHARACTERS = { a: "\x07", b: "\b", f: "\f", n: "\n", r: "\r", t: "\t", v: "\v" };

/** Decodes the escape sequences of Go's strconv.QuoteToASCII. @param {string} text */
function decodeEscapes(text) {
  return text.replace(/\\(x[\da-f]{2}|u[\da-f]{4}|U[\da-f]{8}|.)/g, (_, code) =>
    (code.length > 1 ? String.fromCodePoint(parseInt(code.slice(1), 16)) : (CONTROL_CHARACTERS[code] ?? code)));
}

/** @param {Headers} headers */
const listWarnings = (headers) =>
  [...(headers.get("Warning") ?? "").matchAll(/199 spanfold "((?:[^"\\]|\\.)*)"/g)].map(([, text]) => decodeEscapes(text));

/** @param {string} path @param {AbortSignal} signal @param {Record<string, string>} parameters */
async function fetchTempoDocument(path, signal, parameters) {
  const { body, headers } = await fetchText(TEMPO_PREFIX + path, signal, parameters);
  return { document: JSON.parse(body), warning: listWarnings(headers).join("; ") };
}

/** @type {(signal: AbortSignal, parameters: Record<string, string>) => Promise<TempoResponse<SearchResponse>>} */
export const fetchSearch = (signal, parameters) => fetchTempoDocument("search", signal, parameters);

/** @type {(signal: AbortSignal, parameters: Record<string, string>) => Promise<TempoResponse<MetricsResponse>>} */
export const fetchTraceMetrics = (signal, parameters) => fetchTempoDocument("metrics/query", signal, parameters);

/** @type {(signal: AbortSignal, range: Record<string, string>) => Promise<TempoResponse<{scopes: {name: string, tags: string[]}[]}>>} */
export const fetchTagNames = (signal, range) => fetchTempoDocument("v2/search/tags", signal, range);

/** @type {(signal: AbortSignal, field: string, range: Record<string, string>) => Promise<TempoResponse<{tagValues: {type: string, value: string}[]}>>} */
export const fetchTagValues = (signal, field, range) => fetchTempoDocument(`v2/search/tag/${encodeURIComponent(field)}/values`, signal, range);

/** @type {(signal: AbortSignal) => Promise<Pipeline>} */
export const fetchPipeline = (signal) => fetchDocument("pipeline", signal);

/** @type {(signal: AbortSignal, parameters: Record<string, string>) => Promise<{number: number, changes: RuleChange[]}[]>} */
export const fetchRuleHistory = (signal, parameters) => fetchLines("rules/history", signal, parameters);

/** For a team's token, it also hides the elements of the class cluster-only. @param {AbortSignal} signal @returns {Promise<ClusterStatus>} */
export async function fetchStatus(signal) {
  const status = await fetchDocument("status", signal);
  document.body.classList.toggle("team-token", Boolean(status.teams));
  return status;
}

/** @type {(signal: AbortSignal, start: number) => Promise<ClusterWindow[]>} */
export const fetchWindows = (signal, start) => fetchLines("windows", signal, { start: String(start) });

/**
 * @param {AbortSignal} signal @param {Record<string, string>} parameters
 * @returns {Promise<{rows: RuleResult[], warnings: ResultWarning[]}>}
 */
export async function fetchResults(signal, parameters) {
  const { body, headers } = await fetchText("results", signal, parameters);
  const details = JSON.parse(`[${headers.get("Spanfold-Warning") ?? ""}]`);
  const warnings = listWarnings(headers).map((text, index) => ({ cause: text, ...details[index], text }));
  return { rows: parseLines(body), warnings };
}

/** @type {(signal: AbortSignal, state: string, period?: string) => Promise<Usage>} */
export const fetchUsage = (signal, state, period = "10m") => fetchDocument("usage", signal, { state, period });

/** @type {(signal: AbortSignal, id: string) => Promise<Trace>} */
export const fetchTrace = (signal, id) => fetchDocument(`traces/${encodeURIComponent(id)}`, signal);

/** @type {(signal: AbortSignal) => Promise<RuleSet[]>} */
export const fetchRuleSets = async (signal) => (await fetchDocument("rules", signal)).rule_sets;

/** @type {(signal: AbortSignal, name: string) => Promise<Rule[]>} */
export const fetchRuleVersions = async (signal, name) =>
  (await fetchRuleHistory(signal, { rule: name })).flatMap((entry) => entry.changes).flatMap((change) => change.after ?? []);

/** @type {(signal: AbortSignal, number: number) => Promise<RuleSet>} */
const fetchRuleSet = (signal, number) => fetchDocument(`rules/${number}`, signal);

/**
 * Returns the last of ruleSets with its rules. That is cached if it is still the newest.
 * @param {AbortSignal} signal @param {RuleSet[]} ruleSets @param {RuleSet} [cached] @returns {Promise<RuleSet | undefined>}
 */
async function loadNewestRuleSet(signal, ruleSets, cached) {
  const newest = ruleSets.at(-1);
  if (newest?.number === cached?.number) return cached;
  return newest && fetchRuleSet(signal, newest.number);
}

/** @type {(signal: AbortSignal, cached?: RuleSet) => Promise<RuleSet | undefined>} */
export const fetchNewestRuleSet = async (signal, cached) => loadNewestRuleSet(signal, await fetchRuleSets(signal), cached);

/**
 * Returns the newest set, and the start of the oldest unsealed window of any version of the named rule.
 * @param {AbortSignal} signal @param {string} name @param {RuleSet} [cached]
 * @returns {Promise<{newestSet?: RuleSet, unsealedStart: number}>}
 */
export async function fetchRuleState(signal, name, cached) {
  const { rule_sets, unsealed_start } = await fetchDocument("rules", signal, { rule: name });
  return { newestSet: await loadNewestRuleSet(signal, rule_sets, cached), unsealedStart: unsealed_start ?? Infinity };
}
