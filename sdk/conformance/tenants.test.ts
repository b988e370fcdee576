import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, test } from "node:test";
import type * as api from "@callswitch/sdk";
import { startCluster } from "@callswitch/testing";
import { type AsyncApiDocument, CheckedChannels } from "./support/checked-channels.js";
import { CheckedHttp, type OpenApiDocument, type RequestInput } from "./support/checked-http.js";
import { createTenantData, type TenantData, type TenantIds } from "./support/tenant-data.js";

const cluster = await startCluster({ gatewayCount: 1 });
const url = cluster.gatewayUrls[0]!;
const readDocument = async <T>(name: string) => (await (await fetch(`${url}/${name}.json`)).json()) as T;
const http = new CheckedHttp(await readDocument<OpenApiDocument>("openapi"), url, cluster.token);
const channels = new CheckedChannels(await readDocument<AsyncApiDocument>("asyncapi"), http);
after(async () => {
  channels.closeConnections();
  await cluster.stop();
});

// All three use the same application, subscription, agent, queue, interaction and request ids.
const bank = await createTenantData(http, "bank");
const shop = await createTenantData(http, "shop");
const original = await createTenantData(http, "default");

const UNKNOWN_IDS: TenantIds = {
  tenant: "nobody",
  trunk: "no-trunk",
  subscription: "no-subscription",
  number: "15550000",
  callIds: ["c0-zzzzzzzzz1", "c0-zzzzzzzzz2", "c0-zzzzzzzzz3", "f0-zzzzzzzzz4"],
  legIds: ["c0-zzzzzzzzz1-1", "c0-zzzzzzzzz2-1"],
};

type Probe = (ids: TenantIds, own: TenantData) => RequestInput[];

const createCommand = (fields: object) => ({ request_id: randomUUID(), ...fields });
const probeCalls = (ids: TenantIds) => ids.callIds.map((call_id) => ({ parameters: { call_id } }));
const probeSubscription = (body?: object): Probe => {
  return (ids) => [{ parameters: { name: ids.subscription }, body }];
};
const probeOnce: Probe = () => [{}];

/**
 * The requests with which a tenant tries each operation that its token may use. Each runs with another tenant's ids and with ids
 * that do not exist, and both responses must be equal. A new operation fails the first test until it has an entry.
 */
const PROBES: Record<string, Probe> = {
  findCalls: (ids): RequestInput[] => [{}, { parameters: { number: ids.number } }, { parameters: { agent_id: "a1" } }],
  createCall: ({ trunk }) => [
    { body: createCommand({ type: "originate", to: "100", trunk }) },
    { body: createCommand({ type: "incoming", to: "100", trunk }) },
    {
      body: createCommand({
        type: "originate",
        to: "100",
        fallback: { after_ms: 1, commands: [{ type: "dial", to: "200", trunk }] },
      }),
    },
  ],
  getCall: probeCalls,
  getJournal: (ids) => [...probeCalls(ids), { parameters: { call_id: ids.callIds[0]!, after_sequence: 1000 } }],
  sendLegCommand: (ids) =>
    ids.callIds.map((callId) => ({ parameters: { leg_id: `${callId}-1` }, body: createCommand({ type: "hangup" }) })),
  sendCommand: (ids, own) => [
    ...ids.callIds.flatMap((call_id) => [
      { parameters: { call_id }, body: createCommand({ type: "hangup" }) },
      { parameters: { call_id }, body: createCommand({ type: "hangup", follow_successors: true }) },
      { parameters: { call_id }, body: { request_id: "shared-id", type: "start_recording" } },
      { parameters: { call_id }, body: createCommand({ type: "bridge", other_call_id: own.callIds[0] }) },
      // The tenant's calls are in every shard, so both kinds of join are tried.
      ...own.spareCallIds.map((ownId) => ({
        parameters: { call_id: ownId },
        body: createCommand({ type: "conference", other_call_id: call_id, role: "monitor" }),
      })),
    ]),
    { parameters: { call_id: own.callIds[0]! }, body: createCommand({ type: "dial", to: "1", trunk: ids.trunk }) },
    { parameters: { call_id: own.callIds[0]! }, body: createCommand({ type: "hangup", leg_id: ids.legIds[0] }) },
  ],
  sendSignal: (ids, own) =>
    [...ids.callIds, own.callIds[0]!, own.callIds[3]!].flatMap((call_id) =>
      ids.legIds.map((leg_id) => ({ parameters: { call_id }, body: { type: "hangup", leg_id, signal_sequence: 1 } })),
    ),
  listOwnedShards: probeOnce,
  getSnapshot: (ids): RequestInput[] => [
    {},
    { parameters: { call_ids: ids.callIds } },
    { parameters: { search: ids.number } },
    { parameters: { agent_ids: ["a1"] } },
    { parameters: { interaction_ids: ["shared"] } },
  ],
  listSubscriptions: (ids) => [{}, { parameters: { application: `${ids.tenant}/crm` } }],
  getSubscription: probeSubscription(),
  updateSubscription: probeSubscription({ filter: {} }),
  deleteSubscription: probeSubscription(),
  seekSubscription: probeSubscription({ start: "latest" }),
  streamSubscription: probeSubscription(),
  acknowledgeEvents: (ids) => [
    { parameters: { name: ids.subscription }, body: { consumer_epoch: 1, offset: 1 } },
    { parameters: { name: "main" }, body: { consumer_epoch: 0, calls: { [ids.callIds[0]!]: 1000 } } },
  ],
  getCluster: probeOnce,
  listTenants: probeOnce,
  getTenant: (ids) => [{ parameters: { tenant_id: ids.tenant } }],
  getMetrics: probeOnce,
};

