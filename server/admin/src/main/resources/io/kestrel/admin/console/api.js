// @ts-check

export const UNAUTHORIZED = 401;
export const FORBIDDEN = 403;
export const NOT_FOUND = 404;
export const PRECONDITION_FAILED = 412;
export const UNAVAILABLE = 503;

/** In place of a status: the request may have arrived, but no answer did. */
export const NO_ANSWER = 0;

/** A call that was not served, with its HTTP status. */
export class ApiError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @param {unknown} error @param {...number} statuses */
export function hasStatus(error, ...statuses) {
  return error instanceof ApiError && statuses.includes(error.status);
}

/** @typedef {{method?: string, body?: string, signal?: AbortSignal, headers?: Record<string, string>}} Request */

/** Calls the API with the token of this tab. @param {string} path @param {Request} [request] @returns {Promise<any>} */
export async function call(path, request) {
  return (await callTagged(path, request)).body;
}

/** @param {string} path @param {Request} [request] @returns {Promise<{body: any, etag: string}>} */
export async function callTagged(path, request = {}) {
  let response, body;
  try {
    response = await fetch(`v1/${path}`, {
      signal: AbortSignal.timeout(10_000),
      ...request,
      headers: { ...request.headers, Authorization: `Bearer ${sessionStorage.getItem("token")}` },
    });
    body = await response.json();
  } catch {
    throw new ApiError(NO_ANSWER, "this agent does not answer");
  }
  if (!response.ok) {
    // A gateway in between cannot know what became of a change.
    throw response.headers.get("Hss-Refusal") === `${response.status}`
      ? new ApiError(response.status, body.error)
      : new ApiError(NO_ANSWER, `a gateway answered ${response.status} for this agent`);
  }
  return { body, etag: response.headers.get("ETag") ?? "" };
}
