// @ts-check
import { call, hasStatus, UNAUTHORIZED, UNAVAILABLE } from "./api.js";
import { mayDropText, startCataloguePanel } from "./catalogue.js";
import { showCluster } from "./cluster.js";
import { byId } from "./dom.js";
import { showRoutes } from "./routes.js";
import { mayDropEdits, showReach, showRights, startSubscriberPanel } from "./subscriber.js";
import { showTraffic } from "./traffic.js";

const POLL_MILLIS = 1000;

/** A frozen agent refuses nothing, so its silence must count too. */
const SILENCE_MILLIS = 4000;

/** This agent's rates are taken over this many polls, so that the order of its peers holds still. */
const TRAFFIC_POLLS = 5;

/** Oldest first. @type {{status: import("./cluster.js").Status & {routes: import("./routes.js").Route[]}, traffic: import("./traffic.js").Traffic, millis: number}[]} */
let polls = [];

/** @param {string} message empty for none */
function showTrouble(message) {
  byId("trouble").textContent = message;
  byId("trouble").hidden = !message;
}

/** @param {boolean} signedIn */
function showSignedIn(signedIn) {
  byId("sign-in").hidden = signedIn;
  byId("sign-out").hidden = byId("holder").hidden = /** @type {HTMLElement} */ (document.querySelector("main")).hidden = !signedIn;
}

/** Only a new page is sure to hold nothing that the token has seen. @param {string} why */
function signOut(why) {
  sessionStorage.removeItem("token");
  sessionStorage.setItem("signedOut", why);
  location.reload();
}

function showSilence() {
  if (!document.body.classList.contains("stale")) {
    showTrouble(`This agent has not answered since ${new Date().toLocaleTimeString()}, so what is shown is old. Open another site's console.`);
    document.body.classList.add("stale");
  }
  polls = [];
}

/** @param {number} millis */
async function pollCluster(millis) {
  const [status, traffic, { peers }] = await Promise.all(["status", "traffic", "peers"].map((path) => call(path)));
  const last = polls.at(-1);
  showCluster(status, last?.status, (millis - (last?.millis ?? NaN)) / 1000);
  showReach((partition) => status.owners[partition] >= 0);
  if (last) {
    const seconds = (millis - polls[0].millis) / 1000;
    showTraffic(traffic, polls[0].traffic, seconds, peers);
    showRoutes(status.routes, polls[0].status.routes, seconds);
  }
  polls = [...polls, { status, traffic, millis }].slice(-TRAFFIC_POLLS);
}

async function poll() {
  const millis = performance.now();
  const silence = setTimeout(showSilence, SILENCE_MILLIS);
  try {
    const token = await call("token");
    showRights(token);
    if (token.imsiPrefixes.length === 0) {
      await pollCluster(performance.now());
    } else {
      // A tenant sees no owners, but its token is judged only while a site within reach serves.
      showReach(() => true);
    }
    document.body.classList.remove("stale");
    showTrouble("");
    showSignedIn(true);
  } catch (error) {
    if (hasStatus(error, UNAUTHORIZED)) {
      const expiry = /expired at \S+/.exec(/** @type {Error} */ (error).message);
      signOut(`That token is not valid${expiry ? `: it ${expiry[0]}` : ""}.`);
      return;
    }
    showSilence();
    if (hasStatus(error, UNAVAILABLE)) {
      showReach(() => false);
      const old = byId("holder").hidden ? "" : ", so what is shown is old";
      showTrouble(`This site is cut off, or its nodes do not answer${old}. Its agent says: ${/** @type {Error} */ (error).message}.`);
    }
    byId("sign-out").hidden = false;
  } finally {
    clearTimeout(silence);
  }
  setTimeout(poll, millis + POLL_MILLIS - performance.now());
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const field = /** @type {HTMLInputElement} */ (byId("token"));
  sessionStorage.setItem("token", field.value.trim());
  field.value = "";
  byId("sign-in").hidden = true;
  poll();
});
byId("sign-out").addEventListener("click", () => mayDropEdits() && mayDropText() && signOut(""));
// The tab may have another user by the time that Back leads here.
addEventListener("pagehide", () => (document.body.hidden = true));
addEventListener("pageshow", (event) => event.persisted && location.reload());
startSubscriberPanel();
startCataloguePanel();
if (sessionStorage.getItem("token")) {
  poll();
} else {
  showTrouble(sessionStorage.getItem("signedOut") ?? "");
  sessionStorage.removeItem("signedOut");
  showSignedIn(false);
  byId("token").focus();
}
