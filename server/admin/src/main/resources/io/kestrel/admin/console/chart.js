// @ts-check
import { byId, count, shape } from "./dom.js";

const SPAN_MILLIS = 60_000;
const PLOT = { left: 55, right: 595, top: 10, bottom: 150 };

/** Polls that are further apart than this have a gap between them. */
const GAP_MILLIS = 3000;

/** Each site's rate, oldest first; NaN where it is unknown. @type {{millis: number, rates: number[]}[]} */
let history = [];

/** @param {number[]} rates */
export function addToChart(rates) {
  const now = performance.now();
  history = [...history.filter(({ millis }) => now - millis <= SPAN_MILLIS), { millis: now, rates }];
  const highest = Math.max(10, ...history.flatMap((sample) => sample.rates).filter(Number.isFinite));
  const step = 10 ** Math.floor(Math.log10(highest));
  const top = Math.ceil(highest / step) * step;
  /** @param {number} rate */
  const y = (rate) => PLOT.bottom - (rate / top) * (PLOT.bottom - PLOT.top);
  /** @param {number} millis */
  const x = (millis) => PLOT.right - ((now - millis) / SPAN_MILLIS) * (PLOT.right - PLOT.left);
  /** @param {number} site */
  const line = (site) =>
    history
      .filter((sample) => Number.isFinite(sample.rates[site]))
      .map(({ millis, rates }, i, known) => {
        const joined = i > 0 && millis - known[i - 1].millis <= GAP_MILLIS;
        return `${joined ? "L" : "M"}${x(millis)},${y(rates[site])}`;
      })
      .join("");
  byId("chart").replaceChildren(
    ...[0, top / 2, top].flatMap((rate) => [
      shape("line", { x1: PLOT.left, x2: PLOT.right, y1: y(rate), y2: y(rate) }),
      shape("text", { x: PLOT.left - 6, y: y(rate) + 4, "text-anchor": "end" }, count(rate)),
    ]),
    shape("text", { x: PLOT.left, y: PLOT.bottom + 16 }, "a minute ago"),
    shape("text", { x: PLOT.right, y: PLOT.bottom + 16, "text-anchor": "end" }, "now"),
    ...rates.map((_, site) => shape("path", { class: `site${site}`, d: line(site) })),
  );
}
