// @ts-check
import { badge, byId, count, fillTable } from "./dom.js";

/**
 * @typedef {{total: number, failed: number, declined: number}} Counts
 * @typedef {{overloaded: boolean, boundsMillis: number[],
 *   commands: (Counts & {command: string, buckets: number[]})[],
 *   peers: (Counts & {host: string, connections: number})[]}} Traffic
 * @typedef {{host: string, state: "UP"|"SILENT"|"GONE", since: string}} Peer as all agents see it
 */

/** Of the gone, the silent and the failing peers, those beyond this many take their place by rate, so that the busiest stay in sight too. */
const FAILING_FIRST = 5;

/** Counts are compared with those of some seconds before. @param {Traffic} traffic @param {Traffic} before @param {number} seconds @param {Peer[]} known */
export function showTraffic(traffic, before, seconds, known) {
  byId("overloaded").hidden = !traffic.overloaded;
  fillTable(
    "commands",
    ["Command", "Per second", "Declined", "Failed", "p50", "p99"],
    traffic.commands.map((now) => {
      const then = before.commands.find((each) => each.command === now.command);
      const buckets = now.buckets.map((n, i) => n - (then?.buckets[i] ?? 0));
      const waits = [0.5, 0.99].map((share) => percentile(buckets, traffic.boundsMillis, share));
      return [now.command.replaceAll("_", " "), ...cells(growth(now, then), seconds), ...waits];
    }),
  );
  showPeers(traffic, before, seconds, known);
}

/** @param {Traffic} traffic @param {Traffic} before @param {number} seconds @param {Peer[]} known */
function showPeers(traffic, before, seconds, known) {
  const states = new Map(known.map((peer) => [peer.host, peer]));
  const earlier = new Map(before.peers.map((peer) => [peer.host, peer]));
  // The alarm also counts those that only other agents have seen.
  const counted = new Set(traffic.peers.map((peer) => peer.host));
  const missed = known
    .filter(({ host, state }) => state === "GONE" && !counted.has(host))
    .map(({ host }) => ({ host, connections: 0, total: 0, declined: 0, failed: 0 }));
  const peers = [...traffic.peers, ...missed].map((peer) => ({ state: "", since: "", ...states.get(peer.host), ...peer, ...growth(peer, earlier.get(peer.host)) }));
  const failing = peers.filter((peer) => peer.failed).sort((a, b) => b.failed - a.failed);
  const gone = peers.filter((peer) => peer.state === "GONE").sort((a, b) => b.since.localeCompare(a.since));
  const silent = peers.filter((peer) => peer.state === "SILENT");
  const troubled = [gone, silent, failing].flatMap((kind) => kind.slice(0, FAILING_FIRST));
  const connected = peers.filter((peer) => peer.connections).length;
  byId("peer-count").textContent = `(${connected} connected, ${gone.length} gone, ${new Set([...silent, ...failing]).size} failing)`;
  const wanted = /** @type {HTMLInputElement} */ (byId("peer-filter")).value.trim().toLowerCase();
  fillTable(
    "peers",
    ["Host", "Links", "Per second", "Declined", "Failed"],
    [...new Set([...troubled, ...peers.sort((a, b) => b.total - a.total)])]
      .filter((peer) => peer.host.includes(wanted))
      .map((peer) => [peer.host, links(peer), ...cells(peer, seconds)]),
  );
}

/** @param {{state: string, connections: number}} peer */
function links({ state, connections }) {
  if (state === "GONE" || state === "SILENT") {
    return badge(state === "GONE" ? "gone" : "no answers", "bad");
  }
  return connections ? count(connections) : badge(state ? "elsewhere" : "none", "unknown");
}

/** @param {Counts} now @param {Counts|undefined} then @returns {Counts} */
function growth(now, then) {
  /** A restart sets the counts back. @param {keyof Counts} key */
  const of = (key) => Math.max(0, now[key] - (then?.[key] ?? 0));
  return { total: of("total"), declined: of("declined"), failed: of("failed") };
}

/** @param {Counts} counts @param {number} seconds */
function cells({ total, declined, failed }, seconds) {
  return [rate(total, seconds), rate(declined, seconds), failed ? badge(rate(failed, seconds), "bad") : "0"];
}

/** A rare event is not rounded away. @param {number} events @param {number} seconds */
export function rate(events, seconds) {
  return events && events < seconds ? (events / seconds).toPrecision(1) : count(events / seconds);
}

/** @param {number[]} buckets @param {number[]} bounds @param {number} share */
function percentile(buckets, bounds, share) {
  let left = share * buckets.reduce((sum, n) => sum + n, 0);
  if (left <= 0) {
    return "–";
  }
  const bucket = buckets.findIndex((n) => (left -= n) <= 0);
  return bucket < bounds.length ? `≤ ${bounds[bucket]} ms` : `> ${bounds.at(-1)} ms`;
}
