// A virtualized waterfall: only the rows in the viewport are in the DOM.
import { COLOR_COUNT, createElement, createLegendEntry } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";
import { createSpanDetails } from "./span_details.js";
import { setViewState } from "./view_state.js";

/** @typedef {import("./span_tree.js").SpanRow} SpanRow */

const ROW_HEIGHT_PIXELS = 26;
const MAX_INDENTED_DEPTH = 12;

/** Returns the index of the first of the deepest errors, or else 0. @param {SpanRow[]} rows */
const findDeepestError = (rows) =>
  rows.reduce((best, row, index) => (row.isError && (!rows[best].isError || row.depth > rows[best].depth) ? index : best), 0);

export class Waterfall {
  #rows;
  #totalDuration;
  #colorIndexes;
  #selectedIndex = -1;
  #content = createElement("div");
  #viewport = createElement("div", { class: "waterfall", tabindex: 0, role: "listbox", "aria-label": "Spans" }, this.#content);
  #details = createElement("section", { class: "card details" });
  #position = createElement("span", { class: "muted", role: "status" });

  /**
   * Shows `rows`, which is not empty, in `container`. It selects the span `selection`, or else the deepest error.
   * @param {HTMLElement} container @param {SpanRow[]} rows @param {{id: string | null, kind?: number}} selection
   */
  constructor(container, rows, selection) {
    this.#rows = rows;
    this.#totalDuration = rows.reduce((end, row) => Math.max(end, row.offset + row.duration), 1);
    this.#colorIndexes = new Map([...new Set(rows.map((row) => row.service))].map((service, index) => [service, index % COLOR_COUNT]));
    this.#content.style.height = `${rows.length * ROW_HEIGHT_PIXELS}px`;
    this.#viewport.onscroll = () => this.#renderVisibleRows();
    this.#viewport.onkeydown = (event) => {
      const index = { ArrowUp: this.#selectedIndex - 1, ArrowDown: this.#selectedIndex + 1, Home: 0, End: rows.length - 1 }[event.key];
      if (index === undefined || !rows[index]) return;
      event.preventDefault();
      this.#selectRow(index);
    };
    new ResizeObserver(() => this.#renderVisibleRows()).observe(this.#viewport);
    const ticks = [0, 0.25, 0.5, 0.75, 1].map((share) => createElement("span", {}, share ? formatDuration(share * this.#totalDuration) : "0"));
    const axis = createElement("div", { class: "time-axis muted" }, "Service and span", createElement("div", {}, ticks));
    container.replaceChildren(createElement("section", { class: "card" }, this.#createToolbar(), axis, this.#viewport), this.#details);
    const index = rows.findIndex(({ span }) => span.spanId === selection.id && (selection.kind ?? span.kind) === span.kind);
    this.#showRow(index >= 0 ? index : findDeepestError(rows));
  }

  #createToolbar() {
    const search = createElement("input", { type: "search", placeholder: "Find a name, service or span ID", "aria-label": "Find a span", size: 32 });
    search.onkeydown = (event) => {
      const text = search.value.toLowerCase();
      if (event.key === "Enter") this.#selectNextRow((row) => `${row.service} ${row.span.name} ${row.span.spanId}`.toLowerCase().includes(text));
    };
    const errorCount = this.#rows.filter((row) => row.isError).length;
    const nextError = createElement("button", { name: "next-error" }, `Next error (${formatCount(errorCount)})`);
    nextError.disabled = errorCount === 0;
    nextError.onclick = () => this.#selectNextRow((row) => row.isError);
    return createElement("div", { class: "toolbar" }, search, this.#position, nextError);
  }

  /** Searches from the selected row on, and wraps around. @param {(row: SpanRow) => boolean} isMatch */
  #selectNextRow(isMatch) {
    for (let distance = 1; distance <= this.#rows.length; distance++) {
      const index = (this.#selectedIndex + distance) % this.#rows.length;
      if (isMatch(this.#rows[index])) return this.#selectRow(index);
    }
    this.#position.textContent = "No span matches";
  }

  /** Shows the row that the user has selected, and saves that. @param {number} index */
  #selectRow(index) {
    const { spanId, kind } = this.#rows[index].span;
    setViewState("span", { id: spanId, kind });
    this.#showRow(index);
  }

  /** @param {number} index */
  #showRow(index) {
    this.#selectedIndex = index;
    this.#position.textContent = `Span ${formatCount(index + 1)} of ${formatCount(this.#rows.length)}`;
    this.#details.replaceChildren(createSpanDetails(this.#rows[index]));
    const { scrollTop, clientHeight } = this.#viewport;
    const top = index * ROW_HEIGHT_PIXELS;
    if (top < scrollTop || top + ROW_HEIGHT_PIXELS > scrollTop + clientHeight) this.#viewport.scrollTop = top - clientHeight / 2;
    this.#renderVisibleRows();
  }

  #renderVisibleRows() {
    const { scrollTop, clientHeight } = this.#viewport;
    const firstIndex = Math.max(Math.floor(scrollTop / ROW_HEIGHT_PIXELS), 0);
    const visibleRows = this.#rows.slice(firstIndex, Math.ceil((scrollTop + clientHeight) / ROW_HEIGHT_PIXELS));
    this.#content.replaceChildren(...visibleRows.map((row, index) => this.#createRow(row, firstIndex + index)));
  }

  /** @param {SpanRow} row @param {number} index */
  #createRow(row, index) {
    const notes = (row.depth > MAX_INDENTED_DEPTH ? ` (depth ${row.depth})` : "") + (row.isParentMissing ? " (parent not stored)" : "");
    const colorClass = `color-${this.#colorIndexes.get(row.service)}`;
    const name = (row.span.name ?? "") + notes;
    const label = createElement("div", { class: "span-label", title: `${row.service} ${name}` }, createLegendEntry(colorClass, row.service), " ", name);
    label.style.paddingLeft = `${6 + 10 * Math.min(row.depth, MAX_INDENTED_DEPTH)}px`;
    const bar = createElement("div", { class: `span-bar ${colorClass}` });
    bar.style.marginLeft = `${(100 * row.offset) / this.#totalDuration}%`;
    bar.style.width = `${(100 * row.duration) / this.#totalDuration}%`;
    const element = createElement("div", { class: row.isError ? "span-row error" : "span-row", role: "option", "aria-selected": String(index === this.#selectedIndex) },
      label, createElement("div", {}, bar), createElement("div", { class: "number" }, (row.isError ? "error · " : "") + formatDuration(row.duration)));
    element.style.top = `${index * ROW_HEIGHT_PIXELS}px`;
    element.style.height = `${ROW_HEIGHT_PIXELS}px`;
    element.onclick = () => this.#selectRow(index);
    return element;
  }
}
