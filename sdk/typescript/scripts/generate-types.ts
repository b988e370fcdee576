// Generates the API's types from the schemas that the server publishes.
import { mkdirSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import generateSyntaxTree, { astToString, type SchemaObject } from "openapi-typescript";
import { parse } from "yaml";

const schemaDirectory = new URL("../../../server/daemon/src/main/resources/api/schemas/", import.meta.url);
const outputDirectory = new URL("../src/generated/", import.meta.url);

const sources = readdirSync(schemaDirectory).map((name) => readFileSync(new URL(name, schemaDirectory), "utf8"));
const schemas = parse(sources.join("\n")) as Record<string, SchemaObject>;
const syntaxTree = await generateSyntaxTree(
  { openapi: "3.1.0", info: { title: "callswitch", version: "1" }, components: { schemas } },
  { rootTypes: true, rootTypesNoSchemaPrefix: true, defaultNonNullable: false },
);
mkdirSync(outputDirectory, { recursive: true });
writeFileSync(new URL("schemas.ts", outputDirectory), astToString(syntaxTree));
