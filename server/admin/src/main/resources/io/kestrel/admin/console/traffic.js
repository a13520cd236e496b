// @ts-check
import { byId, count, fillTable } from "./dom.js";

/**
 * @typedef {{total: number, failed: number}} Counts
 * @typedef {{overloaded: boolean, boundsMillis: number[],
 *   commands: (Counts & {command: string, buckets: number[]})[],
 *   peers: (Counts & {host: string, connections: number})[]}} Traffic
 */

/** @param {Traffic} traffic @param {Traffic} before @param {number} seconds */
export function showTraffic(traffic, before, seconds) {
  /** @param {Counts} now @param {Counts|undefined} then */
  const rates = (now, then) =>
    [now.total - (then?.total ?? 0), now.failed - (then?.failed ?? 0)].map((n) => count(Math.max(0, n) / seconds));

  byId("overloaded").hidden = !traffic.overloaded;
  fillTable(
    "commands",
    ["Command", "Per second", "Failed", "p50", "p99"],
    traffic.commands.map((now) => {
      const then = before.commands.find((each) => each.command === now.command);
      const buckets = now.buckets.map((n, i) => n - (then?.buckets[i] ?? 0));
      const waits = [0.5, 0.99].map((share) => percentile(buckets, traffic.boundsMillis, share));
      return [now.command.replaceAll("_", " "), ...rates(now, then), ...waits];
    }),
  );

  const earlier = new Map(before.peers.map((peer) => [peer.host, peer]));
  byId("peer-count").textContent = `(${traffic.peers.filter((peer) => peer.connections).length} connected)`;
  fillTable(
    "peers",
    ["Host", "Links", "Per second", "Failed"],
    traffic.peers
      .toSorted((a, b) => b.total - a.total)
      .map((peer) => [peer.host, count(peer.connections), ...rates(peer, earlier.get(peer.host))]),
  );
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
