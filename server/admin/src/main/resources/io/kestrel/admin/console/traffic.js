// @ts-check
import { badge, byId, count, fillTable } from "./dom.js";

/**
 * @typedef {{total: number, failed: number, declined: number}} Counts
 * @typedef {{overloaded: boolean, boundsMillis: number[],
 *   commands: (Counts & {command: string, buckets: number[]})[],
 *   peers: (Counts & {host: string, connections: number})[]}} Traffic
 */

/** Failing peers beyond this many take their place by rate, so that the busiest stay in sight too. */
const FAILING_FIRST = 5;

/** Counts are compared with those of some seconds before. @param {Traffic} traffic @param {Traffic} before @param {number} seconds */
export function showTraffic(traffic, before, seconds) {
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
  showPeers(traffic, before, seconds);
}

/** @param {Traffic} traffic @param {Traffic} before @param {number} seconds */
function showPeers(traffic, before, seconds) {
  const earlier = new Map(before.peers.map((peer) => [peer.host, peer]));
  const peers = traffic.peers.map((peer) => ({ ...peer, ...growth(peer, earlier.get(peer.host)) }));
  const failing = peers.filter((peer) => peer.failed).sort((a, b) => b.failed - a.failed);
  const connected = peers.filter((peer) => peer.connections).length;
  byId("peer-count").textContent = `(${connected} connected, ${peers.length - connected} gone, ${failing.length} failing)`;
  const wanted = /** @type {HTMLInputElement} */ (byId("peer-filter")).value.trim().toLowerCase();
  fillTable(
    "peers",
    ["Host", "Links", "Per second", "Declined", "Failed"],
    [...new Set([...failing.slice(0, FAILING_FIRST), ...peers.sort((a, b) => b.total - a.total)])]
      .filter((peer) => peer.host.includes(wanted))
      .map((peer) => [peer.host, peer.connections ? count(peer.connections) : badge("none", "bad"), ...cells(peer, seconds)]),
  );
}

/** @param {Counts} now @param {Counts|undefined} then @returns {Counts} */
function growth(now, then) {
  /** A restart sets the counts back. @param {keyof Counts} key */
  const of = (key) => Math.max(0, now[key] - (then?.[key] ?? 0));
  return { total: of("total"), declined: of("declined"), failed: of("failed") };
}

/** @param {Counts} counts @param {number} seconds */
function cells({ total, declined, failed }, seconds) {
  /** A rare event is not rounded away. @param {number} events */
  const rate = (events) => (events && events < seconds ? (events / seconds).toPrecision(1) : count(events / seconds));
  return [rate(total), rate(declined), failed ? badge(rate(failed), "bad") : rate(failed)];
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
