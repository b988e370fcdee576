import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { listenOnFreePort } from "@callswitch/testing";
import { CallswitchClient, type ClientOptions, type ErrorCode, type Outcome } from "../../src/index.js";

export interface RecordedRequest {
  url: URL;
  headers: IncomingMessage["headers"];
  body: Record<string, unknown> | undefined;
}

export type Responder = (response: ServerResponse, request: RecordedRequest) => unknown;

/** Starts a server for the responses that a real node cannot be made to send, and returns a client of it. */
export async function startMockNode(context: TestContext, respond: Responder, options: Partial<ClientOptions> = {}) {
  const requests: RecordedRequest[] = [];
  async function handleRequest(message: IncomingMessage, response: ServerResponse): Promise<void> {
    const json = await text(message);
    const request = {
      url: new URL(message.url!, url),
      headers: message.headers,
      body: json ? (JSON.parse(json) as Record<string, unknown>) : undefined,
    };
    requests.push(request);
    await respond(response, request);
  }
  const server = createServer((message, response) => void handleRequest(message, response));
  const url = await listenOnFreePort(server);
  const client = new CallswitchClient({ urls: [url], token: "token", attemptTimeoutMs: 30_000, ...options });
  context.after(async () => {
    await client.close();
    server.close().closeAllConnections();
  });
  return { client, requests, server, url };
}

export function sendJson(response: ServerResponse, body: object = {}): void {
  response.writeHead(200, { "content-type": "application/json" }).end(JSON.stringify(body));
}

export function sendProblem(response: ServerResponse, status: number, code: ErrorCode, outcome: Outcome): void {
  response
    .writeHead(status, { "content-type": "application/problem+json" })
    .end(JSON.stringify({ status, code, outcome, detail: code }));
}

export function formatMessages(...messages: object[]): string {
  return messages.map((message) => `data: ${JSON.stringify(message)}\n\n`).join("");
}

/** Sends the headers and the `ready` message, whose epoch is the attempt number. Returns the requested offset. */
export function startStream(response: ServerResponse, { url }: RecordedRequest): number {
  const afterOffset = Number(url.searchParams.get("after_offset"));
  // Like a gateway's, the body is not chunked and ends when the connection closes.
  response.removeHeader("transfer-encoding");
  response.writeHead(200, { "content-type": "text/event-stream", connection: "close" });
  response.write(
    formatMessages({
      type: "ready",
      consumer_epoch: Number(url.searchParams.get("attempt")),
      after_offset: afterOffset,
    }),
  );
  return afterOffset;
}
