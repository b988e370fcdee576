import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { formatJson } from "@callswitch/sdk";
import { createClient, getGatewayUrls } from "../support/client.js";

const [agentId, port = "7480"] = process.argv.slice(2);
if (!agentId) throw new Error("Usage: main.ts AGENT_ID [PORT]");

// The page retries, and can report an outage only after a request has failed.
const REQUEST_OPTIONS = { timeoutMs: 3000, attemptTimeoutMs: 1000 };

const client = createClient();
const filter = { agent_ids: [agentId] };
const readAsset = (specifier: string) => readFile(new URL(import.meta.resolve(specifier)));

const ROUTES: Record<string, [contentType: string, getBody: () => Promise<string | Buffer>]> = {
  "GET /": ["text/html", () => readAsset("./index.html")],
  "GET /page.js": ["text/javascript", () => readAsset("./page.js")],
  "GET /sdk.js": ["text/javascript", () => readAsset("@callswitch/sdk/browser")],
  "GET /session": [
    "application/json",
    async () =>
      formatJson({ agentId, urls: getGatewayUrls(), snapshot: await client.getSnapshot(filter, REQUEST_OPTIONS) }),
  ],
  "POST /ticket": ["text/plain", async () => (await client.createTicket(filter, REQUEST_OPTIONS)).path],
  "POST /command-ticket": [
    "text/plain",
    async () => (await client.createCommandTicket(agentId, ["hangup"], REQUEST_OPTIONS)).ticket,
  ],
};

const server = createServer((request, response) => {
  // The Host check keeps other sites from reaching this server through DNS rebinding.
  const route = request.headers.host === getAddress() && ROUTES[`${request.method} ${request.url}`];
  if (!route) return void response.writeHead(404).end(`Open http://${getAddress()}/`);
  const [contentType, getBody] = route;
  getBody().then(
    (body) => response.writeHead(200, { "content-type": contentType, "cache-control": "no-store" }).end(body),
    (error) => response.writeHead(502, { "content-type": "text/plain" }).end((error as Error).message),
  );
});
server.listen(Number(port), "127.0.0.1", () => console.log(`Open http://${getAddress()}/`));

function getAddress(): string {
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}
