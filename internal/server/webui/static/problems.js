// The cluster's problems, each stated once.
import { createElement } from "./dom.js";

const REMEDY_SEPARATOR = ". To resolve: ";

/**
 * Returns one list item per remedy, and one with the consequences that the API repeats in every problem.
 * @param {string[]} problems @param {string} [consequences]
 */
export function renderProblems(problems, consequences, prefix = "") {
  const entries = [...new Set(problems)].map((text) => {
    const suffix = `. ${consequences}`;
    const [problem, ...remedy] = (text.endsWith(suffix) ? text.slice(0, -suffix.length) : text).split(REMEDY_SEPARATOR);
    return { problem, remedy: remedy.join(REMEDY_SEPARATOR) };
  });
  const items = [...Map.groupBy(entries, ({ problem, remedy }) => remedy || problem).values()].map((group) => {
    // A node's own problem is shorter than the descriptions of its effects on streams.
    const [first, ...others] = group.toSorted((left, right) => left.problem.length - right.problem.length);
    // A remedy that names the node shows that the problems have one cause. Others may be unrelated.
    const related = first.remedy.split(/[\s;,]/).includes(first.problem.split(": ")[0]) ? others : [];
    const text = related.length > 0 ? first.problem : group.map(({ problem }) => problem).join("; ");
    const item = createElement("li", {}, createElement("strong", {}, prefix + text), first.remedy && REMEDY_SEPARATOR + first.remedy);
    if (related.length > 0) {
      item.append(createElement("details", {},
        createElement("summary", { "data-key": first.problem }, `${related.length} more with this remedy`),
        related.map(({ problem }) => createElement("div", {}, problem))));
    }
    return item;
  });
  return consequences && items.length > 0 ? [...items, createElement("li", {}, consequences)] : items;
}

/** Replaces the items of `list` only if their text differs, so that an open one stays open. @param {HTMLElement} list @param {HTMLElement[]} items */
export function updateList(list, items) {
  if (list.textContent !== items.map((item) => item.textContent).join("")) list.replaceChildren(...items);
}
