import { v4 as generateUuid } from "uuid";

const NUMBER = /^-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[eE][+-]?\d+)?$/;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
/** A `number` keeps every value that has at most 15 digits and no exponent. */
const POSSIBLY_INEXACT_NUMBER = /[:,[]-?(?:[\d.]{16}|[\d.]+[eE])/;

/**
 * A JSON number that a `number` would round, such as a 64-bit id. It is not a `bigint`, on which an application's
 * `JSON.stringify(event)` would throw: that call writes this value as a string, and the SDK sends it as a number.
 */
export class ExactNumber {
  constructor(readonly text: string) {
    if (!NUMBER.test(text)) throw new TypeError(`text must be a JSON number, but is "${text}"`);
  }

  toString(): string {
    return this.text;
  }

  toJSON(): string {
    return this.text;
  }
}

/** Parses a node's compact JSON. Only attributes can have a number that needs an `ExactNumber`. */
export function parseJson(json: string): unknown {
  const attributesIndex = json.indexOf('"attributes":');
  if (attributesIndex < 0 || !POSSIBLY_INEXACT_NUMBER.test(json.slice(attributesIndex))) return JSON.parse(json);

  // Node.js 20 does not give a reviver the source text, so such numbers pass through it as strings with a random prefix.
  const prefix = generateUuid();
  const markedJson = json.replace(STRING_OR_NUMBER, (token) =>
    token.startsWith('"') || fitsNumber(token) ? token : `"${prefix}${token}"`,
  );
  if (markedJson.length === json.length) return JSON.parse(json);
  return JSON.parse(markedJson, (_, value: unknown) =>
    typeof value === "string" && value.startsWith(prefix) ? new ExactNumber(value.slice(prefix.length)) : value,
  );
}

/** Writes an `ExactNumber` or a `bigint` as a number. Throws for a non-finite one, whose `null` would remove an attribute. */
export function formatJson(body: object): string {
  let prefix: string | undefined;
  const json = JSON.stringify(body, function (this: Record<string, unknown>, key, value: unknown) {
    if (typeof value === "number" && !Number.isFinite(value)) {
      throw new TypeError(`"${key}" must be a finite number, but is ${value}`);
    }
    const original = this[key];
    const isExact = typeof original === "bigint" || original instanceof ExactNumber;
    return isExact ? (prefix ??= generateUuid()) + original.toString() : value;
  });
  return prefix === undefined ? json : json.replace(new RegExp(`"${prefix}([^"]+)"`, "g"), "$1");
}

function fitsNumber(text: string): boolean {
  const value = Number(text);
  if (!/[.eE]/.test(text)) return Number.isSafeInteger(value);
  return Number.isFinite(value) && getSignificantDigits(String(value)) === getSignificantDigits(text);
}

function getSignificantDigits(text: string): string {
  return /[1-9](?:\d*[1-9])?/.exec(text.replace(/[eE].*|\./g, ""))?.[0] ?? "";
}
