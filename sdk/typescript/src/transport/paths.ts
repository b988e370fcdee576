import type { Filter } from "../generated/schemas.js";

export function formatResourcePath(collection: "calls" | "legs" | "subscriptions", id: string): string {
  // URL parsers resolve dot segments, even percent-encoded ones, which would address another resource.
  if (!id || id === "." || id === "..") throw new TypeError(`"${id}" is not a valid id in /v1/${collection}`);
  return `/v1/${collection}/${encodeURIComponent(id)}`;
}

/** Appends the defined `parameters` to `path`, which may already have a query. */
export function appendQuery(path: string, parameters: Record<string, string | number | Date | undefined>): string {
  const query = Object.entries(parameters)
    .flatMap(([name, value]) =>
      value === undefined ? [] : `${name}=${encodeURIComponent(value instanceof Date ? value.toISOString() : value)}`,
    )
    .join("&");
  return query === "" ? path : `${path}${path.includes("?") ? "&" : "?"}${query}`;
}

const FILTER_FIELDS: string[] = [
  "types",
  "agent_ids",
  "queues",
  "call_ids",
  "interaction_ids",
] satisfies (keyof Filter)[];

/** Throws for a filter that a gateway would read as a wider one. */
export function appendFilter(path: string, filter: Filter): string {
  const parameters: Record<string, string> = {};
  let hasComma = false;
  for (const [field, values = []] of Object.entries(filter)) {
    if (!FILTER_FIELDS.includes(field)) {
      throw new TypeError(`filter.${field} is unknown. The fields are ${FILTER_FIELDS.join(", ")}`);
    }
    hasComma ||= values.some((value) => value.includes(","));
    if (values.length > 0) parameters[field] = values.join(",");
  }
  // A gateway splits a field's own parameter at commas.
  return appendQuery(path, hasComma ? { filter: JSON.stringify(filter) } : parameters);
}

/** The call or leg that an action names. A creation has neither. */
export interface Address {
  call_id?: string;
  leg_id?: string;
}
