// @ts-check
import { call, hasStatus, NO_ANSWER, NOT_FOUND, PRECONDITION_FAILED, UNAVAILABLE } from "./api.js";
import { byId, count, fillTable } from "./dom.js";
import { lookUp, plainNumber, read } from "./lookup.js";

/**
 * @typedef {import("./lookup.js").Found} Found
 * @typedef {{found?: Found, profiles: string[]}} View without a subscriber, the form for a new one
 */

const panel = /** @type {HTMLFieldSetElement} */ (byId("panel"));
const form = /** @type {HTMLFormElement} */ (byId("edit"));

/** Whom the form is for; nobody, if it adds one. @type {import("./lookup.js").Subscriber|undefined} */
let shown;

/** Counts what the operator has asked to see. Only the latest may fill the form, whichever is answered last. */
let asked = 0;

/** The subscriber that the Reload button reads. */
let doubted = "";

/** What the form was filled from. @type {Found|undefined} */
let source;

/** Whom a change may have been stored for, since the form was filled. @type {Set<string>} */
const inDoubt = new Set();

/** Marks a subscriber whose owner has gone out of reach since it was read. @param {number[]} owners */
export function showOwners(owners) {
  markUnconfirmed(!!source && (!source.confirmed || owners[source.copies.partition] < 0));
}

/** @param {boolean} unconfirmed */
function markUnconfirmed(unconfirmed) {
  /** @type {HTMLFieldSetElement} */ (byId("changes")).disabled = unconfirmed;
  byId("unconfirmed").hidden = !unconfirmed;
}

export function startSubscriberPanel() {
  on("find", "submit", () => open(() => lookUp(/** @type {HTMLInputElement} */ (byId("query")).value)));
  on("new", "click", () => open(async () => undefined));
  on("reload", "click", () => reopen(doubted));
  on("edit", "submit", () => (shown ? save(shown) : add()));
  on("delete", "click", () => shown && remove(shown));
}

/** @param {string} id @param {string} type @param {() => unknown} action */
function on(id, type, action) {
  byId(id).addEventListener(type, (event) => {
    event.preventDefault();
    action();
  });
}

/** @param {string} text @param {"good"|"bad"|"muted"} tone @param {string} [reload] an IMSI to offer to read again */
function say(text, tone, reload = "") {
  byId("outcome").textContent = text;
  byId("outcome").className = tone;
  byId("reload").hidden = !reload;
  doubted = reload;
}

/** @param {() => Promise<Found|undefined>} find @param {string} [done] a change that has just been stored */
async function open(find, done = "") {
  const turn = ++asked;
  byId("subscriber").hidden = true;
  say(done || "Looking…", done ? "good" : "muted");
  try {
    const found = await find();
    // The profiles are read through their owners, and only a change needs them.
    const profiles = found?.confirmed === false ? [found.subscriber.profile] : await profileNames(found);
    if (turn === asked) {
      show({ found, profiles });
      say(done, "good");
    }
  } catch (error) {
    if (turn === asked) {
      const { message } = /** @type {Error} */ (error);
      say(done ? `${done} It cannot be shown again: ${message}.` : message, done ? "good" : "bad");
    }
  }
}

/** @param {string} imsi @param {string} [done] */
function reopen(imsi, done) {
  return open(() => read(`subscribers/${imsi}`), done);
}

/** @param {Found|undefined} found @returns {Promise<string[]>} */
async function profileNames(found) {
  try {
    return (await call("profiles")).profiles.map((/** @type {{name: string}} */ { name }) => name);
  } catch (error) {
    if (found && hasStatus(error, UNAVAILABLE)) {
      return [found.subscriber.profile];
    }
    throw error;
  }
}

function fields() {
  return {
    msisdn: plainNumber(form.msisdn.value),
    profile: form.profile.value,
    barred: form.barred.checked,
    k: form.k.value.trim() || undefined,
    opc: form.opc.value.trim() || undefined,
  };
}

/** @param {import("./lookup.js").Subscriber} subscriber */
async function save({ imsi, version }) {
  if (await change(imsi, "PATCH", { "If-Match": `"${version}"` }, fields())) {
    await reopen(imsi, `Saved ${imsi} at two sites.`);
  }
}

