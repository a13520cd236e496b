// @ts-check
import { ApiError, call } from "./api.js";
import { byId, count, fillTable } from "./dom.js";

/**
 * @typedef {{imsi: string, msisdn?: string, profile: string, barred: boolean, version: number,
 *   state: {mme?: string, nextSeq: number, noticesOwed: string[]}}} Subscriber
 * @typedef {{site: string, subscriber?: Subscriber, error?: string}} Copy
 */

const form = /** @type {HTMLFormElement} */ (byId("edit"));

/** @type {Subscriber} */
let shown;

export function startSubscriberPanel() {
  onSubmit("find", async () => {
    byId("subscriber").hidden = true;
    await show(await find(/** @type {HTMLInputElement} */ (byId("query")).value.replace(/\s/g, "")));
    return "";
  });
  onSubmit("edit", async () => {
    const changes = {
      msisdn: form.msisdn.value.trim(),
      profile: form.profile.value,
      barred: form.barred.checked,
      k: form.k.value.trim() || undefined,
      opc: form.opc.value.trim() || undefined,
    };
    const path = `subscribers/${shown.imsi}`;
    await call(path, { method: "PATCH", body: JSON.stringify(changes), headers: { "If-Match": `"${shown.version}"` } });
    await show(await call(path));
    return "Saved at two sites.";
  });
}

/** @param {string} id @param {() => Promise<string>} action gives the message for success */
function onSubmit(id, action) {
  byId(id).addEventListener("submit", async (event) => {
    event.preventDefault();
    const outcome = byId("outcome");
    outcome.className = outcome.textContent = "";
    try {
      outcome.textContent = await action();
    } catch (error) {
      outcome.className = "badge bad";
      outcome.textContent = /** @type {Error} */ (error).message;
    }
  });
}

/** Tries the digits as an IMSI, then as a number. @param {string} query @returns {Promise<Subscriber>} */
async function find(query) {
  if (/^\d{6,15}$/.test(query)) {
    try {
      return await call(`subscribers/${query}`);
    } catch (error) {
      if (!(error instanceof ApiError && error.status === 404)) {
        throw error;
      }
    }
  }
  if (!/^\+?\d{1,15}$/.test(query)) {
    throw new Error(`${query} is neither an IMSI nor an MSISDN`);
  }
  return call(`numbers/${query.replace("+", "")}`);
}

/** @param {Subscriber} subscriber */
async function show(subscriber) {
  /** @type {[{partition: number, owner?: string, sites: Copy[]}, {profiles: {name: string}[]}]} */
  const [copies, { profiles }] = await Promise.all([call(`subscribers/${subscriber.imsi}/sites`), call("profiles")]);
  shown = subscriber;
  byId("identity").textContent =
    `IMSI ${subscriber.imsi}, in partition ${copies.partition}, owned by ${copies.owner ? `site ${copies.owner}` : "nobody"}`;
  fillTable(
    "copies",
    ["Site", "Version", "MME", "Next SEQ", "Notices owed to"],
    copies.sites.map(({ site, subscriber: copy, error }) =>
      copy
        ? [site, count(copy.version), copy.state.mme ?? "none", count(copy.state.nextSeq), copy.state.noticesOwed.join(", ") || "nobody"]
        : [site, "–", `(${error})`, "–", "–"],
    ),
  );
  form.reset();
  form.profile.replaceChildren(...profiles.map(({ name }) => new Option(name)));
  form.profile.value = subscriber.profile;
  form.msisdn.value = subscriber.msisdn ?? "";
  form.barred.checked = subscriber.barred;
  byId("subscriber").hidden = false;
}
