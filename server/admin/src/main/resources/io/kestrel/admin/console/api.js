// @ts-check

/** A refusal by the API, with its HTTP status. */
export class ApiError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/**
 * Calls the API with the token of this tab.
 * @param {string} path
 * @param {{method?: string, body?: string, headers?: Record<string, string>}} [request]
 * @returns {Promise<any>}
 */
export async function call(path, request = {}) {
  const response = await fetch(`v1/${path}`, {
    ...request,
    headers: { ...request.headers, Authorization: `Bearer ${sessionStorage.getItem("token")}` },
    signal: AbortSignal.timeout(10_000),
  });
  const body = await response.json();
  if (!response.ok) {
    throw new ApiError(response.status, body.error);
  }
  return body;
}