async function add() {
  const imsi = plainNumber(form.imsi.value);
  if (!/^\d+$/.test(imsi)) {
    say("An IMSI has only digits.", "bad");
    return;
  }
  const body = { ...fields(), amf: form.amf.value.trim(), sqn: form.sqn.valueAsNumber };
  if (await change(imsi, "PUT", { "If-None-Match": "*" }, body)) {
    await reopen(imsi, `Added ${imsi} at two sites.`);
  }
}

/** @param {import("./lookup.js").Subscriber} subscriber */
async function remove({ imsi, msisdn, version }) {
  const question = `Delete ${imsi}${msisdn ? ` (+${msisdn})` : ""}? Its phone is cut off, and its keys are gone for good.`;
  if (confirm(question) && (await change(imsi, "DELETE", { "If-Match": `"${version}"` }))) {
    byId("subscriber").hidden = true;
    say(`Deleted ${imsi} at two sites.`, "good");
  }
}

/**
 * Tells whether a change is known to be stored. Nothing else can be asked meanwhile, so its outcome is always seen.
 * @param {string} imsi @param {string} method @param {Record<string, string>} headers @param {object} [body]
 */
async function change(imsi, method, headers, body) {
  panel.disabled = true;
  say(`Changing ${imsi}…`, "muted");
  try {
    await call(`subscribers/${imsi}`, { method, headers, body: JSON.stringify(body) });
    return true;
  } catch (error) {
    if (hasStatus(error, NO_ANSWER, UNAVAILABLE)) {
      inDoubt.add(imsi);
    }
    if (hasStatus(error, NO_ANSWER)) {
      say(`No answer came, so the change to ${imsi} may or may not be stored. Reload it to see.`, "bad", imsi);
    } else if (hasStatus(error, PRECONDITION_FAILED)) {
      const why = shown ? "has changed since it was shown" : "already exists";
      const text = inDoubt.has(imsi)
        ? `${imsi} ${why}, perhaps by your earlier try. Reload it to see.`
        : `Nothing was stored: ${imsi} ${why}. Reload it, and then make your change.`;
      say(text, "bad", imsi);
    } else {
      const mayHaveChanged = hasStatus(error, NOT_FOUND, UNAVAILABLE);
      say(`${imsi}: ${/** @type {Error} */ (error).message}.`, "bad", mayHaveChanged ? imsi : "");
    }
    return false;
  } finally {
    panel.disabled = false;
  }
}

/** @param {View} view */
function show({ found, profiles }) {
  source = found;
  shown = found?.subscriber;
  inDoubt.clear();
  form.reset();
  form.profile.replaceChildren(...profiles.map((name) => new Option(name, name, name === "default", name === "default")));
  markUnconfirmed(found?.confirmed === false);
  /** @type {HTMLFieldSetElement} */ (byId("card")).disabled = byId("card").hidden = !!found;
  byId("copies").hidden = byId("delete").hidden = !found;
  byId("save").textContent = found ? "Save" : "Add";
  for (const key of [form.k, form.opc]) {
    key.required = !found;
    key.placeholder = found ? "unchanged" : "32 hex digits";
  }
  byId("identity").textContent = "A new subscriber";
  if (found) {
    showFound(found);
  }
  byId("subscriber").hidden = false;
}

/** @param {Found} found */
function showFound({ subscriber, copies }) {
  const owner = copies.owner ? `owned by site ${copies.owner}` : "with no owner within reach";
  byId("identity").textContent = `IMSI ${subscriber.imsi}, in partition ${copies.partition}, ${owner}`;
  fillTable(
    "copies",
    ["Site", "Version", "MME", "Purged", "Registered for SMS", "Centres waiting", "Next SEQ", "Notices owed to"],
    copies.sites.map(({ site, subscriber: copy, error }) =>
      copy
        ? [
            site,
            count(copy.version),
            copy.state.mme ?? "none",
            copy.state.purged ? "yes" : "no",
            copy.state.registeredForSms ? "yes" : "no",
            copy.state.waitingCentres.join(", ") || "none",
            count(copy.state.nextSeq),
            copy.state.noticesOwed.join(", ") || "nobody",
          ]
        : [site, "–", `(${error})`, "–", "–", "–", "–", "–"],
    ),
  );
  form.profile.value = subscriber.profile;
  form.msisdn.value = subscriber.msisdn ?? "";
  form.barred.checked = subscriber.barred;
}