/** The operations whose response is a stream or a credential, which have tests of their own below. */
const SEPARATELY_TESTED = ["streamEvents", "openCommandSocket", "createTicket", "createSubscription"];

/** The responses that change between two requests. */
const VARYING = ["getMetrics", "getCluster"];

const needsOperator = (security: Record<string, string[]>[]) =>
  security.length > 0 && security.every(({ token }) => token?.some((scope) => ["admin", "metrics"].includes(scope)));

async function readResponse(operationId: string, input: RequestInput, ids: TenantIds): Promise<string> {
  const response = await fetch(http.buildRequest(operationId, input));
  const replacements = [...ids.legIds, ...ids.callIds, ids.subscription, ids.trunk, `tenant ${ids.tenant}`];
  return replacements.reduce(
    (text, id, index) => text.replaceAll(id, `<${index}>`),
    `${response.status} ${await response.text()}`.replace(/"(request_id|lag_seconds)":[^,}]+/g, ""),
  );
}

function readState({ token, callIds, subscription }: TenantData): Promise<unknown[]> {
  return Promise.all([
    ...callIds.map((call_id) => http.sendRequest("getCall", { token, parameters: { call_id } })),
    ...callIds.map((call_id) => http.sendRequest("getJournal", { token, parameters: { call_id } })),
    http
      .sendRequest<api.Subscription>("getSubscription", { token, parameters: { name: subscription } })
      .then(({ filter, acked_offset, consumer_epoch }) => [filter, acked_offset, consumer_epoch]),
  ]);
}

test("every operation that a tenant may use has a probe", () => {
  const operationIds = http.operations
    .filter(({ security }) => security.length > 0 && !needsOperator(security))
    .map(({ operationId }) => operationId);
  assert.deepEqual([...Object.keys(PROBES), ...SEPARATELY_TESTED].sort(), operationIds.sort());
});

for (const [sender, owner] of [
  [shop, bank],
  [original, bank],
  [shop, original],
] as const) {
  test(`no operation lets ${sender.tenant} read, change or detect what ${owner.tenant} has`, async () => {
    const expectedState = await readState(owner);
    const { token } = sender;
    for (const [operationId, probe] of Object.entries(PROBES)) {
      const controls = probe(UNKNOWN_IDS, sender);
      for (const [index, input] of probe(owner, sender).entries()) {
        const response = await readResponse(operationId, { ...input, token }, owner);
        const description = `${operationId} ${JSON.stringify(input)} returned ${response.slice(0, 500)}`;
        assert.doesNotMatch(response, new RegExp(`${owner.number}|secret-${owner.tenant}|bank`), description);
        if (response.startsWith("200")) assert.doesNotMatch(response, /<\d+>/, description);
        if (!VARYING.includes(operationId))
          assert.equal(response, await readResponse(operationId, { ...controls[index], token }, UNKNOWN_IDS));
      }
    }
    assert.deepEqual(await readState(owner), expectedState);
  });
}

