import type { CallEvent } from "../client/model.js";

const REDACTED_FIELDS = new Set(["from", "to", "caller", "user_data", "digits", "text", "media", "detail"]);

/** Returns the documented JSON of `event` for a token that redacts `numbers` and `content`. */
export function redactEvent(event: CallEvent): string {
  return JSON.stringify(event, (field, value: unknown) => {
    if (field === "headers") return undefined;
    if (field === "attributes") return {};
    if (field === "digit") return "X";
    return REDACTED_FIELDS.has(field) && value !== "" ? "[redacted]" : value;
  });
}
