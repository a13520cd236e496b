// @ts-check
import { badge, byId, count, element, shape } from "./dom.js";

/**
 * @typedef {{node: number, shard: number, reachable: boolean, counters: Record<string, number>}} Shard
 * @typedef {{name: string, state: string, drained: boolean, owned: number, lagEntries: number,
 *   noticesOwed: number, shards: Shard[]}} Site
 * @typedef {{seenFrom: string, subscribers: number, sites: Site[], owners: number[],
 *   links: {from: string, to: string, up: boolean}[],
 *   alarms: {name: string, site: string, detail: string}[]}} Status
 */

const SAMPLES = 60;
const PLOT = { left: 55, right: 595, top: 10, bottom: 150 };

/** Each site's rate, oldest first. @type {number[][]} */
const history = [];

/** @param {Status} status @param {Status} before @param {number} seconds */
export function showCluster(status, before, seconds) {
  const rates = status.sites.map((site, i) => calls(site, before.sites[i]) / seconds);
  if (status !== before && history.push(rates) > SAMPLES) {
    history.shift();
  }
  byId("summary").textContent = `${count(status.subscribers)} subscribers, seen from site ${status.seenFrom}`;
  byId("alarms").replaceChildren(
    ...status.alarms.map(({ name, site, detail }) =>
      element("p", "alarm", element("b", "", name), site ? ` at site ${site}: ` : ": ", detail),
    ),
  );
  byId("sites").replaceChildren(...status.sites.map((site, i) => siteCard(site, i, rates[i])));
  byId("links").replaceChildren(
    ...status.links.map(({ from, to, up }) => badge(`${from} – ${to} ${up ? "up" : "down"}`, up)),
  );
  byId("owners").replaceChildren(
    ...status.owners.map((owner, partition) => {
      const cell = element("span", `site${owner}`);
      cell.title = `Partition ${partition}: ${status.sites[owner]?.name ?? "no owner"}`;
      return cell;
    }),
  );
  drawChart(status.sites.length);
}

/** A shard that was silent, or has restarted, adds nothing. @param {Site} site @param {Site} before */
function calls(site, before) {
  return site.shards.reduce((sum, { node, shard, counters }) => {
    const earlier = before.shards.find((each) => each.node === node && each.shard === shard);
    return sum + Math.max(0, counters.calls_total - (earlier?.counters.calls_total ?? NaN) || 0);
  }, 0);
}

/** @param {Site} site @param {number} index @param {number} rate */
function siteCard(site, index, rate) {
  const up = site.shards.filter((shard) => shard.reachable).length;
  const state = site.state.toLowerCase() + (site.drained ? ", drained" : "");
  return element(
    "section",
    `card site${index}`,
    element("h2", "", `Site ${site.name} `, badge(state, state === "serving")),
    element("div", "", element("span", "figure", count(rate)), " requests a second"),
    element("div", "", `Owns ${site.owned} partitions, ${up} of ${site.shards.length} shards up`),
    element("div", "muted", up ? `${count(site.lagEntries)} entries behind, ${count(site.noticesOwed)} notices owed` : ""),
  );
}

/** @param {number} sites */
function drawChart(sites) {
  const highest = Math.max(10, ...history.flat());
  const step = 10 ** Math.floor(Math.log10(highest));
  const top = Math.ceil(highest / step) * step;
  /** @param {number} rate */
  const y = (rate) => PLOT.bottom - (rate / top) * (PLOT.bottom - PLOT.top);
  /** @param {number} sample */
  const x = (sample) => PLOT.right - ((history.length - 1 - sample) / (SAMPLES - 1)) * (PLOT.right - PLOT.left);
  byId("chart").replaceChildren(
    ...[0, top / 2, top].flatMap((rate) => [
      shape("line", { x1: PLOT.left, x2: PLOT.right, y1: y(rate), y2: y(rate) }),
      shape("text", { x: PLOT.left - 6, y: y(rate) + 4, "text-anchor": "end" }, count(rate)),
    ]),
    shape("text", { x: PLOT.left, y: PLOT.bottom + 16 }, "a minute ago"),
    shape("text", { x: PLOT.right, y: PLOT.bottom + 16, "text-anchor": "end" }, "now"),
    ...Array.from({ length: sites }, (_, site) =>
      shape("polyline", {
        class: `site${site}`,
        points: history.map((rates, sample) => `${x(sample)},${y(rates[site])}`).join(" "),
      }),
    ),
  );
}