test("a tenant can neither use an operator's operation nor name another tenant", async () => {
  for (const { operationId, security } of http.operations.filter((operation) => operation.security.length > 0)) {
    if (needsOperator(security)) await http.sendRequest(operationId, { token: shop.token, expectedStatus: 403 });
    for (const tenant of operationId === "getMetrics" ? [] : ["bank", "default", "nobody", "*"]) {
      const request = http.buildRequest(operationId, { token: shop.token });
      const { status } = await fetch(`${request.url}tenant=${tenant}`, request);
      assert.equal(status, 403, `${operationId} as ${tenant}`);
    }
  }
  for (const scope of ["admin", "metrics"]) {
    const body = { application: "crm", scopes: [scope], tenant: "shop" };
    await http.sendRequest("createToken", { body, expectedStatus: 400 });
  }
});

test("streams, searches, tickets and subscriptions have exactly their tenant's events", async () => {
  const all = await channels.openWebSocket("streamEvents", {
    token: await createToken("*"),
    parameters: { start: "earliest" },
  });
  const readOffsets = async ({ token }: TenantData, operationId: string, parameters: RequestInput["parameters"]) => {
    const stream = await channels.openWebSocket(operationId, {
      token,
      parameters: { ...parameters, heartbeat_ms: 100 },
    });
    await stream.waitForMessage({ type: "heartbeat" });
    return stream.serverMessages.filter((message) => "data" in message).map(({ offset }) => offset);
  };
  await all.waitForMessage({ type: "heartbeat" });
  const events = all.serverMessages.filter((message) => "data" in message) as unknown as api.CallEvent[];

  for (const sender of [bank, shop, original]) {
    const own = events.filter((event) => (event.tenant ?? "default") === sender.tenant);
    const expected = own.map(({ offset }) => offset);
    const start = "earliest";
    assert.ok(own.length > 10);
    assert.deepEqual(await readOffsets(sender, "streamEvents", { start }), expected);
    assert.deepEqual(await readOffsets(sender, "streamEvents", { start, compression: "zstd" }), expected);
    assert.deepEqual(await readOffsets(sender, "streamEvents", { start, interaction_ids: ["shared"] }), expected);
    assert.deepEqual(await readOffsets(sender, "streamEvents", { start, queues: ["sales"] }), expected);
    const foreignIds = [bank, shop, original].filter((other) => other !== sender).flatMap(({ callIds }) => callIds);
    assert.deepEqual(await readOffsets(sender, "streamEvents", { start, call_ids: foreignIds }), []);

    const { token } = sender;
    await http.sendRequest("createSubscription", { token, parameters: { name: "later" }, body: { start } });
    assert.deepEqual(await readOffsets(sender, "streamSubscription", { name: "later" }), expected);

    const history = await http.sendRequest<api.CallPage>("findCalls", { token, parameters: { limit: 1000 } });
    assert.deepEqual(new Set(history.calls.map(({ call_id }) => call_id)), new Set(own.map(({ call_id }) => call_id)));

    const { path } = await http.sendRequest<api.Ticket>("createTicket", { token, body: { path: "/v1/snapshot" } });
    const { calls } = (await (await fetch(url + path)).json()) as api.Snapshot;
    assert.deepEqual(new Set(calls.map((call) => call.tenant ?? "default")), new Set([sender.tenant]));
  }
});

