// @ts-check
import { call, callTagged, hasStatus, NO_ANSWER, PRECONDITION_FAILED } from "./api.js";
import { byId, count, element, fillTable, keepingFocus } from "./dom.js";

const MAX_ROWS = 100;
const MAX_SUMMARY_CHARS = 300;

/** Each kind of item by its path: its title, and what a new one starts from. @type {Record<string, {title: string, example: object}>} */
const KINDS = {
  profiles: { title: "Profiles", example: { downlinkBitsPerSecond: 200000000, roaming: true, apns: [{ name: "internet" }] } },
  apns: { title: "APNs", example: { pdnType: "ipv4v6", qci: 9 } },
  roaming: { title: "Roaming agreements", example: { default: "deny", partners: [{ plmns: ["20801"], apns: ["internet"] }] } },
  ims: { title: "IMS services", example: { domain: "ims.mnc001.mcc001.3gppnetwork.org", filterCriteria: [] } },
};

const panel = /** @type {HTMLFieldSetElement} */ (byId("catalogue"));
const kind = /** @type {HTMLSelectElement} */ (byId("item-kind"));
const filter = /** @type {HTMLInputElement} */ (byId("item-filter"));
const nameField = /** @type {HTMLInputElement} */ (byId("item-name"));
const json = /** @type {HTMLTextAreaElement} */ (byId("item-json"));

/** That of the item in the form; empty for a new one. */
let etag = "";

/** The kind of that item, and its text before any typing. */
let opened = { kind: "", text: "" };

export function startCataloguePanel() {
  kind.append(...Object.entries(KINDS).map(([path, { title }]) => new Option(title, path)));
  on(byId("item-search"), "submit", list);
  on(kind, "change", async () => {
    if (!mayDropText()) {
      kind.value = opened.kind;
      return "";
    }
    byId("item-edit").hidden = true;
    byId("items").replaceChildren();
    return list();
  });
  on(byId("item-new"), "click", async () => (mayDropText() ? edit({ body: KINDS[kind.value].example, etag: "" }) : ""));
  on(byId("item-edit"), "submit", save);
  on(byId("item-delete"), "click", remove);
}

/**
 * The panel takes nothing else while an action runs, so answers cannot pass each other.
 * @param {HTMLElement} target @param {string} type @param {() => Promise<string|void>} action gives what to say of it
 */
function on(target, type, action) {
  target.addEventListener(type, (event) => {
    event.preventDefault();
    keepingFocus(() => run(action));
  });
  return target;
}

/** @param {() => Promise<string|void>} action */
async function run(action) {
  panel.disabled = true;
  say("Waiting…", "muted");
  try {
    say((await action()) ?? "", "good");
  } catch (error) {
    const doubt = action === save || action === remove ? doubtAfter(error) : "";
    const advice = hasStatus(error, NO_ANSWER, PRECONDITION_FAILED) ? ". Press List and then its name, to edit what is stored" : "";
    say(`${/** @type {Error} */ (error).message}${doubt}${advice}.`, "bad");
  } finally {
    panel.disabled = false;
  }
}

export function mayDropText() {
  return byId("item-edit").hidden || json.value === opened.text || confirm(`Drop your unsaved changes to ${nameField.value || "the new item"}?`);
}

/** A browser repeats a call unasked if its connection is reset, and the repeat then meets the first. @param {unknown} error */
function doubtAfter(error) {
  if (hasStatus(error, PRECONDITION_FAILED)) {
    return ". That may be by this very change, if its first answer was lost";
  }
  return hasStatus(error, NO_ANSWER) ? ", so the change may or may not be stored" : "";
}

/** @param {string} text @param {"good"|"bad"|"muted"} tone */
function say(text, tone) {
  byId("item-outcome").textContent = text;
  byId("item-outcome").className = tone;
}

/** @param {string} name */
function pathOf(name) {
  // These would make the path of another call.
  if (/^\.*$|[/\\%]/.test(name.trim())) {
    throw new Error("A name needs a letter or a digit, and takes no slash or percent sign");
  }
  return `${kind.value}/${encodeURIComponent(name.trim())}`;
}

async function list() {
  const answer = await call(kind.value);
  const wanted = filter.value.trim().toLowerCase();
  /** @type {{name: string}[]} */
  const found = answer[kind.value].filter((/** @type {object} */ item) => JSON.stringify(item).toLowerCase().includes(wanted));
  const rows = found.slice(0, MAX_ROWS).map(({ name, ...fields }) => [
    on(element("button", "", name), "click", async () => (mayDropText() ? edit(await callTagged(pathOf(name))) : "")),
    (answer.incomplete.includes(name) ? "Its last change reached only some partitions: save it again. " : "") + summary(fields),
  ]);
  fillTable("items", ["Name", "Fields"], rows);
  return `${count(found.length)} found${found.length > MAX_ROWS ? `, and the first ${MAX_ROWS} shown` : ""}.`;
}

/** A list of APNs or partners is given by their names or networks. @param {object} fields */
function summary(fields) {
  /** @param {any} value @returns {string} */
  const short = (value) =>
    Array.isArray(value)
      ? value.map((each) => short(each.name ?? each.plmns ?? each) + (each.deny ? " (denied)" : "")).join(" ") || "none"
      : JSON.stringify(value).replaceAll('"', "");
  const text = Object.entries(fields).map(([field, value]) => `${field}: ${short(value)}`).join(", ");
  return text.length > MAX_SUMMARY_CHARS ? `${text.slice(0, MAX_SUMMARY_CHARS)}…` : text;
}

/** @param {{body: any, etag: string}} read */
function edit({ body: { name = "", ...fields }, etag: tag }) {
  // deniedRats says the same by name, and the two must agree.
  delete fields.accessRestrictions;
  etag = tag;
  nameField.value = name;
  nameField.readOnly = !!etag;
  json.value = JSON.stringify(fields, null, 2);
  opened = { kind: kind.value, text: json.value };
  byId("item-delete").hidden = !etag;
  byId("item-edit").hidden = false;
}

async function save() {
  // The browser's message says where a mistake of syntax is.
  JSON.parse(json.value, (field, value) => {
    if (value === null) {
      throw new Error(`${field || "The item"} is null, which would be saved as its default: give a value, or leave it out`);
    }
    return value;
  });
  /** @type {Record<string, string>} */
  const headers = etag ? { "If-Match": etag } : { "If-None-Match": "*" };
  edit(await callTagged(pathOf(nameField.value), { method: "PUT", headers, body: json.value }));
  byId("items").replaceChildren();
  return `Saved ${nameField.value} in every partition.`;
}

async function remove() {
  if (!confirm(`Delete ${nameField.value}?`)) {
    return "";
  }
  await call(pathOf(nameField.value), { method: "DELETE", headers: { "If-Match": etag } });
  byId("item-edit").hidden = true;
  byId("items").replaceChildren();
  return `Deleted ${nameField.value}.`;
}
