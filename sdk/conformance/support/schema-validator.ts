import assert from "node:assert/strict";
import ajvFormats from "ajv-formats";
import { Ajv2020 } from "ajv/dist/2020.js";

export interface Schema {
  $ref?: string;
  allOf?: Schema[];
  oneOf?: Schema[];
  properties?: Record<string, Schema>;
  items?: Schema;
  enum?: string[];
  const?: string;
  unevaluatedProperties?: boolean;
}

export interface ApiDocument {
  components: { schemas: Record<string, Schema> };
}

/** Forbids undocumented properties in every value nested in `schema`. */
function closeNestedSchemas(schema: Schema): void {
  for (const nested of [...Object.values(schema.properties ?? {}), ...(schema.items ? [schema.items] : [])]) {
    nested.unevaluatedProperties = false;
    closeNestedSchemas(nested);
  }
  [...(schema.allOf ?? []), ...(schema.oneOf ?? [])].forEach(closeNestedSchemas);
}

/** Validates values more strictly than the published schemas, which allow later versions to add properties. */
export class SchemaValidator {
  readonly #ajv = new Ajv2020({ strictTypes: false, allErrors: true, keywords: ["components"] });

  constructor(private readonly document: ApiDocument) {
    const schemas = structuredClone(document.components.schemas);
    Object.values(schemas).forEach(closeNestedSchemas);
    ajvFormats.default(this.#ajv).addSchema({ components: { schemas } }, "api");
  }

  isValid(schema: Schema, value: unknown): boolean {
    const reference = schema.$ref ? { $ref: `api${schema.$ref}` } : schema;
    const key = encodeURIComponent(JSON.stringify(reference));
    if (!this.#ajv.schemas[key]) this.#ajv.addSchema({ ...reference, unevaluatedProperties: false }, key);
    return this.#ajv.validate(key, value);
  }

  assertValid(schema: Schema, value: unknown): void {
    if (this.isValid(schema, value)) return;
    assert.fail(
      `${JSON.stringify(value)} violates ${JSON.stringify(schema)}: ${JSON.stringify(this.#ajv.errors?.slice(0, 5))}`,
    );
  }

  resolveReference<T extends { $ref?: string }>(value: T): T {
    if (!value.$ref) return value;
    const keys = value.$ref.split("/").slice(1);
    return this.resolveReference(
      keys.reduce<unknown>((node, key) => (node as Record<string, unknown>)[key], this.document) as T,
    );
  }

  /** Returns every value of the property `type` that the schema named `schemaName` allows. */
  listTypes(schemaName: string): string[] {
    const collectTypes = (reference: Schema): string[] => {
      const { properties, allOf = [], oneOf = [] } = this.resolveReference(reference);
      const ownTypes = properties?.type?.enum ?? properties?.type?.const ?? [];
      return [...allOf, ...oneOf].flatMap(collectTypes).concat(ownTypes);
    };
    return collectTypes({ $ref: `#/components/schemas/${schemaName}` });
  }
}
