// SVG charts over time.
import { createElement, createSVGElement, findElement } from "./dom.js";
import { formatDateTime, formatRounded, formatTime } from "./format.js";

const MARGIN = { left: 56, right: 24, top: 12, bottom: 26 };
const MIN_TIME_LABEL_PIXELS = 70;
const TIME_STEPS_SECONDS = [1, 5, 15, 30, 60, 120, 300, 600, 1800, 3600, 10800, 21600];
const DAY_SECONDS = 86400;

/**
 * @typedef {{time: number, value: number, isPartial: boolean, tooltip: string, href?: string}} Point
 * @typedef {{colorClass: string, points: Point[]}} Line The points are finite and in time order.
 * @typedef {{colorClass: string, value: number}} Segment
 * @typedef {{time: number, isPartial: boolean, isLowerBound: boolean, tooltip: string, segments: Segment[]}} Bar
 */

/**
 * Returns a chart whose units are pixels, so its text has the same size on every screen. It fills the width of a card.
 * @param {(width: number) => SVGElement} draw
 */
function createResponsiveChart(draw) {
  const main = findElement("main", HTMLElement);
  const style = getComputedStyle(main);
  let width = main.clientWidth - 2 * (parseFloat(style.paddingLeft) + parseFloat(style.getPropertyValue("--card-padding")));
  const container = createElement("div", {}, draw(width));
  const observer = new ResizeObserver(() => {
    if (!container.isConnected) observer.disconnect();
    else if (Math.abs(container.clientWidth - width) > width / 10) requestAnimationFrame(() => container.replaceChildren(draw((width = container.clientWidth || width))));
  });
  observer.observe(container);
  return container;
}

/**
 * Returns an SVG element with axes that cover the times [start, end], `values` and 0, and its two scales.
 * @param {number} width @param {number} height @param {number} start @param {number} end @param {number[]} values @param {(value: number) => string} formatValue
 */
function createAxes(width, height, start, end, values, formatValue) {
  const minimum = values.reduce((left, right) => Math.min(left, right), 0);
  const maximum = values.reduce((left, right) => Math.max(left, right), 0);
  const minimumStep = Math.max(maximum / 5 - minimum / 5 || 1, 1e-300);
  const magnitude = 10 ** Math.floor(Math.log10(minimumStep));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minimumStep) ?? 10);
  const firstTick = Math.floor(minimum / step);
  const lastTick = Math.max(Math.ceil(maximum / step), firstTick + 1);
  /** @param {number} time */
  const scaleTime = (time) => MARGIN.left + ((time - start) / (end - start)) * (width - MARGIN.left - MARGIN.right);
  /** @param {number} value */
  const scaleValue = (value) => MARGIN.top + ((lastTick - value / step) / (lastTick - firstTick)) * (height - MARGIN.top - MARGIN.bottom);

  const svg = createSVGElement("svg", { class: "chart", viewBox: `0 0 ${width} ${height}` });
  for (let tick = firstTick; tick <= lastTick; tick++) {
    const y = scaleValue(tick * step);
    svg.append(
      createSVGElement("line", { class: "grid", x1: MARGIN.left, x2: scaleTime(end), y1: y, y2: y }),
      createSVGElement("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, tick === 0 ? "0" : formatValue(tick * step)),
    );
  }
  const minimumTimeStep = (end - start) / Math.min((width - MARGIN.left - MARGIN.right) / MIN_TIME_LABEL_PIXELS, 10);
  const timeStep = TIME_STEPS_SECONDS.find((seconds) => seconds >= minimumTimeStep) ?? Math.ceil(minimumTimeStep / DAY_SECONDS) * DAY_SECONDS;
  for (let time = Math.ceil(start / timeStep) * timeStep; time <= end; time += timeStep) {
    const label = timeStep >= DAY_SECONDS ? formatDateTime(time).slice(0, 10) : formatTime(time).slice(0, timeStep < 60 ? 8 : 5);
    svg.append(createSVGElement("text", { x: scaleTime(time), y: height - 6, "text-anchor": "middle" }, label));
  }
  return { svg, scaleTime, scaleValue };
}

/**
 * Joins only points that are at most intervalSeconds apart, so a window without a result is a gap.
 * @param {Line[]} lines At least one has a point. @param {number} intervalSeconds @param {(value: number) => string} formatValue
 * @param {{start: number, end: number}} range The time axis covers it and all points.
 */
