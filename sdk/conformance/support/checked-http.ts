import assert from "node:assert/strict";
import { type ApiDocument, type Schema, SchemaValidator } from "./schema-validator.js";

interface Body {
  $ref?: string;
  content?: Record<string, { schema: Schema }>;
}

interface Parameter {
  $ref?: string;
  name: string;
  in: "path" | "query" | "header";
  schema: Schema;
}

interface Operation {
  operationId: string;
  parameters?: Parameter[];
  security: Record<string, string[]>[];
  requestBody?: Body;
  responses: Record<string, Body>;
}

export interface OpenApiDocument extends ApiDocument {
  paths: Record<string, { parameters?: Parameter[] } & Partial<Record<"get" | "put" | "post" | "delete", Operation>>>;
}

export interface RequestInput {
  parameters?: Record<string, string | boolean | number | string[]>;
  body?: object;
  token?: string;
  expectedStatus?: number;
}

/** Builds requests from an OpenAPI document, and validates them and their responses against it. */
export class CheckedHttp {
  readonly operations: (Operation & { method: string; path: string })[];
  readonly succeededOperationIds = new Set<string>();
  readonly validator: SchemaValidator;

  constructor(
    document: OpenApiDocument,
    private readonly url: string,
    private readonly token: string,
  ) {
    this.validator = new SchemaValidator(document);
    this.operations = Object.entries(document.paths).flatMap(([path, { parameters = [], ...operations }]) =>
      Object.entries(operations).map(([method, operation]) => ({
        ...operation,
        path,
        method: method.toUpperCase(),
        parameters: [...parameters, ...(operation.parameters ?? [])].map((item) =>
          this.validator.resolveReference(item),
        ),
      })),
    );
  }

  buildRequest(operationId: string, { parameters = {}, body, token = this.token }: RequestInput): Request {
    const operation = this.getOperation(operationId);
    const headers = new Headers(operation.security.length > 0 ? { authorization: `Bearer ${token}` } : {});
    const query = new URLSearchParams();
    let { path } = operation;
    for (const [name, value] of Object.entries(parameters)) {
      const parameter = operation.parameters?.find((candidate) => candidate.name === name);
      assert.ok(parameter, `${operationId} has no parameter ${name}`);
      this.validator.assertValid(parameter.schema, value);
      if (parameter.in === "path") path = path.replace(`{${name}}`, encodeURIComponent(String(value)));
      else [value].flat().forEach((item) => (parameter.in === "query" ? query : headers).append(name, String(item)));
    }
    if (body) this.#assertValidBody(operation.requestBody, "application/json", body);
    return new Request(`${this.url}${path}?${query.toString()}`, {
      method: operation.method,
      headers,
      body: JSON.stringify(body),
    });
  }

  async sendRequest<T>(operationId: string, input: RequestInput = {}): Promise<T> {
    const response = await fetch(this.buildRequest(operationId, input));
    const mediaType = response.headers.get("content-type")!.split(";")[0]!;
    const body: unknown = await (mediaType.endsWith("json") ? response.json() : response.text());
    assert.equal(response.status, input.expectedStatus ?? 200, `${operationId} returned ${JSON.stringify(body)}`);
    this.#assertValidBody(this.recordResponse(operationId, response.status), mediaType, body);
    return body as T;
  }

  /** Returns the description of a response, which must be explicit for a success. */
  recordResponse(operationId: string, status: number): Body {
    const description = this.getOperation(operationId).responses[status < 400 ? status : "default"];
    assert.ok(description, `${operationId} does not document status ${status}`);
    if (status < 400) this.succeededOperationIds.add(operationId);
    return description;
  }

  getOperation(operationId: string) {
    const operation = this.operations.find((candidate) => candidate.operationId === operationId);
    assert.ok(operation, `There is no operation ${operationId}`);
    return operation;
  }

  #assertValidBody(description: Body | undefined, mediaType: string, body: unknown): void {
    const schema = this.validator.resolveReference(description ?? {}).content?.[mediaType]?.schema;
    assert.ok(schema, `The media type ${mediaType} is not documented in ${JSON.stringify(description)}`);
    this.validator.assertValid(schema, body);
  }
}
