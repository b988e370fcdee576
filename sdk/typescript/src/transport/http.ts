import { CallswitchError, convertProblem } from "../errors.js";
import type { Problem } from "../generated/schemas.js";

export type HttpMethod = "GET" | "POST" | "PUT" | "DELETE";

/** Returns a successful response of `mediaType`, and throws a `CallswitchError` for any other response. */
export async function fetchResponse(url: string, mediaType: string, request: RequestInit): Promise<Response> {
  const response = await fetch(url, { ...request, redirect: "manual" });
  const { status } = response;
  const contentType = response.headers.get("content-type") ?? "";
  if (response.ok && contentType.startsWith(mediaType)) return response;
  if (contentType.startsWith("application/problem+json")) throw convertProblem((await response.json()) as Problem);

  await response.body?.cancel();
  // The query is omitted because it may contain a ticket.
  const message = `${url.split("?")[0]} returned status ${status} and content type "${contentType}", not ${mediaType}`;
  throw new CallswitchError("invalid_response", status >= 300 && status < 500 ? "refused" : "unknown", message, {
    status,
  });
}
