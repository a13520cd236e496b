// @ts-check
import { call, callTagged, FORBIDDEN, hasStatus, NOT_FOUND, UNAVAILABLE } from "./api.js";

/**
 * @typedef {{mme?: string, registeredForSms: boolean, purged: boolean, nextSeq: number, scscf?: string, imsState?: string,
 *   ims?: {repositoryData: {serviceIndication: string, sequenceNumber: number}[],
 *     servingNodes?: {kind: string, host: string, purged?: boolean, roamingIn?: string}[]},
 *   noticesOwed: string[], waitingCentres: string[], imeisv?: string, visitedPlmn?: string, rat?: string, registeredAt?: string,
 *   lastRefusal?: {time: string, result: number, reason: string, mme?: string, visitedPlmn?: string}}} State
 * @typedef {{imsi: string, msisdn?: string, amf: string, profile: string, barred: boolean,
 *   staticAddresses?: Record<string, string>, iccid?: string, status?: string, swappedTo?: string, version: number, state: State,
 *   extraApns?: string[], extraBarring?: string[], roaming?: boolean|string, uplinkBitsPerSecond?: number|"", downlinkBitsPerSecond?: number|""}} Subscriber
 * @typedef {{partition: number, owner?: string, sites: {site: string, subscriber?: Subscriber, error?: string}[]}} Copies
 * @typedef {{subscriber: Subscriber, copies: Copies, confirmed: boolean, etag: string}} Found confirmed, if by its owner
 */

/** A number without the marks that people write into one, such as a "(0)" after the country code, or a 5G core's "imsi-". Every field reads numbers so. @param {string} typed */
export function plainNumber(typed) {
  const dotted = typed.replace(/^\s*(imsi-|tel:)/i, "").replace(/^\s*msisdn-/i, "+").replace(/(?<=\d\s*)\(0\)|[\s\p{Cf}\p{Pd}()]/gu, "");
  // A spreadsheet's ".0" is no further digit, so it stays and is refused.
  return /^\+?\d+\.00?$/.test(dotted) ? dotted : dotted.replaceAll(".", "");
}

/** Tries digits as an IMSI, then as an MSISDN, which a plus sign asks for. 00 may begin either. @param {string} typed @returns {Promise<Found>} */
export async function lookUp(typed) {
  const number = plainNumber(typed);
  if (/^89\d{16,18}f*$/i.test(number)) {
    return read(`iccids/${number}`);
  }
  if (!/^(\+|00)?\d{1,15}$/.test(number)) {
    throw new Error(`${typed} is neither an IMSI, an MSISDN nor an ICCID.`);
  }
  const asNumber = `numbers/${number.replace(/^(\+|00)(?=\d)/, "")}`;
  const paths = /^\d{6,15}$/.test(number) ? [`subscribers/${number}`, asNumber] : [asNumber];
  let certain = true;
  for (const path of paths) {
    try {
      return await read(path);
    } catch (error) {
      // A tenant's number is no IMSI of that tenant.
      if (!hasStatus(error, FORBIDDEN, NOT_FOUND, UNAVAILABLE)) {
        throw error;
      }
      certain &&= !hasStatus(error, UNAVAILABLE);
    }
  }
  const hint = /^0[1-9]/.test(number) ? " A number begins with its country code, in place of the 0." : "";
  throw new Error(
    certain ? `No subscriber has ${number}.${hint}` : `No site within reach has ${number}, and its owner cannot be asked.`,
  );
}

/** Gives the owner's word or, failing that, the newest copy. @param {string} path @returns {Promise<Found>} */
export async function read(path) {
  try {
    const { body: subscriber, etag } = await callTagged(path);
    return { subscriber, copies: await call(`subscribers/${subscriber.imsi}/sites`), confirmed: true, etag };
  } catch (error) {
    if (!hasStatus(error, UNAVAILABLE)) {
      throw error;
    }
    if (path.startsWith("iccids/")) {
      throw new Error("A search by ICCID needs every owner, and some are out of reach. Find it by its IMSI or number.");
    }
    /** @type {Copies} */
    const copies = await call(`${path}/sites`).catch(() => Promise.reject(error));
    const [newest] = copies.sites.flatMap((copy) => copy.subscriber ?? []).sort((a, b) => b.version - a.version);
    if (!newest) {
      throw error;
    }
    return { subscriber: newest, copies, confirmed: false, etag: "" };
  }
}
