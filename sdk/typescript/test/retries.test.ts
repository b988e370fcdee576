import assert from "node:assert/strict";
import { test } from "node:test";
import { waitUntil } from "@callswitch/testing";
import { WebSocketServer } from "ws";
import { CallswitchClient, type CallswitchError, type Filter } from "../src/index.js";
import { type Responder, sendJson, sendProblem, startMockNode } from "./support/mock-node.js";

const HANGUP = { type: "hangup" } as const;

test("retries refused and unknown outcomes with one UUIDv7, and returns unknown fields", async (context) => {
  const responders: Responder[] = [
    (response) => sendProblem(response, 429, "overloaded", "refused"),
    (response) => sendProblem(response, 503, "call_offline", "refused"),
    (response) => sendProblem(response, 504, "outcome_unknown", "unknown"),
    (response) => response.writeHead(502).end("Bad Gateway"),
    (response) => response.destroy(),
    (response) => sendJson(response, { sequence: 2, future_field: true }),
  ];
  const { client, requests } = await startMockNode(context, (response, request) =>
    responders.shift()!(response, request),
  );

  assert.deepEqual(await client.sendCommand("c1", HANGUP), { sequence: 2, future_field: true });

  const requestId = String(requests[0]?.body?.request_id);
  assert.match(requestId, /^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/);
  assert.deepEqual(
    requests.map(({ body }) => body),
    Array(6).fill({ ...HANGUP, request_id: requestId }),
  );
});

for (const [status, code, outcome] of [
  [409, "invalid_state", "rejected"],
  [410, "request_expired", "expired"],
  [403, "forbidden", "refused"],
] as const) {
  test(`does not retry ${code}`, async (context) => {
    const { client, requests } = await startMockNode(context, (response) =>
      sendProblem(response, status, code, outcome),
    );
    await assert.rejects(client.sendCommand("c1", { ...HANGUP, request_id: "r1" }), {
      status,
      code,
      outcome,
      requestId: "r1",
    });
    assert.equal(requests.length, 1);
  });
}

test("a refusal after an unanswered attempt leaves the outcome unknown", async (context) => {
  const { client, requests } = await startMockNode(context, (response): unknown =>
    requests.length === 1 ? response.destroy() : sendProblem(response, 401, "unauthorized", "refused"),
  );
  await assert.rejects(client.sendCommand("c1", HANGUP), (error: CallswitchError) => {
    assert.deepEqual([error.outcome, error.requestId], ["unknown", requests[1]?.body?.request_id]);
    return true;
  });
});

test("continues the journal of a conference in the call of its first page", async (context) => {
  const { client, requests } = await startMockNode(context, (response): unknown =>
    sendJson(response, { events: [{ call_id: "c1-2", sequence: requests.length }], has_more: requests.length === 1 }),
  );
  await client.getJournal("f1-1");
  assert.deepEqual(
    requests.map(({ url }) => url.pathname),
    ["/v1/calls/f1-1/events", "/v1/calls/c1-2/events"],
  );
});

test("does not repeat a seek whose outcome is unknown", async (context) => {
  const { client, requests } = await startMockNode(context, (response) => response.destroy());
  await assert.rejects(client.seekSubscription("billing", { offset: 0 }), { outcome: "unknown" });
  assert.equal(requests.length, 1);
});

for (const commandTransport of ["http", "websocket"] as const) {
  test(`a command that reached no node by ${commandTransport} is refused`, async (context) => {
    const { client, server } = await startMockNode(context, () => assert.fail("The server is closed"), {
      commandTransport,
    });
    server.close();
    await assert.rejects(client.sendCommand("c1", HANGUP, { timeoutMs: 2000 }), {
      outcome: "refused",
      message: /ECONNREFUSED/,
    });
  });
}

test("a timeout, an abort signal and close each end an unanswered command as unknown", async (context) => {
  const { client, requests } = await startMockNode(context, () => undefined);
  const controller = new AbortController();
  const aborted = assert.rejects(client.sendCommand("c1", HANGUP, { signal: controller.signal }), {
    outcome: "unknown",
  });
  const closed = assert.rejects(client.sendCommand("c2", HANGUP), { outcome: "unknown" });
  await waitUntil("both commands arrive", () => requests.length === 2);

  await assert.rejects(client.sendCommand("c3", HANGUP, { timeoutMs: 100 }), {
    outcome: "unknown",
    message: /No response in/,
  });
  controller.abort();
  await aborted;
  await client.close();
  await closed;
  await assert.rejects(client.sendCommand("c4", HANGUP), { code: "aborted", outcome: "refused" });
});

test("ids and filter values stay text", async (context) => {
  const { client, requests } = await startMockNode(context, (response) => sendJson(response));
  await client.getCall("a/b?c#d");
  await client.getSnapshot({ queues: ["r&d=1 +é", "sales"], agent_ids: [] });

  assert.equal(requests[0]?.url.pathname, "/v1/calls/a%2Fb%3Fc%23d");
  assert.deepEqual([...requests[1]!.url.searchParams], [["queues", "r&d=1 +é,sales"]]);
  await assert.rejects(client.createTicket({ agent_ids: [] }), /filter.agent_ids is empty/);
  await assert.rejects(client.getJournal(".."), /not a valid id/);
  await assert.rejects(client.createTicket({ agentIds: ["a1"] } as Filter), /filter.agentIds is unknown/);
});

test("an invalid option gets an error that names it", () => {
  const options = { urls: ["http://127.0.0.1"], token: "token" };
  assert.throws(() => new CallswitchClient({ ...options, urls: ["localhost:7407"] }), /localhost:7407/);
  assert.throws(() => new CallswitchClient({ ...options, token: "token\n" }), /token must/);
  assert.throws(() => new CallswitchClient({ ...options, requestTimeoutMs: NaN }), /requestTimeoutMs/);
});

test("does not retry before an overloaded cluster's delay, or at all without retryOverloaded", async (context) => {
  let retryAfterMs = 600_000;
  const { client, requests } = await startMockNode(context, (response) =>
    response
      .writeHead(429, { "content-type": "application/problem+json" })
      .end(JSON.stringify({ status: 429, code: "overloaded", outcome: "refused", retry_after_ms: retryAfterMs })),
  );
  const originate = { type: "originate", to: "100" } as const;

  await assert.rejects(client.createCall(originate), { code: "overloaded", retryAfterMs });
  retryAfterMs = 1;
  await assert.rejects(client.createCall(originate, { retryOverloaded: false }), { outcome: "refused" });

  assert.equal(requests.length, 2);
});

test("a WebSocket message's envelope does not count toward the limit of its command", async (context) => {
  const { client, server } = await startMockNode(context, () => undefined, { commandTransport: "websocket" });
  new WebSocketServer({ server }).on("connection", (socket) =>
    socket.on("message", () => socket.send('{"id": 1, "status": 200, "body": {"sequence": 2}}')),
  );
  const command = { ...HANGUP, request_id: "r1", user_data: "" };
  command.user_data = "x".repeat(64 * 1024 - JSON.stringify(command).length);

  assert.deepEqual(await client.sendCommand("c1", command), { sequence: 2 });
  await assert.rejects(client.sendCommand("c1", { ...command, request_id: "r10" }), { code: "request_too_large" });
});
