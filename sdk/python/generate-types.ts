// Generates callswitch.types from the schemas that the server publishes.
import { readdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { parse } from "yaml";

interface Schema {
  $ref?: string;
  type?: string | string[];
  const?: string;
  enum?: string[];
  items?: Schema;
  oneOf?: Schema[];
  allOf?: Schema[];
  required?: string[];
  properties?: Record<string, Schema>;
  additionalProperties?: Schema | boolean;
}

const SCALAR_TYPES: Record<string, string> = {
  string: "str",
  integer: "int",
  number: "float",
  boolean: "bool",
  null: "None",
};

const schemaDirectory = new URL("../../server/daemon/src/main/resources/api/schemas/", import.meta.url);
const sources = readdirSync(schemaDirectory).map((name) => readFileSync(new URL(name, schemaDirectory), "utf8"));
const schemas = parse(sources.join("\n")) as Record<string, Schema>;
/** Each definition follows those that it refers to. */
const definitionsByName = new Map<string, string>();

function getReferencedName(reference: string): string {
  return reference.split("/").at(-1)!;
}

/** Returns the object schemas whose properties `schema` has. */
function listParts(schema: Schema): Schema[] {
  if (schema.$ref) return listParts(schemas[getReferencedName(schema.$ref)]!);
  return [...(schema.allOf ?? []).flatMap(listParts), schema];
}

function defineType(name: string, schema: Schema): string {
  if (definitionsByName.has(name)) return name;
  if (!schema.properties && !schema.allOf) {
    definitionsByName.set(name, `${name}: TypeAlias = ${formatType(name, schema)}`);
    return name;
  }
  const parts = listParts(schema);
  const requiredKeys = parts.flatMap((part) => part.required ?? []);
  const fields = [...new Map(parts.flatMap((part) => Object.entries(part.properties ?? {})))].map(([key, field]) => {
    const type = formatType(name + key.replace(/(?:^|_)(.)/g, (_, letter: string) => letter.toUpperCase()), field);
    return `    "${key}": ${requiredKeys.includes(key) ? type : `NotRequired[${type}]`},\n`;
  });
  // The class syntax cannot declare the key "from".
  definitionsByName.set(name, `${name} = TypedDict("${name}", {\n${fields.join("")}})`);
  return name;
}

/** @param name the name of `schema`, if it needs a definition of its own */
function formatType(name: string, schema: Schema): string {
  const values = schema.const === undefined ? schema.enum : [schema.const];
  if (schema.$ref) return defineType(getReferencedName(schema.$ref), schemas[getReferencedName(schema.$ref)]!);
  if (schema.properties || schema.allOf) return defineType(name, schema);
  if (schema.oneOf) return schema.oneOf.map((member, index) => formatType(`${name}${index + 1}`, member)).join(" | ");
  if (values) return `Literal[${values.map((value) => JSON.stringify(value)).join(", ")}]`;
  if (schema.items) return `list[${formatType(`${name}Item`, schema.items)}]`;
  if (schema.type === "object") {
    const { additionalProperties: value } = schema;
    return `dict[str, ${typeof value === "object" ? formatType(`${name}Value`, value) : "Any"}]`;
  }
  return [schema.type ?? "any"]
    .flat()
    .map((type) => SCALAR_TYPES[type] ?? "Any")
    .join(" | ");
}

for (const [name, schema] of Object.entries(schemas)) defineType(name, schema);
// A running build may be reading the output, so it is replaced in one step.
const outputFile = fileURLToPath(new URL("src/callswitch/types.py", import.meta.url));
writeFileSync(
  `${outputFile}.tmp`,
  `"""The JSON objects of the API, generated from its schemas."""

from typing import Any, Literal, NotRequired, TypeAlias, TypedDict

${[...definitionsByName.values()].join("\n")}
`,
);
renameSync(`${outputFile}.tmp`, outputFile);
