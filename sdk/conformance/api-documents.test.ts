import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { randomUUID } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Parser } from "@asyncapi/parser";
import type * as api from "@callswitch/sdk";
import { listenOnFreePort, ROOT_DIRECTORY, startCluster, waitUntil } from "@callswitch/testing";
import { Validator } from "@seriousme/openapi-schema-validator";
import { CloudEvent, HTTP } from "cloudevents";
import type WebSocket from "ws";
import { type CallControl, runCallScenario } from "./support/call-scenario.js";
import { type AsyncApiDocument, CheckedChannels } from "./support/checked-channels.js";
import { CheckedHttp, type OpenApiDocument } from "./support/checked-http.js";
import { runPartitionScenario } from "./support/partition-scenario.js";

const cluster = await startCluster({ gatewayCount: 1 });
const gatewayUrl = cluster.gatewayUrls[0]!;
const openApiJson = await (await fetch(`${gatewayUrl}/openapi.json`)).text();
const asyncApiJson = await (await fetch(`${gatewayUrl}/asyncapi.json`)).text();
const openApi = JSON.parse(openApiJson) as OpenApiDocument;
const http = new CheckedHttp(openApi, gatewayUrl, cluster.token);
const channels = new CheckedChannels(JSON.parse(asyncApiJson) as AsyncApiDocument, http);
after(async () => {
  channels.closeConnections();
  await cluster.stop();
});

type Submission = {
  call_id?: string;
  leg_id?: string;
  command?: api.Command | api.CommandToLeg | api.CreateCallCommand;
  signal?: api.Signal;
};

/** Runs the scenario through `submitRequest`, and asserts that it covers every documented command, signal and event. */
async function checkScenario(submitRequest: (submission: Submission) => Promise<unknown>): Promise<void> {
  const stream = await channels.openEventSource("streamEvents", {});
  const submissions: Submission[] = [];
  function recordAndSubmit<T>(submission: Submission): Promise<T> {
    if (submission.command) submission.command.request_id = randomUUID();
    submissions.push(submission);
    return submitRequest(submission) as Promise<T>;
  }
  const control: CallControl = {
    createCall: (command) => recordAndSubmit({ command }),
    sendCommand: (call_id, command) => recordAndSubmit({ call_id, command }),
    sendLegCommand: (leg_id, command) => recordAndSubmit({ leg_id, command }),
    sendSignal: (call_id, signal) => recordAndSubmit({ call_id, signal }),
  };

  await runCallScenario(control);

  const listTypes = (...schemaNames: string[]) =>
    new Set(schemaNames.flatMap((name) => http.validator.listTypes(name)));
  assert.deepEqual(
    new Set(submissions.flatMap(({ command }) => command?.type ?? [])),
    listTypes("Command", "CreateCallCommand"),
  );
  assert.deepEqual(new Set(submissions.flatMap(({ signal }) => signal?.type ?? [])), listTypes("Signal"));
  for (const type of listTypes("CallEvent")) {
    // No command causes these types, which need the loss of several disks, the outage of a trunk, or an adapter.
    if (!["call.resynchronized", "bill.corrected", "leg.media_changed"].includes(type))
      await stream.waitForMessage({ type });
  }
  for (const { command } of submissions) if (command) await stream.waitForMessage({ request_id: command.request_id });
}

function createManualCall(): Promise<api.CreateCallResult> {
  const body = { type: "originate", trunk: "manual", to: "200", agent_id: "a9" };
  return http.sendRequest("createCall", { parameters: { "Idempotency-Key": randomUUID() }, body });
}

function readSources(directory: string): string {
  return readdirSync(join(ROOT_DIRECTORY, directory), { recursive: true, withFileTypes: true })
    .flatMap((entry) => (entry.isFile() ? readFileSync(join(entry.parentPath, entry.name), "utf8") : []))
    .join("\n");
}

test("the OpenAPI document is valid OpenAPI 3.1", async () => {
  const validator = new Validator();
  assert.deepEqual(await validator.validate(JSON.parse(openApiJson) as Record<string, unknown>), { valid: true });
  assert.equal(validator.version, "3.1");
});

