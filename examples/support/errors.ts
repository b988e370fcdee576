import { CallswitchError } from "@callswitch/sdk";

/** The errors of a request whose call has ended, moved or changed since the application saw it. */
const STALE_CALL_CODES = ["call_ended", "call_superseded", "call_not_found", "invalid_state", "request_expired"];

export function isRetryableError(error: unknown): error is CallswitchError {
  return error instanceof CallswitchError && error.retryable;
}

/** Logs a temporary error and ignores that of a stale call, so that neither stops the other calls. Throws any other. */
export function handleRequestError(error: unknown): void {
  if (isRetryableError(error)) console.warn(error.message);
  else if (!(error instanceof CallswitchError && STALE_CALL_CODES.includes(error.code))) throw error;
}