test("a command socket and a ticket reach no other tenant", async () => {
  const { token } = shop;
  const socket = await channels.openWebSocket("openCommandSocket", { token });
  for (const [id, call_id] of bank.callIds.entries()) {
    socket.sendMessage({ id, call_id, command: createCommand({ type: "hangup" }) });
    assert.match(JSON.stringify(await socket.waitForMessage({ id })), /call_not_found/);
  }
  const readByTicket = async (path: string) =>
    (await fetch(url + (await http.sendRequest<api.Ticket>("createTicket", { token, body: { path } })).path)).status;
  assert.equal(await readByTicket(`/v1/calls/${bank.callIds[0]}/events`), 404);
  assert.equal(await readByTicket("/v1/snapshot?tenant=bank"), 403);
});

test("an operator reaches every tenant, and joins no two", async () => {
  const token = await createToken("*");
  const [call_id, other_call_id] = [bank.callIds[0]!, shop.callIds[0]!];
  assert.equal((await http.sendRequest<api.Call>("getCall", { token, parameters: { call_id } })).tenant, "bank");
  const body = createCommand({ type: "bridge", other_call_id });
  await http.sendRequest("sendCommand", { token, parameters: { call_id }, body, expectedStatus: 404 });

  await http.sendRequest("getCall", { parameters: { call_id }, expectedStatus: 404 });
  const readAsAdmin = (path: string) => fetch(url + path, { headers: { authorization: `Bearer ${cluster.token}` } });
  assert.equal((await readAsAdmin(`/v1/calls/${call_id}?tenant=bank`)).status, 200);
  assert.equal((await readAsAdmin(`/v1/calls/${call_id}?tenant=nobody`)).status, 404);
  const { calls } = (await (await readAsAdmin(`/v1/calls?tenant=*&number=${bank.number}`)).json()) as api.CallPage;
  assert.deepEqual(new Set(calls.map(({ tenant }) => tenant)), new Set(["bank"]));
  const subscription = (await (
    await readAsAdmin("/v1/subscriptions/main?application=crm&tenant=bank")
  ).json()) as api.Subscription;
  assert.deepEqual([subscription.tenant, subscription.application], ["bank", "crm"]);
});

test("only an operator sees the load, the trunks and the applications", async () => {
  const countCalls = async (token: string) =>
    (await http.sendRequest<api.ClusterStatus>("getCluster", { token })).nodes.reduce(
      (sum, node) => sum + node.call_count,
      0,
    );
  assert.equal(await countCalls(shop.token), 0);
  assert.ok((await countCalls(cluster.token)) > 0);

  const readMetrics = async (headers: Record<string, string>) =>
    (
      await Promise.all(
        [url, cluster.getNode("switch-1").url].map(async (nodeUrl) =>
          (await fetch(`${nodeUrl}/metrics`, { headers })).text(),
        ),
      )
    ).join("");
  assert.doesNotMatch(await readMetrics({}), /bank|shop|\b(trunk|application|tenant)="/);
  const full = await readMetrics({ authorization: `Bearer ${cluster.token}` });
  assert.match(full, /trunk="trunk-of-bank"/);
  assert.match(full, /application="bank\/crm"/);
});

test("a tenant is deleted only after its tokens and trunks", async () => {
  const parameters = { tenant_id: "shop" };
  await http.sendRequest("deleteTenant", { parameters, expectedStatus: 409 });
  await http.sendRequest("revokeToken", { parameters: { token_id: shop.tokenId } });
  await http.sendRequest("deleteTenant", { parameters, expectedStatus: 409 });
  await http.sendRequest("removeTrunk", { parameters: { trunk: shop.trunk } });
  await http.sendRequest("deleteTenant", { parameters });

  const body = { application: "crm", scopes: ["events"], tenant: "shop" };
  await http.sendRequest("createToken", { body, expectedStatus: 404 });
  await http.sendRequest("addTrunk", { parameters: { trunk: shop.trunk }, expectedStatus: 404 });
  await http.sendRequest("deleteSubscription", { parameters: { name: "main", application: "shop/crm" } });
  await http.sendRequest("deleteTenant", { parameters: { tenant_id: "default" }, expectedStatus: 409 });
});

async function createToken(tenant: string): Promise<string> {
  const body = { application: "operations", scopes: ["events", "commands"], tenant };
  return (await http.sendRequest<api.NewToken>("createToken", { body })).token;
}
