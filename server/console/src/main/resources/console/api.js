const TOKEN_KEY = "callswitch-token";
const READ_TIMEOUT_MS = 10_000;
/** The routes whose results depend on the selected tenant. */
const TENANT_PATHS = /^\/v1\/(calls|snapshot)/;

let selectedTenant = "";

/** A problem document of the gateway, or the status of a proxy's error page. */
export class ApiError extends Error {
  /** @param {Pick<import("@callswitch/sdk").Problem, "detail" | "status">} problem */
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
  }
}

/**
 * Returns the URL of the gateway's `path`, with the prefix of a proxy if there is one.
 * @param {string} path
 */
function resolvePath(path) {
  return new URL(`..${path}`, import.meta.url);
}

/** Returns a tenant's id, `*` for all, or an empty string for the token's own. */
export function getSelectedTenant() {
  return selectedTenant;
}

/** @param {string} tenant */
export function selectTenant(tenant) {
  selectedTenant = tenant;
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/**
 * Keeps `token` until the tab closes.
 * @param {string} token
 */
export function saveToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function deleteToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/**
 * @template T
 * @param {"GET" | "POST"} method
 * @param {string} path
 * @param {Record<string, string>} [query]
 * @returns {Promise<T>}
 */
export async function sendRequest(method, path, query = {}) {
  const parameters = new URLSearchParams(query);
  if (selectedTenant && TENANT_PATHS.test(path) && !query.tenant) parameters.set("tenant", selectedTenant);
  const response = await fetch(resolvePath(`${path}?${parameters}`), {
    method,
    headers: { authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: method === "GET" ? AbortSignal.timeout(READ_TIMEOUT_MS) : null,
  });
  if (!response.ok) throw await readError(response);
  return JSON.parse(await response.text(), keepExactNumber);
}

/**
 * Keeps the text of an attribute's number that has more digits or a larger exponent than a `number` can hold.
 * @param {string} _key
 * @param {unknown} value
 * @param {{source?: string}} [context]
 */
function keepExactNumber(_key, value, { source } = {}) {
  if (typeof value !== "number" || source === undefined) return value;
  const isInexact = Math.abs(value) > Number.MAX_SAFE_INTEGER || /[1-9](\.?\d){17}|E-\d{3}/.test(source);
  return isInexact ? /** @type {JSON & {rawJSON(text: string): object}} */ (JSON).rawJSON(source) : value;
}

export async function fetchMetricsText() {
  const response = await fetch(resolvePath("/metrics"), { signal: AbortSignal.timeout(READ_TIMEOUT_MS) });
  if (!response.ok) throw await readError(response);
  return response.text();
}

/** @param {Response} response */
async function readError(response) {
  const { status } = response;
  const isProblem = response.headers.get("content-type")?.includes("problem+json");
  return new ApiError(
    isProblem
      ? await response.json()
      : { status, detail: `The proxy in front of the gateway answered with status ${status}.` },
  );
}

/**
 * A rejection handler that returns undefined for an unknown or expired resource.
 * @param {unknown} error
 */
export function ignoreNotFound(error) {
  if (error instanceof ApiError && [404, 410].includes(error.status)) return undefined;
  throw error;
}

/** @param {unknown} error */
export function describeError(error) {
  if (error instanceof ApiError) return error.message;
  if (error instanceof DOMException && error.name === "TimeoutError") return "This gateway does not answer.";
  console.warn(error);
  return "The request to this gateway failed. It may be stopped, or unreachable from here.";
}
