// @ts-check
import { call, callTagged, hasStatus, NO_ANSWER, NOT_FOUND, PRECONDITION_FAILED, UNAVAILABLE } from "./api.js";
import { clearMatches, isPurged, listMatches, nodeOf, servingNodes, showCare } from "./care.js";
import { byId, count, fillTable, keepingFocus } from "./dom.js";
import { lookUp, plainNumber, read } from "./lookup.js";

/**
 * @typedef {import("./lookup.js").Found} Found
 * @typedef {{found?: Found, profiles: string[]}} View without a subscriber, the form for a new one
 * @typedef {ReturnType<typeof fields> & {amf?: string, sqn?: number, status?: string}} Change
 */

const panel = /** @type {HTMLFieldSetElement} */ (byId("panel"));
const form = /** @type {HTMLFormElement} */ (byId("edit"));

/** Whom the form is for; nobody, if it adds one. @type {Found|undefined} */
let shown;

/** Counts what the operator has asked to see. Only the latest may fill the form, whichever is answered last. */
let asked = 0;

/** The subscriber that the Reload button reads. */
let doubted = "";

/** Whether the owner is being asked to confirm what is shown. */
let confirming = false;

/** The form as it was shown. */
let untouched = "";

function typed() {
  return JSON.stringify([...form.querySelectorAll("input, select")].map((/** @type {any} */ field) => [field.value, field.checked]));
}

function hasEdits() {
  return !byId("subscriber").hidden && typed() !== untouched;
}

export function mayDropEdits() {
  return !hasEdits() || confirm(`Drop your unsaved changes to ${shown?.subscriber.imsi ?? "the new subscriber"}?`);
}

/** Offers only what the token may do. @param {{name: string, role: string, imsiPrefixes: string[], mayWrite: boolean}} token */
export function showRights({ name, role, imsiPrefixes, mayWrite }) {
  document.body.dataset.role = role;
  document.body.classList.toggle("read-only", !mayWrite);
  document.body.classList.toggle("tenant", imsiPrefixes.length > 0);
  /** @type {HTMLTextAreaElement} */ (byId("item-json")).readOnly = !mayWrite;
  byId("holder").textContent = `${name}: ${[role, ...imsiPrefixes].join(", ")}`;
  markUnconfirmed(shown?.confirmed === false);
}

/** Marks a subscriber whose owner is out of reach, until the owner has been asked again. @param {(partition: number) => boolean} reachesOwner */
export function showReach(reachesOwner) {
  if (shown && !reachesOwner(shown.copies.partition)) {
    shown.confirmed = false;
    markUnconfirmed(true);
  } else if (shown?.confirmed === false && !confirming && !byId("subscriber").hidden) {
    confirming = true;
    confirmAgain(shown).finally(() => (confirming = false));
  }
}

/** If this fails, the mark stays and the next poll tries again. @param {Found} stale */
async function confirmAgain(stale) {
  const turn = asked;
  const { imsi } = stale.subscriber;
  try {
    const found = await read(`subscribers/${imsi}`);
    const profiles = await profileNames(found);
    if (turn !== asked || panel.disabled || !found.confirmed) {
      return;
    }
    if (found.etag === stale.etag) {
      // What the operator has typed still applies.
      shown = found;
      showCopies(found);
      markUnconfirmed(false);
    } else {
      show({ found, profiles });
      say(`${imsi} was read again, now that its owner answers.`, "muted");
    }
  } catch (error) {
    if (turn === asked && hasStatus(error, NOT_FOUND)) {
      showDeleted(`${imsi} was deleted while its owner was out of reach.`, "bad");
    }
  }
}

/** @param {string} text @param {"good"|"bad"} tone */
function showDeleted(text, tone) {
  byId("subscriber").hidden = true;
  say(text, tone);
}

