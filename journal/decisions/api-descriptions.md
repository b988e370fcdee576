# One set of schemas for OpenAPI, AsyncAPI and TypeScript

## Problem

Two documents and the TypeScript types describe the same JSON, and the server renders that JSON with hand-written streaming code. Four
copies would drift apart.

## Options

- **Derive schemas from the server.** There are no annotated classes to derive them from, and the protobuf messages differ from the
  public JSON.
- **Refer to a third, served file.** Every tool would have to resolve remote references.
- **Write the schemas once, and embed them in both documents at startup.** Chosen. `openapi-typescript` generates the SDK's types from
  the same files.

The schemas use `oneOf` with a constant `type` and no `discriminator`, which is an object in OpenAPI but a string in AsyncAPI.

## Keeping them true

The published schemas allow extra properties, so plain validation would miss a field that the server adds. The tests therefore add
`unevaluatedProperties: false` at every level, build their requests from the document itself, and fail if an operation, message,
command, signal or event type had no traffic. They found no difference between the server and its contract.

Ajv caches validators by object identity. A new wrapper schema for each message took 15 s for the recorded streams, and registering
each wrapper once took about 1 s.