export const drawLineChart = (lines, intervalSeconds, formatValue, range) =>
  createResponsiveChart((width) => drawLines(width, lines, intervalSeconds, formatValue, range));

/**
 * @param {number} width @param {Line[]} lines @param {number} intervalSeconds @param {(value: number) => string} formatValue
 * @param {{start: number, end: number}} range
 */
function drawLines(width, lines, intervalSeconds, formatValue, range) {
  const height = width < 600 ? 240 : 320;
  const allPoints = lines.flatMap((line) => line.points).sort((left, right) => left.time - right.time);
  const start = Math.min(range.start, allPoints[0].time - intervalSeconds / 2);
  const end = Math.max(range.end, allPoints[allPoints.length - 1].time + intervalSeconds / 2);
  const { svg, scaleTime, scaleValue } = createAxes(width, height, start, end, allPoints.map((point) => point.value), formatValue);
  const radius = Math.max(2, Math.min(4, (scaleTime(intervalSeconds) - scaleTime(0)) / 3));

  const firstUnsealed = allPoints.at(allPoints.findLastIndex((point) => !point.isPartial) + 1);
  if (firstUnsealed) {
    const x = scaleTime(firstUnsealed.time - intervalSeconds / 2);
    svg.prepend(createSVGElement("rect", { class: "partial-region", x, y: MARGIN.top, width: scaleTime(end) - x, height: height - MARGIN.top - MARGIN.bottom }));
    svg.append(createSVGElement("text", { class: "partial-label", x: scaleTime(end) - 8, y: MARGIN.top + 16, "text-anchor": "end" }, "partial: may still change"));
  }
  for (const { colorClass, points } of lines.toReversed()) {
    const paths = { sealed: "", partial: "" };
    const markers = points.map((point, index) => {
      const [cx, cy, previous] = [scaleTime(point.time), scaleValue(point.value), points[index - 1]];
      if (previous && point.time - previous.time <= intervalSeconds) {
        paths[point.isPartial || previous.isPartial ? "partial" : "sealed"] += `M${scaleTime(previous.time)} ${scaleValue(previous.value)}L${cx} ${cy}`;
      }
      const attributes = { cx, cy, r: point.href ? radius : radius * 0.6, class: point.isPartial ? "partial" : "sealed" };
      const marker = createSVGElement("circle", attributes, createSVGElement("title", {}, point.tooltip));
      return point.href ? createSVGElement("a", { href: point.href }, marker) : marker;
    });
    svg.append(createSVGElement("g", { class: `line ${colorClass}` }, Object.entries(paths).map(([state, d]) => createSVGElement("path", { class: state, d })), markers));
  }
  return svg;
}

/** @param {Bar[]} bars In time order, and at least one. @param {number} intervalSeconds */
export const drawStackedBars = (bars, intervalSeconds) => createResponsiveChart((width) => drawBars(width, bars, intervalSeconds));

/** @param {number} chartWidth @param {Bar[]} bars @param {number} intervalSeconds */
function drawBars(chartWidth, bars, intervalSeconds) {
  const totals = bars.map((bar) => bar.segments.reduce((total, segment) => total + segment.value, 0));
  const { svg, scaleTime, scaleValue } = createAxes(chartWidth, 220, bars[0].time, bars[bars.length - 1].time + intervalSeconds, totals, formatRounded);
  const width = (scaleTime(intervalSeconds) - scaleTime(0)) * 0.88;
  for (const bar of bars) {
    let total = 0;
    const rectangles = bar.segments.map(({ colorClass, value }) => {
      total += value;
      return createSVGElement("rect", { class: colorClass, x: scaleTime(bar.time), y: scaleValue(total), width, height: scaleValue(0) - scaleValue(value) });
    });
    if (bar.isLowerBound) {
      const bounds = { x: scaleTime(bar.time), y: MARGIN.top, width, height: scaleValue(0) - MARGIN.top };
      rectangles.unshift(createSVGElement("rect", { class: "unknown", ...bounds }));
    }
    svg.append(createSVGElement("g", { class: bar.isPartial ? "bar partial" : "bar" }, createSVGElement("title", {}, bar.tooltip), rectangles));
  }
  return svg;
}
