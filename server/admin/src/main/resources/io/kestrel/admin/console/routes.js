// @ts-check
import { badge, byId, count, fillTable } from "./dom.js";
import { rate } from "./traffic.js";

/**
 * @typedef {{host: string, priority: number, weight: number, sites: string[], answered: number, failed: number,
 *   waitMillis: number, reductionPercent: number}} Target
 * @typedef {{name: string, undelivered: number, targets: Target[]}} Route
 */

/** Counts are compared with those of some seconds before. @param {Route[]} routes @param {Route[]} before @param {number} seconds */
export function showRoutes(routes, before, seconds) {
  /** @param {number} now @param {number} then */
  const trouble = (now, then) => (now > then ? badge(rate(now - then, seconds), "bad") : "0");
  byId("routing").hidden = !routes.length;
  fillTable(
    "routes",
    ["Route", "Undelivered", "Target", "State", "Priority", "Weight", "Per second", "Failed", "Wait"],
    routes.flatMap((route) => {
      const earlier = before.find((each) => each.name === route.name) ?? route;
      return route.targets.map((target, i) => {
        const then = earlier.targets.find((each) => each.host === target.host) ?? target;
        return [
          ...(i ? ["", ""] : [route.name, trouble(route.undelivered, earlier.undelivered)]),
          target.host,
          state(target),
          count(target.priority),
          count(target.weight),
          rate(Math.max(0, target.answered - then.answered), seconds),
          trouble(target.failed, then.failed),
          target.answered > then.answered ? `${count(target.waitMillis)} ms` : "–",
        ];
      });
    }),
  );
}

/** @param {Target} target */
function state({ sites, reductionPercent }) {
  if (!sites.length) {
    return badge("down", "bad");
  }
  return reductionPercent ? badge(`asks for ${reductionPercent}% less`, "bad") : badge(`up at ${sites.join(", ")}`, "good");
}