/** @param {boolean} unconfirmed */
function markUnconfirmed(unconfirmed) {
  /** @type {HTMLFieldSetElement} */ (byId("changes")).disabled = unconfirmed || document.body.classList.contains("read-only");
  /** @type {HTMLButtonElement} */ (byId("bar")).disabled = unconfirmed;
  byId("unconfirmed").hidden = !unconfirmed;
}

export function startSubscriberPanel() {
  on("find", "submit", () => mayDropEdits() && open(() => lookUp(/** @type {HTMLInputElement} */ (byId("query")).value)));
  on("new", "click", () => mayDropEdits() && open(async () => undefined));
  on("reload", "click", () => reopen(doubted));
  on("edit", "submit", () => (shown ? save(shown) : add()));
  on("filter", "submit", listMatches);
  on("stock", "click", () => shown && toggleStock(shown));
  on("bar", "click", () => shown && patch(shown, { barred: !shown.subscriber.barred }));
  on("swap", "click", () => shown && swap(shown));
  on("delete", "click", () => shown && remove(shown));
}

/** @param {string} id @param {string} type @param {() => unknown} action */
function on(id, type, action) {
  byId(id).addEventListener(type, (event) => {
    event.preventDefault();
    keepingFocus(action);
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
    const listed = (await call("profiles")).profiles.map((/** @type {{name: string}} */ { name }) => name);
    // A tenant's subscriber may have one that the tenant cannot give.
    return found ? [...new Set([...listed, found.subscriber.profile])] : listed;
  } catch (error) {
    if (found && hasStatus(error, UNAVAILABLE)) {
      return [found.subscriber.profile];
    }
    throw error;
  }
}

/** What a subscriber has of its own, as the form shows it and a PATCH takes it. @param {Partial<import("./lookup.js").Subscriber>} subscriber */
function ownFields({ extraApns = [], extraBarring = [], roaming = "", uplinkBitsPerSecond = "", downlinkBitsPerSecond = "" }) {
  return { extraApns, extraBarring: [...extraBarring].sort(), roaming, uplinkBitsPerSecond, downlinkBitsPerSecond };
}

/** @param {HTMLInputElement} field */
function typedNames(field) {
  return [...new Set(field.value.toLowerCase().split(/[\s,;]+/))].filter(Boolean).sort();
}

/** A field for numbers would drop a comma or a unit as it is typed. @param {HTMLInputElement} field @returns {number|""} */
function typedRate(field) {
  return field.value.trim() && Number(field.value);
}

function typedOwnFields() {
  const roaming = form.roaming.value.trim();
  return ownFields({
    extraApns: typedNames(form.extraApns),
    extraBarring: typedNames(form.extraBarring),
    roaming: /^(true|false)$/i.test(roaming) ? roaming.toLowerCase() === "true" : roaming,
    uplinkBitsPerSecond: typedRate(form.uplink),
    downlinkBitsPerSecond: typedRate(form.downlink),
  });
}

function fields() {
  return {
    // Only an empty field removes the number. Marks alone are left for the agent to refuse.
    msisdn: (plainNumber(form.msisdn.value) || form.msisdn.value.trim()).replace(/^00/, shown?.subscriber.msisdn?.startsWith("00") ? "00" : "+"),
    profile: form.profile.value,
    barred: form.barred.checked,
    ...typedOwnFields(),
    k: form.k.value.trim() || undefined,
    opc: form.opc.value.trim() || undefined,
  };
}

/** Repository data goes with a number, and servers write it without changing the ETag. @param {string} msisdn @param {string} next */
async function mayGiveUp(msisdn, next) {
  panel.disabled = true;
  const lost = await call(`numbers/${msisdn}`).then(
    (/** @type {import("./lookup.js").Subscriber} */ now) => now.state.ims?.repositoryData?.map((each) => each.serviceIndication).join(", "),
    (error) => (hasStatus(error, NOT_FOUND) ? "" : "which cannot be read now"),
  );
  panel.disabled = false;
  const costs = [
    !next && "The subscriber is left without a number, and another may take this one.",
    lost && `Its repository data (${lost}), such as call settings, is gone for good.`,
  ].filter(Boolean);
  return costs.length === 0 || confirm(`Give up +${msisdn}? ${costs.join(" ")}`);
}

/** @param {Found} found @param {string} [status] */
async function save({ subscriber: { imsi, msisdn }, etag }, status) {
  const body = { ...fields(), status };
  if (body.k && body.opc && !confirm(`Replace the keys of ${imsi}? The stored ones are gone for good, and a SIM that has them gets no service.`)) {
    return;
  }
  if (msisdn && msisdn !== body.msisdn.replace("+", "") && !(await mayGiveUp(msisdn, body.msisdn))) {
    return;
  }
  const done = await change(imsi, "PATCH", { "If-Match": etag }, `Saved ${imsi} at two sites.`, body);
  if (done) {
    await reopen(imsi, done);
  }
}

async function add() {
  const imsi = plainNumber(form.imsi.value);
  if (!/^\d+$/.test(imsi)) {
    say("An IMSI has only digits.", "bad");
    return;
  }
  const body = { ...fields(), amf: form.amf.value.trim(), sqn: Number(form.sqn.value) };
  const done = await change(imsi, "PUT", { "If-None-Match": "*" }, `Added ${imsi} at two sites.`, body);
  if (done) {
    await reopen(imsi, done);
  }
}

/** @param {Found} found */
async function remove({ subscriber: { imsi, msisdn }, etag }) {
  const question = `Delete ${imsi}${msisdn ? ` (+${msisdn})` : ""}? Its phone is cut off, and its keys are gone for good.`;
  const done = confirm(question) && (await change(imsi, "DELETE", { "If-Match": etag }, `Deleted ${imsi} at two sites.`));
  if (done) {
    showDeleted(done, "good");
  }
}

/** @param {Found} found */
async function toggleStock(found) {
  const { imsi, status, swappedTo } = found.subscriber;
  const question = status
    ? `Activate ${imsi}? A swap to ${swappedTo} cut it off, so it may be lost or stolen. Whoever holds it gets service.`
    : `Put ${imsi} into stock? Its phone is cut off.`;
  const edits = hasEdits() ? " Your other changes in the form are saved too." : "";
  if (form.reportValidity() && (status === "stock" || confirm(question + edits))) {
    await save(found, status ? "active" : "stock");
  }
}

/** @param {Found} found @param {{barred: boolean}} changes */
async function patch({ subscriber: { imsi }, etag }, changes) {
  await act(imsi, async () => {
    await call(`subscribers/${imsi}`, { method: "PATCH", headers: { "If-Match": etag }, body: JSON.stringify(changes) });
    await reopen(imsi, `Saved ${imsi} at two sites.`);
  });
}

/** @param {Found} found */
async function swap({ subscriber, etag }) {
  const { imsi, swappedTo = "" } = subscriber;
  const edits = fields();
  if (edits.k || edits.opc || !hasService(subscriber, edits)) {
    say("A swap moves only what is stored. Save your changes first, or reload.", "bad", imsi);
    return;
  }
  const card = plainNumber(prompt(`${imsi} is cut off, and its number and plan move. Give the new SIM's IMSI or ICCID.`, swappedTo) ?? "");
  if (card && !/^(\d{6,15}|89\d{16,18}f*)$/i.test(card)) {
    say(`${card} is neither an IMSI nor an ICCID. The new SIM has no number yet.`, "bad");
  } else if (card) {
    await act(imsi, async () => {
      const to = card.length > 15 ? (await call(`iccids/${card}`)).imsi : card;
      await call(`subscribers/${imsi}:swap`, { method: "POST", headers: { "If-Match": etag }, body: JSON.stringify({ to }) });
      await reopen(to, `Swapped ${imsi} to ${to}.`);
    });
  }
}

/** The list would go on showing what was. @param {string} imsi */
function beginChange(imsi) {
  panel.disabled = true;
  clearMatches();
  say(`Changing ${imsi}…`, "muted");
}

/** Makes a change whose outcome a reload shows. @param {string} imsi @param {() => Promise<void>} action */
async function act(imsi, action) {
  beginChange(imsi);
  try {
    await action();
  } catch (error) {
    const why = hasStatus(error, PRECONDITION_FAILED) ? " has changed since it was shown" : `: ${/** @type {Error} */ (error).message}`;
    say(`${imsi}${why}. Reload it to see where it stands.`, "bad", imsi);
  } finally {
    panel.disabled = false;
  }
}

/**
 * Gives what to say of a change that is known to be stored, or else explains why not. Nothing else can be asked
 * meanwhile, so its outcome is always seen.
 * @param {string} imsi @param {string} method @param {Record<string, string>} headers @param {string} done @param {Change} [body]
 * @returns {Promise<string|undefined>}
 */
async function change(imsi, method, headers, done, body) {
  beginChange(imsi);
  try {
    return await call(`subscribers/${imsi}`, { method, headers, body: JSON.stringify(body) }).then(
      () => done,
      (error) => (hasStatus(error, PRECONDITION_FAILED) ? repeatIfHeld(imsi, body) : Promise.reject(error)),
    );
  } catch (error) {
    if (hasStatus(error, PRECONDITION_FAILED)) {
      return sayInDoubt(imsi, "Others keep changing it");
    }
    if (hasStatus(error, NO_ANSWER)) {
      return sayInDoubt(imsi, "No answer came");
    }
    const mayHaveChanged = hasStatus(error, NOT_FOUND, UNAVAILABLE);
    say(`${imsi}: ${/** @type {Error} */ (error).message}.`, "bad", mayHaveChanged ? imsi : "");
    return undefined;
  } finally {
    panel.disabled = false;
  }
}

/** @param {string} imsi @param {string} why @returns {undefined} */
function sayInDoubt(imsi, why) {
  say(`${why}, so the change to ${imsi} may or may not be stored. Reload it to see.`, "bad", imsi);
}

/**
 * A 412 may answer the repeat of a call that was stored: a browser repeats one unasked if its connection is reset.
 * A record that has the change proves nothing, since a site may not have heard of it. So the change is sent again, on that record.
 * @param {string} imsi @param {Change} [wanted] none for a deletion @returns {Promise<string|undefined>}
 */
async function repeatIfHeld(imsi, wanted) {
  const path = `subscribers/${imsi}`;
  /** @param {unknown} error */
  const absent = (error) => (hasStatus(error, NOT_FOUND) ? undefined : Promise.reject(error));
  let now, held;
  try {
    now = await callTagged(path).catch(absent);
    held = now && wanted ? await holds(now.body, wanted) : !now && !wanted;
  } catch {
    return sayInDoubt(imsi, "It cannot be read again");
  }
  if (!held) {
    return sayNotHeld(imsi, now?.body);
  }
  if (!now) {
    await call(path, { method: "DELETE", headers: { "If-None-Match": "*" } }).catch(absent);
    return `Deleted ${imsi} at two sites, by this change or another.`;
  }
  await call(path, { method: "PATCH", headers: { "If-Match": now.etag }, body: JSON.stringify(wanted) });
  return `${shown ? "Saved" : "Added"} ${imsi} at two sites, by this change or another like it.`;
}

/** @param {string} imsi @param {import("./lookup.js").Subscriber} [now] @returns {undefined} */
function sayNotHeld(imsi, now) {
  const why = !now ? "has been deleted" : shown ? "has changed since it was shown" : "already exists";
  // Every write raises the version. After more than one, an earlier of them may have been ours.
  const oneWrite = now?.version === (shown?.subscriber.version ?? 0) + 1;
  const text = oneWrite ? `Nothing was stored: ${imsi} ${why}.` : `${imsi} ${why}, and does not have your change now.`;
  say(`${text} Reload it, and then make your change.`, "bad", imsi);
}

/** @param {import("./lookup.js").Subscriber} now @param {Change} wanted */
function hasService(now, wanted) {
  return (
    (now.msisdn ?? "") === wanted.msisdn.replace("+", "") &&
    now.profile === wanted.profile &&
    now.barred === wanted.barred &&
    JSON.stringify(ownFields(now)) === JSON.stringify(ownFields(wanted))
  );
}

/** @param {import("./lookup.js").Subscriber} now @param {Change} wanted @returns {Promise<boolean>} */
async function holds(now, wanted) {
  const { imsi, amf, state, status = "active", iccid, staticAddresses = {} } = now;
  const body = JSON.stringify({ imsi, k: wanted.k, opc: wanted.opc });
  return (
    hasService(now, wanted) &&
    status === (wanted.status ?? shown?.subscriber.status ?? "active") &&
    // The form adds a subscriber without these.
    (!!shown || (!iccid && Object.keys(staticAddresses).length === 0)) &&
    amf === (wanted.amf?.toLowerCase() ?? amf) &&
    state.nextSeq * 32 >= (wanted.sqn || 0) &&
    !(wanted.k && (await call("subscribers:check", { method: "POST", body })).rows[0].otherKeys)
  );
}

/** @param {View} view */
function show({ found, profiles }) {
  shown = found;
  form.reset();
  form.profile.replaceChildren(...profiles.map((name) => new Option(name, name, name === "default", name === "default")));
  markUnconfirmed(found?.confirmed === false);
  /** @type {HTMLFieldSetElement} */ (byId("card")).disabled = byId("card").hidden = !!found;
  byId("copies").hidden = byId("delete").hidden = !found;
  showCare(found?.subscriber);
  byId("bar").textContent = found?.subscriber.barred ? "Lift the bar" : "Bar";
  byId("stock").hidden = !found;
  byId("stock").textContent = found?.subscriber.status ? "Activate" : "Put into stock";
  byId("swap").hidden = !found || ["stock", "swapped"].includes(found.subscriber.status ?? "");
  byId("save").textContent = found ? "Save" : "Add";
  for (const key of [form.k, form.opc]) {
    key.required = !found;
    key.placeholder = found ? "unchanged" : "32 hex digits";
  }
  byId("identity").textContent = "A new subscriber";
  if (found) {
    showCopies(found);
    form.profile.value = found.subscriber.profile;
    form.msisdn.value = found.subscriber.msisdn ?? "";
    form.barred.checked = found.subscriber.barred;
    const own = ownFields(found.subscriber);
    form.extraApns.value = own.extraApns.join(", ");
    form.extraBarring.value = own.extraBarring.join(", ");
    form.roaming.value = own.roaming;
    form.uplink.value = own.uplinkBitsPerSecond;
    form.downlink.value = own.downlinkBitsPerSecond;
  }
  untouched = typed();
  byId("subscriber").hidden = false;
}

/** @param {Found} found */
function showCopies({ subscriber, copies }) {
  const owner = copies.owner ? `owned by site ${copies.owner}` : "with no owner within reach";
  byId("identity").textContent = `IMSI ${subscriber.imsi}, in partition ${copies.partition}, ${owner}`;
  fillTable(
    "copies",
    ["Site", "Version", "MME or AMF", "Purged", "Registered for SMS", "Centres waiting", "Next SEQ", "Notices owed to"],
    copies.sites.map(({ site, subscriber: copy, error }) =>
      copy
        ? [
            site,
            count(copy.version),
            servingNodes(copy.state),
            isPurged(copy.state) ? "yes" : "no",
            copy.state.registeredForSms || nodeOf(copy.state, "smsf") ? "yes" : "no",
            copy.state.waitingCentres.join(", ") || "none",
            count(copy.state.nextSeq),
            copy.state.noticesOwed.join(", ") || "nobody",
          ]
        : [site, "–", `(${error})`, "–", "–", "–", "–", "–"],
    ),
  );
}