test("the AsyncAPI document is valid AsyncAPI 3", async () => {
  const { document, diagnostics } = await new Parser().parse(asyncApiJson);
  const warningSeverity = 1;
  assert.deepEqual(
    diagnostics.filter(({ severity }) => Number(severity) <= warningSeverity),
    [],
  );
  assert.match(document!.version(), /^3\./);
});

test("the OpenAPI document has every /v1 route and error code of the server's source", () => {
  const routes = readSources("server/daemon/src/main/java").matchAll(
    /(?:StreamRoute\(|Route\(\s*HttpMethod\.(\w+),)\s*"(\/v1\/[^"]+)"/g,
  );
  assert.deepEqual(
    http.operations.flatMap(({ method, path }) => (path.startsWith("/v1/") ? `${method} ${path}` : [])).sort(),
    [...routes].map(([, method = "GET", path]) => `${method} ${path}`).sort(),
  );
  const errorCodes = readSources("core/protocol/src/main/java").matchAll(/(\w+)\(\d{3}, Outcome\./g);
  assert.deepEqual(
    openApi.components.schemas.ErrorCode?.enum?.toSorted(),
    [...errorCodes].map(([, name]) => name!.toLowerCase()).sort(),
  );
});

test("the validation of this suite rejects a missing, mistyped or undocumented field", async () => {
  const { call_id } = await createManualCall();
  const call = await http.sendRequest<api.Call>("getCall", { parameters: { call_id } });
  const schema = { $ref: "#/components/schemas/Call" };
  for (const change of [
    { status: undefined },
    { epoch: "1" },
    { extra: 1 },
    { legs: [{ ...call.legs[0], extra: 1 }] },
  ]) {
    assert.equal(http.validator.isValid(schema, { ...call, ...change }), false, JSON.stringify(change));
  }
});

test("every command and signal works over HTTP as documented", () =>
  checkScenario(({ call_id, leg_id, command, signal }) =>
    leg_id !== undefined
      ? http.sendRequest("sendLegCommand", { parameters: { leg_id }, body: command })
      : call_id === undefined
        ? http.sendRequest("createCall", { body: command })
        : http.sendRequest(signal ? "sendSignal" : "sendCommand", { parameters: { call_id }, body: signal ?? command }),
  ));

test("every command and signal works over a WebSocket as documented", async () => {
  const socket = await channels.openWebSocket("openCommandSocket");
  await checkScenario(async (submission) => {
    const id = socket.clientMessages.length;
    socket.sendMessage({ id, ...submission });
    const reply = await socket.waitForMessage<api.ReplyMessage>({ id });
    assert.equal(reply.status, 200, JSON.stringify(reply));
    return reply.body;
  });
  (socket.connection as WebSocket).send("not JSON");
  await socket.waitForMessage({ id: null, status: 400 });
});

test("calls, journals and snapshots are as documented", async () => {
  const stream = await channels.openWebSocket("streamEvents", { parameters: { after_offset: 0, heartbeat_ms: 100 } });
  await stream.waitForMessage({ type: "heartbeat" });
  const statuses = new Set<string>();
  for (const { call_id } of stream.serverMessages.filter((message) => message.sequence === 1) as api.CallEvent[]) {
    statuses.add((await http.sendRequest<api.Call>("getCall", { parameters: { call_id } })).status);
    await http.sendRequest("getJournal", { parameters: { call_id, after_sequence: 1, limit: 5 } });
  }
  assert.deepEqual(statuses, new Set(["active", "ended", "superseded"]));
  const snapshot = await http.sendRequest<api.Snapshot>("getSnapshot", { parameters: { queues: ["sales"], limit: 1 } });
  assert.equal(snapshot.calls.length, 1);
});

test("the call history and a replay from a time are as documented", async () => {
  const { calls, has_more } = await http.sendRequest<api.CallPage>("findCalls", { parameters: { limit: 1000 } });
  assert.deepEqual(
    [new Set(calls.map(({ status }) => status)), has_more],
    [new Set(["active", "ended", "superseded"]), false],
  );
  const { next_after } = await http.sendRequest<api.CallPage>("findCalls", { parameters: { limit: 2 } });
  const rest = await http.sendRequest<api.CallPage>("findCalls", { parameters: { after: next_after!, limit: 1 } });
  assert.equal(rest.calls[0]?.call_id, calls[2]!.call_id);
  for (const query of ["agent_ids=a", "number=", "queue=a&queue=b", "from_time=yesterday", "limit=0", "after=x"]) {
    const response = await fetch(`${gatewayUrl}/v1/calls?${query}`, {
      headers: { authorization: `Bearer ${cluster.token}` },
    });
    assert.equal(response.status, 400, query);
  }

  const after_time = calls[2]!.started_at!;
  const whole = await channels.openWebSocket("streamEvents", { parameters: { after_offset: 0, heartbeat_ms: 100 } });
  await whole.waitForMessage({ type: "heartbeat" });
  const { offset } = (whole.serverMessages as api.CallEvent[]).find(({ time }) => time > after_time)!;
  const source = await channels.openEventSource("streamEvents", { parameters: { after_time } });
  await source.waitForMessage({ type: "ready", after_offset: offset - 1 });
  const resumed = await channels.openWebSocket("streamEvents", { parameters: { after_time, after_offset: offset } });
  await resumed.waitForMessage({ type: "ready", after_offset: offset });
  const parameters = { name: "replay" };
  await http.sendRequest("createSubscription", { parameters });
  const moved = await http.sendRequest<api.Subscription>("seekSubscription", {
    parameters,
    body: { time: after_time },
  });
  assert.equal(moved.acked_offset, offset - 1);
  const changed = await http.sendRequest<api.Subscription>("updateSubscription", {
    parameters,
    body: { partitions: 2 },
  });
  assert.deepEqual([changed.partitions, changed.pending_change?.partitions], [1, 2]);
  await http.sendRequest("deleteSubscription", { parameters });
});

test("a backup has the calls' events, and a token's hash instead of its secret", async () => {
  const { call_id } = await createManualCall();
  await waitUntil("the state has the live call", async () =>
    (await http.sendRequest<string>("readBackupState")).includes(call_id),
  );
  assert.ok(!(await http.sendRequest<string>("readBackupState")).includes(cluster.token));
  assert.ok(
    (await http.sendRequest<string>("readBackupEvents", { parameters: { after_offset: 0 } })).includes(call_id),
  );
});

test("a compressed WebSocket has the events of a plain one", async () => {
  async function readEvents(compression: string): Promise<unknown[]> {
    const stream = await channels.openWebSocket("streamEvents", { parameters: { after_offset: 0, compression } });
    const { after_offset } = await stream.waitForMessage<{ after_offset: number }>({ type: "ready" });
    await stream.waitForMessage({ offset: after_offset + 50 });
    return stream.serverMessages.filter(({ offset }) => Number(offset) <= after_offset + 50);
  }
  assert.deepEqual(await readEvents("zstd"), await readEvents("none"));
});

test("rejections have the documented status, code and outcome", async () => {
  const [{ call_id, leg_id }, other] = [await createManualCall(), await createManualCall()];
  async function assertRejected(callId: string, command: api.Command, expectedStatus: number, code: api.ErrorCode) {
    const input = { parameters: { call_id: callId }, body: { request_id: randomUUID(), ...command }, expectedStatus };
    const problem = await http.sendRequest<api.Problem>("sendCommand", input);
    assert.deepEqual([problem.status, problem.code, problem.outcome], [expectedStatus, code, "rejected"]);
    assert.deepEqual(await http.sendRequest("sendCommand", input), problem);
    return problem;
  }

  await assertRejected("unknown", { type: "hangup" }, 404, "call_not_found");
  await assertRejected(call_id, { type: "blind_transfer", leg_id }, 400, "invalid_request");
  await assertRejected(call_id, { type: "unhold", leg_id, request_id: "reused" }, 409, "invalid_state");
  await assertRejected(call_id, { type: "hangup", request_id: "reused" }, 422, "request_id_conflict");
  await assertRejected(call_id, { type: "play", text: "x".repeat(70_000) }, 413, "request_too_large");
  const bridge = { request_id: "bridge", type: "bridge", other_call_id: other.call_id };
  const joined = await http.sendRequest<api.CommandResult>("sendCommand", { parameters: { call_id }, body: bridge });
  assert.deepEqual((await assertRejected(call_id, { type: "hangup" }, 409, "call_superseded")).successors, [
    joined.call_id,
  ]);
  await http.sendRequest("sendCommand", {
    parameters: { call_id: joined.call_id },
    body: { request_id: "end", type: "hangup" },
  });
  await assertRejected(joined.call_id, { type: "hangup" }, 409, "call_ended");
});

test("a subscription's lifecycle is as documented", async () => {
  const parameters = { name: "billing" };
  await http.sendRequest("createSubscription", { parameters, body: { filter: { types: ["call.created"] } } });
  await http.sendRequest("createSubscription", {
    parameters,
    body: { filter: { queues: ["sales"] } },
    expectedStatus: 409,
  });
  const socket = await channels.openWebSocket("streamSubscription", {
    parameters: { ...parameters, instance_id: "i1", attempt: 1 },
  });
  const { consumer_epoch } = await socket.waitForMessage<api.ReadyMessage>({ type: "ready" });
  const { call_id } = await createManualCall();
  const { offset } = await socket.waitForMessage<api.CallEvent>({ call_id });
  await socket.waitForMessage({ type: "heartbeat" });

  socket.sendMessage({ type: "ack", consumer_epoch, calls: { [call_id]: 1 } });
  await socket.waitForMessage({ type: "acked", acked_offset: offset });
  socket.sendMessage({ consumer_epoch: consumer_epoch + 1, offset });
  await socket.waitForMessage({ type: "error" });
  await http.sendRequest("acknowledgeEvents", { parameters, body: { consumer_epoch, offset } });
  await http.sendRequest("streamSubscription", {
    parameters: { ...parameters, "Last-Event-ID": offset - 1 },
    expectedStatus: 409,
  });
  await http.sendRequest("streamSubscription", {
    parameters: { ...parameters, after_offset: offset + 1e6 },
    expectedStatus: 400,
  });
  assert.equal((await http.sendRequest<api.Subscription>("getSubscription", { parameters })).acked_offset, offset);

  await http.sendRequest("seekSubscription", { parameters, body: { offset: offset - 1 } });
  await socket.waitForMessage({ type: "superseded", reason: "seek" });
  await http.sendRequest("acknowledgeEvents", { parameters, body: { consumer_epoch, offset }, expectedStatus: 409 });
  await http.sendRequest("seekSubscription", { parameters, body: { start: "earliest" } });
  const source = await channels.openEventSource("streamSubscription", {
    parameters: { ...parameters, format: "cloudevents" },
  });
  await source.waitForMessage({ subject: call_id });

  await http.sendRequest("createSubscription", { parameters: { name: "second" } });
  const page = await http.sendRequest<api.SubscriptionPage>("listSubscriptions", {
    parameters: { application: "*", limit: 1 },
  });
  await http.sendRequest("listSubscriptions", { parameters: { after: page.next_after! } });
  await http.sendRequest("deleteSubscription", { parameters });
  await source.waitForMessage({ type: "superseded", reason: "delete" });
  await http.sendRequest("getSubscription", { parameters, expectedStatus: 404 });
});

test("partitions, barriers and standbys are as documented", () => runPartitionScenario(http, channels));

test("the official CloudEvents SDK accepts every event, on both transports", async () => {
  const { offset } = await http.sendRequest<api.Snapshot>("getSnapshot");
  const plainStream = await channels.openWebSocket("streamEvents", { parameters: { after_offset: 0 } });
  const { after_offset } = await plainStream.waitForMessage<{ after_offset: number }>({ type: "ready" });
  const input = { parameters: { after_offset: 0, format: "cloudevents" } };
  for (const stream of [
    await channels.openWebSocket("streamEvents", input),
    await channels.openEventSource("streamEvents", input),
  ]) {
    await stream.waitForMessage({ sequence: String(offset).padStart(19, "0") });
    for (const [index, message] of stream.serverMessages.filter((item) => "specversion" in item).entries()) {
      const expected = await plainStream.waitForMessage<api.CallEvent>({ offset: after_offset + index + 1 });
      const event = HTTP.toEvent({
        headers: { "content-type": "application/cloudevents+json" },
        body: JSON.stringify(message),
      });
      assert.ok(event instanceof CloudEvent && event.validate());
      assert.deepEqual(
        [event.id, event.type, event.subject, Date.parse(event.time!), event.data],
        [
          `${expected.call_id}:${expected.sequence}`,
          `io.callswitch.${expected.type}`,
          expected.call_id,
          Date.parse(expected.time),
          expected,
        ],
      );
    }
  }
});

test("only a call's owner lists its shard", async () => {
  const { call_id } = await createManualCall();
  assert.deepEqual((await http.sendRequest<api.OwnedShards>("listOwnedShards")).owned_shards, []);
  const headers = { authorization: `Bearer ${cluster.token}` };
  const fetchShards = async (url: string) =>
    (await (await fetch(`${url}/v1/shards`, { headers })).json()) as api.OwnedShards;
  // A new cluster may still be balancing its leaders.
  await waitUntil("the owner alone lists the shard", async () => {
    const { owner } = await http.sendRequest<api.Call>("getCall", { parameters: { call_id } });
    const responses = await Promise.all(cluster.nodes.map(({ url }) => fetchShards(url)));
    const owners = responses.filter(({ owned_shards }) => owned_shards.includes(Number.parseInt(call_id.slice(1))));
    return owners.length === 1 && owners[0]?.node_id === owner;
  });
});

test("a new call's shard follows from the documented hash of its request id", async () => {
  const { application, shard_count } = await http.sendRequest<api.OwnedShards>("listOwnedShards");
  for (let count = 0; count < 8; count++) {
    const { call_id, request_id } = await createManualCall();
    const digest = createHash("sha256").update(application).update(Buffer.of(0xff)).update(request_id).digest();
    const remainder = Number(digest.readBigInt64BE(8) % BigInt(shard_count));
    assert.equal(Number.parseInt(call_id.slice(1)), (remainder + shard_count) % shard_count);
  }
});

test("a healthy cluster has nothing to recover", async () => {
  const { plan_id, groups } = await http.sendRequest<api.RecoveryPlan>("getRecoveryPlan");
  assert.deepEqual(groups, []);
  await http.sendRequest("executeRecoveryPlan", { body: { plan_id, force: false } });
  const forcedPlan = await http.sendRequest<api.RecoveryPlan>("getRecoveryPlan", { parameters: { force: true } });
  assert.ok(forcedPlan.groups.some((group) => group.name === "the feed"));
  assert.deepEqual(await http.sendRequest("confirmMove"), { node_ids: [] });
});

test("a setting changes, and an invalid change is refused", async () => {
  const parameters = { name: "event_retention" };
  await http.sendRequest("putSetting", { parameters, body: { value: "36h" } });
  await http.sendRequest("putSetting", { parameters, body: { value: "36" }, expectedStatus: 400 });
  await http.sendRequest("putSetting", { parameters: { name: "other" }, body: { value: "1h" }, expectedStatus: 404 });

  const { settings } = await http.sendRequest<api.SettingList>("listSettings");
  assert.equal(settings.find(({ name }) => name === parameters.name)?.value, "36h");
});

test("a command may name a trunk only between its addition and its removal", async () => {
  const parameters = { trunk: "carrier-a" };
  const originate = (expectedStatus: number) =>
    http.sendRequest<{ code?: string }>("createCall", {
      body: { request_id: crypto.randomUUID(), type: "originate", to: "100", trunk: parameters.trunk },
      expectedStatus,
    });
  assert.equal((await originate(404)).code, "trunk_not_found");
  await http.sendRequest("addTrunk", { parameters: { trunk: "manual" }, expectedStatus: 400 });
  await http.sendRequest("addTrunk", { parameters });
  await originate(200);

  const { trunks } = await http.sendRequest<api.TrunkList>("listTrunks");
  assert.deepEqual(
    trunks.map(({ name, status, instances }) => [name, status, instances.length]),
    [
      ["carrier-a", "offline", 0],
      ["simulator", "online", 1],
    ],
  );
  await http.sendRequest("removeTrunk", { parameters });
  await http.sendRequest("removeTrunk", { parameters, expectedStatus: 404 });
  await originate(404);
});

test("a tenant is created, read, changed and deleted", async () => {
  const parameters = { tenant_id: "acme" };
  await http.sendRequest("getTenant", { parameters, expectedStatus: 404 });
  await http.sendRequest("putTenant", { parameters, body: { max_calls: 0, max_calls_per_second: 5 } });
  await http.sendRequest("putTenant", { parameters, body: { max_calls: 10 } });
  assert.deepEqual(await http.sendRequest("getTenant", { parameters }), { id: "acme", max_calls: 10 });
  await http.sendRequest("deleteTenant", { parameters });
  assert.deepEqual(await http.sendRequest("listTenants"), { tenants: [{ id: "default" }] });
  await http.sendRequest("putTenant", { parameters, body: {}, expectedStatus: 409 });
  await http.sendRequest("putTenant", { parameters: { ...parameters, restore: true }, body: {} });
  await http.sendRequest("deleteTenant", { parameters });
});

test("a tenant's default fallback serves the incoming calls that have none", async () => {
  const parameters = { tenant_id: "default" };
  const fallback = { after_ms: 600_000, commands: [{ type: "blind_transfer", to: "+15550199" }] };
  const putFallback = (value: object, expectedStatus: number) =>
    http.sendRequest("putTenant", { parameters, body: { fallback: value }, expectedStatus });
  const createCall = async (fields: object) => {
    const body = { type: "incoming", trunk: "manual", to: "800", request_id: randomUUID(), ...fields };
    const { call_id } = await http.sendRequest<api.CreateCallResult>("createCall", { body });
    return http.sendRequest<api.Call>("getCall", { parameters: { call_id } });
  };
  await putFallback({ ...fallback, commands: [{ type: "hangup" }, { type: "answer" }] }, 400);
  await putFallback({ ...fallback, commands: [{ type: "dial", to: "1", trunk: "carier" }] }, 404);
  const request_id = randomUUID();
  const earlier = await createCall({ request_id });

  await putFallback(fallback, 200);
  await waitUntil("a call has the default", async () => (await createCall({})).fallback?.after_ms === 600_000);
  assert.deepEqual(await http.sendRequest("getTenant", { parameters }), { id: "default", fallback });
  assert.deepEqual(await createCall({ request_id }), earlier);
  assert.equal((await createCall({ type: "originate" })).fallback, undefined);
  assert.equal((await createCall({ fallback: { ...fallback, after_ms: 700_000 } })).fallback?.after_ms, 700_000);

  await putFallback({ after_ms: 1, commands: [{ type: "hangup" }] }, 200);
  await waitUntil("the default ends a call", async () => {
    const { call_id } = await createCall({});
    await setTimeout(500);
    return (await http.sendRequest<api.Call>("getCall", { parameters: { call_id } })).status === "ended";
  });
  await http.sendRequest("putTenant", { parameters, body: {} });
  await waitUntil("no call has a default", async () => (await createCall({})).fallback === undefined);
});

test("each operation requires the documented scopes", async () => {
  for (const scope of ["events", "commands", "trunk", "metrics"]) {
    const body = { application: "crm", scopes: [scope] };
    const { token, token_id } = await http.sendRequest<api.NewToken>("createToken", { body });
    for (const { operationId, security } of http.operations.filter(
      (item) => item.operationId !== "openCommandSocket",
    )) {
      const scopes = security.flatMap((requirement) => requirement.token ?? []);
      const isTokenOptional = security.some((requirement) => Object.keys(requirement).length === 0);
      if (isTokenOptional) await http.sendRequest(operationId, { token });
      else if (scopes.length > 0 && !scopes.includes(scope))
        await http.sendRequest(operationId, { token, expectedStatus: 403 });
    }
    await http.sendRequest("revokeToken", { parameters: { token_id } });
    for (const { operationId, security } of http.operations) {
      await http.sendRequest(operationId, { token, expectedStatus: security.length > 0 ? 401 : 200 });
    }
  }
});

test("tokens, tickets and membership changes are as documented", async (context) => {
  await http.sendRequest("listTokens");
  const ticket = await http.sendRequest<api.Ticket>("createTicket", {
    body: { path: "/v1/snapshot", ttl_seconds: 60 },
  });
  assert.equal((await fetch(gatewayUrl + ticket.path)).status, 200);
  await http.sendRequest("createTicket", { body: { agent_id: "a17", commands: ["hold"] } });
  await http.sendRequest("createToken", {
    body: { application: "wallboard", scopes: ["events"], redact: ["numbers"], expires_at: "2999-01-01T00:00:00Z" },
  });

  const absentNode = createServer((socket) => socket.destroy());
  context.after(() => absentNode.close());
  const url = await listenOnFreePort(absentNode);
  const parameters = { node_id: "gateway-9" };
  await http.sendRequest("putNode", { parameters, body: { roles: ["gateway"], url, peer_address: new URL(url).host } });
  const { nodes } = await http.sendRequest<api.ClusterStatus>("getCluster");
  assert.ok(nodes.some((node) => node.id === "gateway-9"));
  await http.sendRequest("removeNode", { parameters });
  await http.sendRequest("drainNode", { parameters: { node_id: "switch-1" } });
  await http.sendRequest("undrainNode", { parameters: { node_id: "switch-1" } });
  await http.sendRequest("assignSites", { body: { sites: [{ name: "east 1", nodes: ["switch-1"] }] } });
  await http.sendRequest("drainSite", { parameters: { site: "east 1" } });
  const { sites } = await http.sendRequest<api.ClusterStatus>("getCluster");
  assert.deepEqual(
    sites?.map((site) => [site.name, site.status]),
    [["east 1", "drained"]],
  );
  await http.sendRequest("undrainSite", { parameters: { site: "east 1" } });
});

test("a call with no majority is offline, as documented", async () => {
  const { call_id } = await createManualCall();
  await Promise.all([cluster.killNode("switch-2"), cluster.killNode("switch-3")]);
  await waitUntil("every shard is offline", async () => {
    const status = await http.sendRequest<api.ClusterStatus>("getCluster");
    return status.offline_shard_count === status.shard_count;
  });

  for (const url of [gatewayUrl, cluster.getNode("switch-1").url]) {
    const node = new CheckedHttp(openApi, url, cluster.token);
    assert.equal((await node.sendRequest<api.Call>("getCall", { parameters: { call_id } })).status, "offline");
    const input = { parameters: { call_id }, body: { request_id: "end", type: "hangup" }, expectedStatus: 503 };
    assert.equal((await node.sendRequest<api.Problem>("sendCommand", input)).code, "call_offline");
  }
});

test("a gateway that stops closes its streams as documented", async () => {
  const socket = await channels.openWebSocket("streamEvents");
  const source = await channels.openEventSource("streamSubscription", { parameters: { name: "second" } });
  (socket.connection as WebSocket).send("{}");
  await socket.waitForMessage({ type: "error", code: "invalid_request" });

  await cluster.killNode(gatewayUrl, "SIGTERM");

  await socket.waitForMessage({ type: "closing" });
  await source.waitForMessage({ type: "closing" });
});

test("the traffic of the tests above is valid, and covers every operation and message", () => {
  assert.deepEqual(channels.validateRecordings(), []);
  assert.deepEqual(
    [...http.succeededOperationIds].sort(),
    http.operations.map(({ operationId }) => operationId).sort(),
  );
});
