// Routing and refresh. A route is #VIEW?PARAMETERS, so every view has a URL that can be shared.
import { TeamScopeError } from "./api.js";
import { createElement, findElement, formatRoute, openRoute } from "./dom.js";
import { formatDateTime } from "./format.js";
import { createOverviewView } from "./overview_view.js";
import { createPipelineView } from "./pipeline_view.js";
import { createRolloutView } from "./rollout_view.js";
import { createRuleView } from "./rule_view.js";
import { createRulesView } from "./rules_view.js";
import { createSearchView } from "./search_view.js";
import { createTraceView } from "./trace_view.js";
import { parseTraceparent } from "./traceql.js";
import { createUsageView } from "./usage_view.js";
import { loadViewState, preserveFocus } from "./view_state.js";
import { createWindowsView } from "./windows_view.js";

const REFRESH_INTERVAL_MILLISECONDS = 10_000;
// The delay after a slow load is this multiple of its duration, which bounds the load that an open tab causes.
const REFRESH_BACKOFF_FACTOR = 10;
const MAX_REFRESH_DELAY_MILLISECONDS = 30_000;

/** @type {Map<string, (parameters: URLSearchParams, signal: AbortSignal) => View>} */
const VIEW_FACTORIES = new Map(Object.entries({
  overview: createOverviewView,
  search: createSearchView,
  pipeline: createPipelineView,
  windows: createWindowsView,
  rules: createRulesView,
  rule: createRuleView,
  usage: createUsageView,
  rollout: createRolloutView,
  trace: createTraceView,
}));

const main = findElement("main", HTMLElement);
const errorNotice = findElement("#error", HTMLElement);
let routeController = new AbortController();
let shownViewName = "";

/**
 * Calls load until its data is final or `signal` aborts, and passes the error text of each call, or "", to showError.
 * @param {View["loadData"]} load @param {AbortSignal} signal @param {number} maxDelayMilliseconds
 * @param {(text: string) => void} showError
 */
async function repeatLoad(load, signal, maxDelayMilliseconds, showError, retriesFailedLoad = true) {
  let staleNotice = "";
  for (let needsRefresh = true; needsRefresh && !signal.aborted; ) {
    const startTime = performance.now();
    let errorText = "";
    try {
      needsRefresh = await load(signal);
      staleNotice = `The data below is out of date. It was received at ${formatDateTime(Date.now() / 1000)} UTC. `;
    } catch (error) {
      if (error instanceof TeamScopeError && !signal.aborted) {
        main.replaceChildren(createElement("p", { class: "muted" }, error.message));
        needsRefresh = false;
      } else {
        errorText = staleNotice + (error instanceof Error ? error.message : error);
        needsRefresh = retriesFailedLoad;
      }
    }
    if (signal.aborted) return;
    showError(errorText);
    const backoff = errorText ? 0 : REFRESH_BACKOFF_FACTOR * (performance.now() - startTime);
    const delay = Math.min(Math.max(REFRESH_INTERVAL_MILLISECONDS, backoff), maxDelayMilliseconds);
    // A hidden tab gets no animation frame, so it sends no requests.
    await new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), delay));
  }
}

/** @param {View} view @param {AbortSignal} signal */
function refreshView(view, signal) {
  let [healthError, dataError] = ["", ""];
  if (view.loadHealth) {
    void repeatLoad(view.loadHealth, signal, REFRESH_INTERVAL_MILLISECONDS, (text) => {
      healthError = text;
      errorNotice.textContent = healthError || dataError;
    });
  }
  void repeatLoad(view.loadData, signal, MAX_REFRESH_DELAY_MILLISECONDS, (text) => {
    dataError = text;
    errorNotice.textContent = healthError || dataError;
    main.ariaBusy = "false";
  }, view.retriesFailedLoad);
}

function showRoute() {
  routeController.abort();
  routeController = new AbortController();
  const [name, ...query] = (location.hash.slice(1) || "overview").split("?");
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = String(link.getAttribute("href")?.startsWith(`#${name}`));
  loadViewState(name === shownViewName);
  shownViewName = name;
  const view = VIEW_FACTORIES.get(name)?.(new URLSearchParams(query.join("?")), routeController.signal);
  errorNotice.textContent = view ? "" : `The view "${name}" does not exist.`;
  main.replaceChildren(view?.element ?? "");
  main.ariaBusy = String(Boolean(view));
  document.title = `${main.querySelector("h1")?.textContent ?? name} · Spanfold`;
  if (view) refreshView(view, routeController.signal);
}

findElement("#trace-form", HTMLFormElement).onsubmit = (event) => {
  event.preventDefault();
  const text = findElement("#trace-form input", HTMLInputElement).value.trim();
  openRoute(formatRoute("trace", { id: parseTraceparent(text) ?? text }));
};
preserveFocus(main);
addEventListener("hashchange", showRoute);
showRoute();
