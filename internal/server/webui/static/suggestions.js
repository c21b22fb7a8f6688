// Suggestions of fields and values for the token before the caret of a TraceQL input.
import { fetchTagNames, fetchTagValues } from "./api.js";
import { createElement } from "./dom.js";
import { formatField } from "./traceql.js";

const MAX_SUGGESTION_COUNT = 12;
// A longer query is rarely typed, and the patterns need quadratic time.
const MAX_CONTEXT_LENGTH = 500;
const STRING = String.raw`"(?:[^"\\]|\\.)*`;
const VALUE_PATTERN = new RegExp(String.raw`([\w.:]+(?:${STRING}")?)\s*(?:[!<>]?=|[<>])\s*(${STRING}|[\w.-]*)$`);
const FIELD_PATTERN = /(?:^|[{(,!]|&&|\|\|)\s*([\w.:]*)$/;
const DURATION_FIELD_PATTERN = /^(?:(?:\w+:)?duration|traceDuration|event:timeSinceStart)$/;

/** @typedef {{texts: string[], note: string}} Candidates */

export class Suggestions {
  element = createElement("div", { class: "suggestions", role: "group", "aria-label": "Suggestions" });
  #input;
  #range;
  #signal;
  /** @type {Map<string, Promise<Candidates>>} By field. The key of the field names is empty. */
  #cache = new Map();
  #updateCount = 0;

  /** @param {HTMLTextAreaElement} input @param {Record<string, string>} range @param {AbortSignal} signal */
  constructor(input, range, signal) {
    this.#input = input;
    this.#range = range;
    this.#signal = signal;
    input.oninput = input.onclick = () => void this.#update();
  }

  /** @param {string} field @returns {Promise<Candidates>} */
  async #loadCandidates(field) {
    if (DURATION_FIELD_PATTERN.test(field)) return { texts: ["10ms", "100ms", "1s", "10s"], note: "" };
    try {
      if (field) {
        const { document, warning } = await fetchTagValues(this.#signal, field, this.#range);
        const texts = document.tagValues.map(({ type, value }) => (type === "string" ? JSON.stringify(value) : value));
        return { texts: [...new Set(texts)], note: warning && "Other values may exist." };
      }
      const { document, warning } = await fetchTagNames(this.#signal, this.#range);
      const texts = document.scopes.flatMap(({ name, tags }) => tags.map((key) => formatField(name, key)));
      return { texts, note: warning && "Other fields may exist." };
    } catch (error) {
      return { texts: [], note: `No suggestions: ${error instanceof Error ? error.message : error}` };
    }
  }

  async #update() {
    const [updateCount, caret] = [++this.#updateCount, this.#input.selectionStart];
    const context = this.#input.value.slice(Math.max(caret - MAX_CONTEXT_LENGTH, 0), caret);
    const valueMatch = VALUE_PATTERN.exec(context);
    const [field, token] = valueMatch ? [valueMatch[1], valueMatch[2]] : ["", FIELD_PATTERN.exec(context)?.[1]];
    this.element.replaceChildren();
    if (token === undefined) return;
    if (!this.#cache.has(field)) this.#cache.set(field, this.#loadCandidates(field));
    const candidates = await this.#cache.get(field);
    if (candidates?.texts.length === 0 && candidates.note) this.#cache.delete(field); // The next input retries.
    if (!candidates || updateCount !== this.#updateCount) return;
    const typed = token.replace(/^"/, "").toLowerCase();
    const matches = candidates.texts.filter((text) => text.toLowerCase().includes(typed));
    const buttons = matches.slice(0, MAX_SUGGESTION_COUNT).map((text) => {
      const button = createElement("button", { type: "button", class: "code" }, text);
      button.onclick = () => this.#insertText(field ? `${text} ` : `${text} = `, caret - token.length, caret);
      return button;
    });
    const note = matches.length > buttons.length ? `and ${matches.length - buttons.length} more. ` : "";
    this.element.replaceChildren(...buttons, createElement("span", { class: "muted" }, note + candidates.note));
  }

  /** @param {string} text @param {number} start @param {number} end */
  #insertText(text, start, end) {
    const input = this.#input;
    const replacesQuote = input.value[start] === '"' && input.value[end] === '"' && start < end;
    input.setRangeText(text, start, replacesQuote ? end + 1 : end, "end");
    input.focus();
    void this.#update();
  }
}
