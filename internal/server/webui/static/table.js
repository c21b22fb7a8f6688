// A table with a text filter, sorting and pagination. Only one page of rows is in the DOM.
import { createElement } from "./dom.js";
import { formatCount } from "./format.js";
import { getViewState, setViewState } from "./view_state.js";

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {(row: Row) => string | number | undefined} getValue The value that is sorted and filtered.
 * @property {(value: number) => string} [formatNumber] Makes the column numeric.
 * @property {(row: Row) => Node | string} [renderCell] Replaces the text of the value.
 */

const collator = new Intl.Collator("en-US", { numeric: true });

/** Returns an integer as a bigint, which is exact, and NaN for a missing value. @param {string | number} value */
function parseNumber(value) {
  const text = String(value);
  return /^-?\d+$/.test(text) ? BigInt(text) : parseFloat(text.replace(/Inf$/, "Infinity"));
}

/** NaN and missing values sort first. @param {string | number} leftValue @param {string | number} rightValue */
function compareNumbers(leftValue, rightValue) {
  const [left, right] = [parseNumber(leftValue), parseNumber(rightValue)];
  return Number(Number.isNaN(right)) - Number(Number.isNaN(left)) || Number(left > right) - Number(left < right);
}

/** @template Row */
export class Table {
  /** @type {Row[]} */
  #rows = [];
  #columns;
  #pageSize;
  #stateName;
  #pageIndex = 0;
  /** @type {Column<Row> | undefined} Until it is set, the rows keep the order of setRows. */
  #sortColumn;
  #isDescending = false;
  #filter = createElement("input", { type: "search", placeholder: "Filter", "aria-label": "Filter rows" });
  #summary = createElement("span", { class: "muted" });
  #previous = createElement("button", { "aria-label": "Previous page" }, "‹");
  #next = createElement("button", { "aria-label": "Next page" }, "›");
  #toolbar = createElement("div", { class: "toolbar", hidden: "" }, this.#filter, this.#summary, this.#previous, this.#next);
  #body = createElement("tbody");

  /** @param {Column<Row>[]} columns */
  constructor(columns, pageSize = 25) {
    this.#columns = columns;
    this.#pageSize = pageSize;
    this.#stateName = columns.map((column) => column.title).join();
    const { filter = "", pageIndex = 0, sortIndex = -1, isDescending = false } = getViewState(this.#stateName) ?? {};
    [this.#filter.value, this.#pageIndex, this.#sortColumn, this.#isDescending] = [filter, pageIndex, columns[sortIndex], isDescending];
    this.#filter.oninput = () => this.#selectPage(0);
    this.#previous.onclick = () => this.#selectPage(this.#pageIndex - 1);
    this.#next.onclick = () => this.#selectPage(this.#pageIndex + 1);
    const head = createElement("thead", {}, createElement("tr", {}, columns.map((column) => this.#createHeader(column))));
    this.element = createElement("div", { class: "table" }, this.#toolbar, createElement("table", {}, head, this.#body));
  }

  /** Replaces the rows, and keeps the filter, the order and the page. @param {Row[]} rows */
  setRows(rows) {
    this.#rows = rows;
    this.#toolbar.hidden = rows.length <= Math.min(this.#pageSize, 10) && !this.#filter.value;
    this.#showPage(this.#pageIndex);
  }

  /** @param {Column<Row>} column @returns {HTMLElement} */
  #createHeader(column) {
    const header = createElement("th", { class: column.formatNumber ? "number" : "" }, createElement("button", {}, column.title));
    if (column === this.#sortColumn) header.ariaSort = this.#isDescending ? "descending" : "ascending";
    header.onclick = () => {
      this.#isDescending = this.#sortColumn === column ? !this.#isDescending : Boolean(column.formatNumber);
      this.#sortColumn = column;
      this.element.querySelector("[aria-sort]")?.removeAttribute("aria-sort");
      header.ariaSort = this.#isDescending ? "descending" : "ascending";
      this.#selectPage(0);
    };
    return header;
  }

  #selectRows() {
    const text = this.#filter.value.toLowerCase();
    const rows = this.#rows.filter((row) => this.#columns.some((column) => !column.formatNumber && String(column.getValue(row) ?? "").toLowerCase().includes(text)));
    const column = this.#sortColumn;
    if (!column) return rows;
    return rows.sort((leftRow, rightRow) => {
      const left = column.getValue(leftRow) ?? "";
      const right = column.getValue(rightRow) ?? "";
      const order = column.formatNumber ? compareNumbers(left, right) : collator.compare(String(left), String(right));
      return this.#isDescending ? -order : order;
    });
  }

  /** Shows a page after a user's input, and saves the selection. @param {number} pageIndex */
  #selectPage(pageIndex) {
    this.#showPage(pageIndex);
    const sortIndex = this.#columns.findIndex((column) => column === this.#sortColumn);
    setViewState(this.#stateName, { filter: this.#filter.value, pageIndex: this.#pageIndex, sortIndex, isDescending: this.#isDescending });
  }

  /** @param {number} pageIndex */
  #showPage(pageIndex) {
    const rows = this.#selectRows();
    this.#pageIndex = Math.max(0, Math.min(pageIndex, Math.ceil(rows.length / this.#pageSize) - 1));
    const start = this.#pageIndex * this.#pageSize;
    const end = Math.min(start + this.#pageSize, rows.length);
    this.#previous.disabled = start === 0;
    this.#next.disabled = end === rows.length;
    this.#summary.textContent = `${formatCount(Math.min(start + 1, end))}–${formatCount(end)} of ${formatCount(rows.length)}`;
    this.#body.replaceChildren(...rows.slice(start, end).map((row) => createElement("tr", {}, this.#columns.map((column) => createCell(column, row)))));
  }
}

/**
 * @template Row
 * @param {Column<Row>} column @param {Row} row
 */
function createCell(column, row) {
  const value = column.getValue(row);
  const content = column.renderCell?.(row) ?? (value === undefined ? "–" : (column.formatNumber?.(Number(value)) ?? String(value)));
  return createElement("td", { class: column.formatNumber ? "number" : "" }, content);
}
