// The state of a view that its URL lacks: the tables' filters and the focus. It belongs to the history entry, so it
// survives Back and a reload.

const FOCUSABLE = "a[href], button, input, textarea, summary, [tabindex]";

let storageKey = "";
/** @type {Record<string, any>} */
let state = {};
let mayScrollToFocus = false;

/** @param {string} name */
export const getViewState = (name) => state[name];

/** @param {string} name @param {unknown} value */
export function setViewState(name, value) {
  state[name] = value;
  try {
    sessionStorage.setItem(storageKey, JSON.stringify(state));
  } catch {
    // The storage is full, so the state lasts only until the next navigation.
  }
}

/** Loads the state of the current history entry. @param {boolean} keepsFocus A new entry inherits the focus. */
export function loadViewState(keepsFocus) {
  const inherited = keepsFocus ? { focus: state.focus } : {};
  if (!history.state) history.replaceState(`spanfold.view.${Math.random()}`, "");
  storageKey = history.state;
  state = JSON.parse(sessionStorage.getItem(storageKey) ?? "null") ?? inherited;
  mayScrollToFocus = true;
}

/** Returns a text that also identifies the replacement of element after a refresh. @param {Element} element */
function describeElement(element) {
  const name = ["data-key", "name", "aria-label", "href"].map((key) => element.getAttribute(key)).find(Boolean);
  const section = element.closest("section")?.getAttribute("aria-label");
  return JSON.stringify([section, element.tagName, name ?? element.textContent]);
}

/** Returns the focus to an element of `main` whenever a view draws it again. @param {HTMLElement} main */
export function preserveFocus(main) {
  addEventListener("focusin", ({ target }) => {
    const isInView = target instanceof Element && main.contains(target);
    setViewState("focus", isInView ? describeElement(target) : undefined);
  });
  addEventListener("pointerdown", ({ target }) => {
    if (target instanceof Element && !target.closest(FOCUSABLE)) setViewState("focus", undefined);
  });
  new MutationObserver(() => {
    if (!state.focus || document.activeElement !== document.body) return;
    const element = [...main.querySelectorAll(FOCUSABLE)].find((candidate) => describeElement(candidate) === state.focus);
    if (!(element instanceof HTMLElement || element instanceof SVGElement)) return;
    element.focus({ preventScroll: !mayScrollToFocus });
    if (element instanceof HTMLInputElement || element instanceof HTMLTextAreaElement) {
      element.selectionStart = element.value.length;
    }
    if (document.activeElement === element) mayScrollToFocus = false;
  }).observe(main, { childList: true, subtree: true });
  main.addEventListener("focusin", () => (mayScrollToFocus = false));
}
