import { renderPanel } from "./components.js";
import { createElement } from "./dom.js";
import { formatCompact } from "./format.js";
import uPlot from "./uplot.js";

const HEIGHT = 170;
const MIN_WINDOW_SECONDS = 60;
const MAX_WINDOW_SECONDS = 300;
/** Legible in both color schemes, because a canvas cannot use CSS variables. */
const SERIES_COLORS = ["#4678f5", "#e08a1e"];
const AXIS_STYLE = { stroke: "#7d899e", grid: { stroke: "#7d899e28", width: 1 }, ticks: { show: false } };

/** A live plot of the last minutes. */
export class TimeChart {
  /** @type {{timeSeconds: number, values: (number | null)[]}[]} */
  #points = [];
  #plot;

  /**
   * @param {string} title
   * @param {string} description
   * @param {string[]} seriesLabels
   */
  constructor(title, description, seriesLabels) {
    const container = createElement("div");
    this.element = renderPanel(title, createElement("p", { class: "muted" }, description), container);
    this.element.classList.add("chart");
    this.#plot = new uPlot(createOptions(seriesLabels), [[], ...seriesLabels.map(() => [])], container);
    new ResizeObserver(() => this.#plot.setSize({ width: container.clientWidth, height: HEIGHT })).observe(container);
  }

  /** @param {(number | null)[]} values one for each series; a null or missing value leaves a gap */
  addPoint(values) {
    const timeSeconds = Date.now() / 1000;
    this.#points = this.#points.filter((point) => point.timeSeconds > timeSeconds - MAX_WINDOW_SECONDS);
    this.#points.push({ timeSeconds, values });
    const columns = this.#plot.series
      .slice(1)
      .map((_, index) => this.#points.map((point) => point.values[index] ?? null));
    this.#plot.setData([this.#points.map((point) => point.timeSeconds), ...columns]);
  }
}

/**
 * @param {string[]} seriesLabels
 * @returns {uPlot.Options}
 */
function createOptions(seriesLabels) {
  return {
    width: 0,
    height: HEIGHT,
    cursor: { y: false, drag: { x: false } },
    tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), "Etc/UTC"),
    scales: {
      x: { range: ({ data: [times] }) => computeTimeRange(times[0]) },
      y: { range: (_plot, _min, max) => [0, (max || 1) * 1.15] },
    },
    axes: [
      { ...AXIS_STYLE, size: 28, space: 80, values: "{HH}:{mm}:{ss}" },
      { ...AXIS_STYLE, size: 42, values: (_plot, ticks) => ticks.map(formatCompact) },
    ],
    series: [{}, ...seriesLabels.map(createSeries)],
  };
}

/** @returns {[number, number]} */
function computeTimeRange(firstSeconds = Infinity) {
  const nowSeconds = Date.now() / 1000;
  return [Math.min(firstSeconds, nowSeconds - MIN_WINDOW_SECONDS), nowSeconds];
}

/**
 * @param {string} label
 * @param {number} index
 * @returns {uPlot.Series}
 */
function createSeries(label, index) {
  return {
    label,
    stroke: SERIES_COLORS[index],
    fill: `${SERIES_COLORS[index]}18`,
    width: 1.5,
    points: { show: true, size: 3 },
    value: (plot, value, seriesIndex, cursorIndex) =>
      formatCompact((cursorIndex === null ? plot.data[seriesIndex]?.at(-1) : value) ?? null),
  };
}
