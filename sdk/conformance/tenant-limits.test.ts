import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { after, test } from "node:test";
import type * as api from "@callswitch/sdk";
import { startCluster, waitUntil } from "@callswitch/testing";
import WebSocket from "ws";
import { CheckedHttp, type OpenApiDocument } from "./support/checked-http.js";

const cluster = await startCluster({ gatewayCount: 1, settings: { "quotas.max_requests_per_second": 1500 } });
const url = cluster.gatewayUrls[0]!;
const http = new CheckedHttp(
  (await (await fetch(`${url}/openapi.json`)).json()) as OpenApiDocument,
  url,
  cluster.token,
);
after(() => cluster.stop());

const createOriginate = () => ({ request_id: randomUUID(), type: "originate", trunk: "manual", to: "100" });

/** Returns a token of a new tenant, once every switch node counts that tenant. */
async function createTenant(tenant: string, limits: object): Promise<string> {
  await http.sendRequest("putTenant", { parameters: { tenant_id: tenant }, body: limits });
  await waitUntil("the tenant's metrics", async () =>
    (await readMetrics("calls", tenant)).every((value) => value !== undefined),
  );
  const body = { application: "dialer", scopes: ["commands"], tenant };
  return (await http.sendRequest<api.NewToken>("createToken", { body })).token;
}

function readMetrics(name: string, tenant: string): Promise<(string | undefined)[]> {
  const pattern = new RegExp(`^callswitch_tenant_${name}\\{tenant="${tenant}"\\} (.+)$`, "m");
  const headers = { authorization: `Bearer ${cluster.token}` };
  return Promise.all(
    cluster.nodes
      .filter((node) => node.roles.includes("switch"))
      .map(async (node) => pattern.exec(await (await fetch(`${node.url}/metrics`, { headers })).text())?.[1]),
  );
}

const sumMetric = async (name: string, tenant: string) =>
  (await readMetrics(name, tenant)).reduce((sum, value) => sum + Number(value), 0);

test("max_calls refuses a further call, and names the limit", async () => {
  const token = await createTenant("small", { max_calls: 5 });
  for (let count = 0; count < 5; count++) await http.sendRequest("createCall", { token, body: createOriginate() });

  const response = await fetch(`${url}/v1/calls`, {
    method: "POST",
    headers: { authorization: `Bearer ${token}`, "content-type": "application/json" },
    body: JSON.stringify(createOriginate()),
  });

  assert.equal(response.status, 429);
  assert.equal(response.headers.get("retry-after"), "1");
  assert.match(await response.text(), /Tenant small is at its max_calls of 5/);
  await waitUntil("the count of live calls", async () => (await sumMetric("calls", "small")) === 5);
  await http.sendRequest("createCall", { body: createOriginate() });
});

test("pipelined commands past max_event_bytes_per_second and the request quota are slowed, and all run in order", async () => {
  const [commandCount, bytesPerSecond] = [3000, 150_000];
  const token = await createTenant("verbose", { max_event_bytes_per_second: bytesPerSecond });
  const { call_id } = await http.sendRequest<api.CreateCallResult>("createCall", { token, body: createOriginate() });
  const socket = new WebSocket(`${url}/v1/commands`, { headers: { authorization: `Bearer ${token}` } });
  const replies: { id: number; status: number; body: { sequence: number } }[] = [];
  socket.on("message", (data: Buffer) => replies.push(JSON.parse(data.toString()) as (typeof replies)[number]));
  await once(socket, "open");

  const startMs = performance.now();
  for (let id = 0; id < commandCount; id++) {
    const command = { request_id: randomUUID(), type: "set_attributes", attributes: { step: id } };
    socket.send(JSON.stringify({ id, call_id, command }));
  }
  await waitUntil("every reply", () => replies.length === commandCount);
  const seconds = (performance.now() - startMs) / 1000;
  socket.close();

  assert.deepEqual(new Set(replies.map((reply) => reply.status)), new Set([200]));
  assert.equal(new Set(replies.map((reply) => reply.body.sequence - reply.id)).size, 1);
  const eventBytes = await sumMetric("event_bytes_total", "verbose");
  assert.ok(eventBytes > 2 * bytesPerSecond, `${eventBytes} bytes do not reach the limit`);
  assert.ok(eventBytes <= 1.1 * bytesPerSecond * (seconds + 0.5), `${eventBytes} bytes took only ${seconds} s`);
});
