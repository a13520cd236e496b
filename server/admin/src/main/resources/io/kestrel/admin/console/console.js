// @ts-check
import { ApiError, call } from "./api.js";
import { showCluster } from "./cluster.js";
import { byId } from "./dom.js";
import { startSubscriberPanel } from "./subscriber.js";
import { showTraffic } from "./traffic.js";

const POLL_MILLIS = 1000;

/** @type {{status: import("./cluster.js").Status, traffic: import("./traffic.js").Traffic, millis: number}|undefined} */
let last;

/** @param {string} message empty for none */
function showTrouble(message) {
  byId("trouble").textContent = message;
  byId("trouble").hidden = !message;
}

/** @param {boolean} signedIn */
function showSignedIn(signedIn) {
  byId("sign-in").hidden = signedIn;
  byId("sign-out").hidden = /** @type {HTMLElement} */ (document.querySelector("main")).hidden = !signedIn;
}

async function poll() {
  const millis = performance.now();
  try {
    const [status, traffic] = await Promise.all([call("status"), call("traffic")]);
    const before = last ?? { status, traffic, millis: millis - POLL_MILLIS };
    const seconds = (millis - before.millis) / 1000;
    showCluster(status, before.status, seconds);
    showTraffic(traffic, before.traffic, seconds);
    last = { status, traffic, millis };
    showTrouble("");
    showSignedIn(true);
  } catch (error) {
    if (error instanceof ApiError && error.status === 401) {
      sessionStorage.removeItem("token");
      showTrouble("That token is not valid.");
      showSignedIn(false);
      return;
    }
    showTrouble("This agent does not answer, so what is shown is old. Try another site's console.");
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
byId("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem("token");
  location.reload();
});
startSubscriberPanel();
if (sessionStorage.getItem("token")) {
  poll();
} else {
  showSignedIn(false);
}
