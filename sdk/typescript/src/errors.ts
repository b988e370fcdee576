import type { ErrorCode, Outcome, Problem } from "./generated/schemas.js";

/** `invalid_response` means that something other than a callswitch node answered, such as a proxy. */
type Code = ErrorCode | "aborted" | "handler_timeout" | "invalid_response";

const TRANSIENT_STATUSES = [0, 408, 429, 503];
const CONNECT_FAILURE_CODES = /ECONNREFUSED|ENOTFOUND|EAI_AGAIN|CERT|UNABLE_TO_VERIFY/;

/** A failed request or stream. `outcome` says whether the request may have taken effect. */
export class CallswitchError extends Error {
  override readonly name = "CallswitchError";
  /** The HTTP status, or 0 if there was no response. */
  readonly status: number;
  /** For `call_superseded`, the calls that replaced the addressed one. */
  readonly successors: string[];
  /** How long an overloaded cluster asks its clients to wait before they retry. */
  readonly retryAfterMs?: number;
  /** For `cursor_expired`, whether the cause is not retention, but a restore, a recovery or an offset of another cluster. */
  readonly offsetLost: boolean;
  /** The id of a failed command. After the outcome `unknown`, send the command again with this id. */
  requestId?: string;

  constructor(
    readonly code: Code,
    readonly outcome: Outcome,
    message: string,
    details: {
      status?: number;
      successors?: string[];
      retryAfterMs?: number;
      offsetLost?: boolean;
      cause?: unknown;
    } = {},
  ) {
    super(message, details);
    this.status = details.status ?? 0;
    this.successors = details.successors ?? [];
    this.retryAfterMs = details.retryAfterMs;
    this.offsetLost = details.offsetLost ?? false;
  }

  /** Whether the same request may succeed later or on another node. */
  get retryable(): boolean {
    return this.outcome === "unknown" || (this.outcome === "refused" && TRANSIENT_STATUSES.includes(this.status));
  }
}

export function convertProblem(problem: Problem): CallswitchError {
  return new CallswitchError(problem.code, problem.outcome, problem.detail, {
    ...problem,
    retryAfterMs: problem.retry_after_ms,
    offsetLost: problem.offset_lost,
  });
}

/** Converts an unexpected response from `url`. A body with no `outcome` is a proxy's, even if it is a problem document. */
export function convertResponse(url: string, status: number, contentType: string, body: unknown): CallswitchError {
  if (typeof body === "object" && body !== null && "outcome" in body) return convertProblem(body as Problem);
  // The query is omitted because it may contain a ticket.
  const message = `${url.split("?")[0]} returned the unexpected status ${status} or content type "${contentType}"`;
  const outcome = status >= 300 && status < 500 ? "refused" : "unknown";
  return new CallswitchError("invalid_response", outcome, message, { status });
}

/** Classifies the failure of one attempt on the node at `url`. Only a failure to connect proves that it had no effect. */
export function convertFailure(url: string, cause: unknown): CallswitchError {
  if (cause instanceof CallswitchError) return cause;
  const systemCode = cause instanceof Error && "code" in cause && typeof cause.code === "string" ? cause.code : "";
  const message = `The connection to ${url} failed: ${String(cause)}${systemCode && ` (${systemCode})`}`;
  return CONNECT_FAILURE_CODES.test(systemCode)
    ? new CallswitchError("unavailable", "refused", message, { cause })
    : new CallswitchError("outcome_unknown", "unknown", message, { cause });
}

/** Throws unless each defined value of `options` is an integer of at least `minimum`. */
export function requireIntegers(minimum: number, options: Record<string, number | undefined>): void {
  for (const [name, value] of Object.entries(options)) {
    if (value !== undefined && !(Number.isSafeInteger(value) && value >= minimum)) {
      throw new RangeError(`${name} must be an integer of at least ${minimum}, not the ${typeof value} ${value}`);
    }
  }
}
