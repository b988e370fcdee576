import { CallswitchError, convertFailure } from "../errors.js";
import { type Endpoints, SHORT_ATTEMPT_COUNT, SHORT_ATTEMPT_TIMEOUT_MS } from "./endpoints.js";
import { AttemptController, getBackoffMs, waitForDelay } from "./timers.js";

const MAX_BACKOFF_MS = 250;
const DEFAULT_ATTEMPT_TIMEOUT_MS = 1000;

export interface RequestOptions {
  /** The limit for all attempts together. The default is the client's `requestTimeoutMs`. */
  timeoutMs?: number;
  /** The limit for the first attempt, which doubles after each attempt that reaches it. The default is the client's. */
  attemptTimeoutMs?: number;
  /** With false, a request that an overloaded cluster refuses fails at once, so that a new call can go elsewhere. */
  retryOverloaded?: boolean;
  /** Ends the request early. The error's `outcome` says whether it may have taken effect. */
  signal?: AbortSignal;
}

/** The node that a request tries first. */
export interface Route {
  url: string;
  reportFailure(): void;
}

export interface RoutingOptions {
  route?: Route;
  singleAttempt?: boolean;
  /** For a creation whose id the caller can replace. While it returns true, the request ends as soon as it is certain to have no effect. */
  isShardOffline?: () => boolean;
  /** Exempts the request from the limit on pending requests. A partition has at most two pending acknowledgments. */
  isAcknowledgment?: boolean;
}

export interface RetryPolicy extends RequestOptions, RoutingOptions {
  timeoutMs: number;
  signal: AbortSignal;
  /** Whether the request may be sent again after an attempt with an unknown outcome. */
  idempotent: boolean;
}

export type AttemptSender<T> = (url: string, signal: AbortSignal) => Promise<T>;

/** Tries one node after another until a response is final or `policy.timeoutMs` has passed. */
export async function sendWithRetries<T>(
  endpoints: Endpoints,
  policy: RetryPolicy,
  sendAttempt: AttemptSender<T>,
): Promise<T> {
  const deadline = performance.now() + policy.timeoutMs;
  const getRemainingMs = () => Math.max(0, deadline - performance.now());
  let attemptTimeoutMs = policy.idempotent ? (policy.attemptTimeoutMs ?? DEFAULT_ATTEMPT_TIMEOUT_MS) : policy.timeoutMs;
  const usesDefaultTimeout = policy.idempotent && policy.attemptTimeoutMs === undefined;
  let failure = new CallswitchError("aborted", "refused", "The request was aborted, or the client is closed");
  let mayHaveTakenEffect = false;
  // A node refuses a request for an offline shard later than an attempt times out, which would leave its outcome unknown.
  const awaitsRefusal = () => !mayHaveTakenEffect && getRemainingMs() > 0 && policy.isShardOffline?.() === true;

  for (let attemptCount = 1; !policy.signal.aborted; attemptCount++) {
    const route = attemptCount === 1 ? policy.route : undefined;
    const url = route?.url ?? endpoints.currentUrl;
    const attempt = new AttemptController(policy.signal);
    const isShort = usesDefaultTimeout && attemptCount <= SHORT_ATTEMPT_COUNT && endpoints.allowsShortAttempts;
    const startMs = performance.now();
    try {
      const minTimeoutMs = usesDefaultTimeout ? endpoints.minAttemptTimeoutMs : 0;
      const fullTimeoutMs = Math.max(isShort ? SHORT_ATTEMPT_TIMEOUT_MS : attemptTimeoutMs, minTimeoutMs);
      const timeoutMs = Math.min(fullTimeoutMs, getRemainingMs());
      const result = await attempt.runWithTimeout(timeoutMs, () => sendAttempt(url, attempt.signal), awaitsRefusal);
      if (usesDefaultTimeout) endpoints.reportSuccess(performance.now() - startMs);
      return result;
    } catch (error) {
      failure = convertFailure(url, error);
    } finally {
      attempt.detachFromParent();
    }
    mayHaveTakenEffect ||= failure.outcome === "unknown";
    if (!failure.retryable || policy.signal.aborted || policy.singleAttempt || awaitsRefusal()) break;
    if (failure.code === "overloaded" && policy.retryOverloaded === false && !mayHaveTakenEffect) break;
    // Forwarding would only add to the work of an overloaded owner.
    if (failure.code !== "overloaded") route?.reportFailure();
    endpoints.reportFailure(url);
    // An attempt just before the deadline could only time out, and turn a refusal into an unknown outcome.
    const backoffMs = (failure.retryAfterMs ?? 0) + getBackoffMs(attemptCount, MAX_BACKOFF_MS);
    if (2 * backoffMs >= getRemainingMs() || (mayHaveTakenEffect && !policy.idempotent)) break;
    if (!attempt.signal.aborted) await waitForDelay(backoffMs, policy.signal);
    else if (!isShort) attemptTimeoutMs *= 2;
  }

  // A refusal describes only the last attempt.
  throw mayHaveTakenEffect && failure.outcome === "refused"
    ? new CallswitchError("outcome_unknown", "unknown", failure.message, { cause: failure })
    : failure;
}
