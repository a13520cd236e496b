// @ts-check
import { addToChart } from "./chart.js";
import { badge, byId, count, element, withCode } from "./dom.js";

/**
 * @typedef {{node: number, shard: number, reachable: boolean, counters: Record<string, number>}} Shard
 * @typedef {{name: string, state: string, drained: boolean, owned: number, lagEntries: number,
 *   noticesOwed: number, shards: Shard[]}} Site
 * @typedef {{name: string, site: string, detail: string, action: string}} Alarm
 * @typedef {{seenFrom: string, subscribers: number, sites: Site[], owners: number[],
 *   links: {from: string, to: string, up: boolean}[], alarms: Alarm[], level?: number,
 *   processes: {name: string, site: string, version?: string}[]}} Status
 */

/** @param {Status} status @param {Status|undefined} before @param {number} seconds */
export function showCluster(status, before, seconds) {
  const rates = status.sites.map((site, i) => calls(site, before?.sites[i]) / seconds);
  const subscribers = status.sites.some(countsEveryone) ? count(status.subscribers) : "An unknown number of";
  byId("summary").textContent = `${subscribers} subscribers, seen from site ${status.seenFrom}`;
  byId("level").textContent = `Feature level ${status.level ?? "unknown"}`;
  byId("versions").replaceChildren(
    ...status.processes.map(({ name, version }) => badge(`${name} ${version ?? "unknown"}`, version ? "good" : "unknown")),
  );
  byId("alarms").replaceChildren(...status.alarms.map(alarmLine));
  byId("sites").replaceChildren(...status.sites.map((_, i) => siteCard(status, i, rates[i])));
  byId("links").replaceChildren(
    ...status.sites.flatMap((one, i) => status.sites.slice(i + 1).map((other) => linkBadge(status, one, other))),
  );
  byId("owners").replaceChildren(
    ...status.owners.map((owner, partition) => {
      const cell = element("span", owner < 0 ? "unowned" : `site${owner}`);
      cell.title = `Partition ${partition}: ${status.sites[owner]?.name ?? "no owner within reach"}`;
      return cell;
    }),
  );
  addToChart(rates);
}

/** @param {Site} site */
function answers(site) {
  return site.state !== "UNREACHABLE";
}

/** @param {Site} site */
function countsEveryone(site) {
  return site.state !== "RECOVERING" && answers(site) && site.shards.every((shard) => shard.reachable);
}

/** NaN if no shard has answered twice. One that has restarted adds nothing. @param {Site} site @param {Site|undefined} before */
function calls(site, before) {
  const known = site.shards
    .map(({ node, shard, counters }) => {
      const earlier = before?.shards.find((each) => each.node === node && each.shard === shard);
      return Math.max(0, counters.calls_total - (earlier?.counters.calls_total ?? NaN));
    })
    .filter(Number.isFinite);
  return known.length ? known.reduce((sum, each) => sum + each) : NaN;
}

/** @param {Alarm} alarm */
function alarmLine({ name, site, detail, action }) {
  return element(
    "p",
    "alarm",
    element("b", "", name),
    site ? ` at site ${site}: ` : ": ",
    ...withCode(`${detail}. `),
    element("span", "action", ...withCode(action)),
  );
}

/** @param {Status} status @param {Site} one @param {Site} other */
function linkBadge({ links }, one, other) {
  const link = links.find(({ from, to }) => from === one.name && to === other.name);
  const ends = `${one.name} – ${other.name}`;
  return link ? badge(`${ends} ${link.up ? "up" : "down"}`, link.up ? "good" : "bad") : badge(`${ends} unknown`, "unknown");
}

/** @param {Status} status @param {number} index @param {number} rate */
function siteCard(status, index, rate) {
  const site = status.sites[index];
  const agentless = status.alarms.some((alarm) => alarm.name === "NO_AGENT" && alarm.site === site.name);
  const state = (agentless ? "no agent" : site.state.toLowerCase()) + (site.drained ? ", drained" : "");
  // A partition with no owner within reach may be this site's.
  const owned = answers(site) || !status.owners.includes(-1) ? `Owns ${site.owned} partitions` : "What it owns is unknown";
  const up = site.shards.filter((shard) => shard.reachable).length;
  return element(
    "section",
    `card site${index}`,
    element("h2", "", `Site ${site.name} `, badge(state, state === "serving" ? "good" : "bad")),
    element("div", "", element("span", "figure", Number.isFinite(rate) ? count(rate) : "Unknown"), " requests a second"),
    element("div", "", owned, answers(site) ? `, ${up} of ${site.shards.length} shards up` : ""),
    element("div", "muted", backlog(status, site)),
  );
}

/** @param {Status} status @param {Site} site */
function backlog(status, site) {
  if (!answers(site)) {
    return `Does not answer site ${status.seenFrom}'s agent`;
  }
  return status.sites.filter(answers).length > 1
    ? `${count(site.lagEntries)} entries behind, ${count(site.noticesOwed)} notices owed`
    : "How far it is behind is unknown";
}
