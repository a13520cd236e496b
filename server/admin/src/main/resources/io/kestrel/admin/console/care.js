// @ts-check
import { call } from "./api.js";
import { byId, count, fillTable } from "./dom.js";
import { plainNumber } from "./lookup.js";

/** @typedef {import("./lookup.js").Subscriber} Subscriber */

const MOST_ROWS = 50;
const COUNT_MILLIS = 600_000;
const filter = /** @type {HTMLFormElement} */ (byId("filter"));

/** Only the latest search may fill the table. */
let asked = 0;

/** @param {Subscriber} [subscriber] */
export function showCare(subscriber) {
  byId("care").innerText = subscriber ? linesAbout(subscriber).filter(Boolean).join("\n") : "";
}

/** @param {Subscriber} subscriber */
function linesAbout({ iccid, status, swappedTo, state, staticAddresses = {} }) {
  const refusal = state.lastRefusal;
  return [
    iccid && `ICCID ${iccid}`,
    ...Object.entries(staticAddresses).map(([apn, address]) => `Static address on ${apn}: ${address}`),
    status === "stock" && "This SIM is in stock, and gets no service.",
    status === "swapping" && `Its swap to ${swappedTo} has not ended. Swap it again.`,
    status === "swapped" && `This SIM was swapped to ${swappedTo}.`,
    state.scscf && `In the IMS: ${state.imsState} at ${state.scscf}`,
    ...(state.ims?.servingNodes ?? []).map(
      (each) => `${each.purged ? "Purged" : "Served"} by the ${each.kind} ${each.host}${each.roamingIn ? `, roaming in ${each.roamingIn}` : ""}`,
    ),
    ...(state.ims?.repositoryData ?? []).map(
      (each) => `Repository data: ${each.serviceIndication}, sequence number ${each.sequenceNumber}`,
    ),
    state.registeredAt &&
      `Last registered on LTE at ${state.registeredAt}, in network ${state.visitedPlmn}, by ${state.rat}, with device ${state.imeisv ?? "unknown"}`,
    refusal &&
      `Last refused on LTE at ${refusal.time}, in network ${refusal.visitedPlmn}, through ${refusal.mme ?? "an MME"}: ${refusal.reason} (${refusal.result})`,
  ];
}

/** @param {Subscriber["state"]} state @param {string} kind */
export function nodeOf(state, kind) {
  return state.ims?.servingNodes?.find((each) => each.kind === kind);
}

/** @param {Subscriber["state"]} state */
export function servingNodes(state) {
  return [state.mme, nodeOf(state, "amf")?.host].filter(Boolean).join(", ") || "none";
}

/** Whether every node that had the phone has dropped it. @param {Subscriber["state"]} state */
export function isPurged(state) {
  const amf = nodeOf(state, "amf");
  return amf ? amf.purged && (state.purged || !state.mme) : state.purged;
}

export function clearMatches() {
  asked++;
  byId("listed").replaceChildren();
  byId("matches").textContent = "";
}

/** 00 may begin an IMSI or stand for a plus, and is tried in that order. @returns {Promise<void>} */
export async function listMatches(prefix = plainNumber(filter.ofPrefix.value)) {
  clearMatches();
  const turn = asked;
  const query = new URLSearchParams(
    [
      ["profile", filter.ofProfile.value.trim()],
      ["barred", filter.ofBar.value],
      ["status", filter.ofStatus.value],
      ["mme", filter.ofMme.value.trim()],
      ["iccid", plainNumber(filter.ofIccid.value)],
      [prefix.startsWith("+") ? "numberPrefix" : "prefix", prefix],
    ].filter(([, value]) => value),
  );
  /** @param {string} text */
  const say = (text) => turn === asked && (byId("matches").textContent = text);
  say("Looking…");
  try {
    /** @type {Subscriber[]} */
    const found = [];
    const withheld = new Set();
    let next = "0-0";
    const mayList = document.body.dataset.role !== "care" || query.has("iccid");
    while (mayList && next && found.length < MOST_ROWS) {
      const page = await call(`subscribers?limit=${MOST_ROWS - found.length}&cursor=${next}&${query}`);
      if (turn !== asked) {
        return;
      }
      found.push(...page.subscribers);
      page.withheld?.forEach(withheld.add, withheld);
      next = page.next;
      fillTable("listed", ["IMSI", "MSISDN", "Profile", "Barred", "Status", "MME on LTE"], found.map(cellsOf));
    }
    const total = next ? (await call(`subscribers:count?${query}`, { signal: AbortSignal.timeout(COUNT_MILLIS) })).count : found.length;
    if (total === 0 && turn === asked && /^00[1-9]/.test(prefix)) {
      return listMatches(prefix.replace("00", "+"));
    }
    const rest = withheld.size > 0 ? ` A bug withholds ${[...withheld].join(", ")}.` : "";
    say(`${count(total)} found, ${mayList ? `${found.length} shown` : "and the role care lists only by ICCID"}.${rest}`);
  } catch (error) {
    say(/** @type {Error} */ (error).message);
  }
}

/** @param {Subscriber} subscriber */
function cellsOf({ imsi, msisdn = "none", profile, barred, status = "active", state }) {
  return [imsi, msisdn, profile, barred ? "yes" : "no", status, state.mme ?? "none"];
}
