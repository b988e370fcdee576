import assert from "node:assert/strict";
import { once } from "node:events";
import { after, test } from "node:test";
import { startCluster, waitUntil } from "@callswitch/testing";
import { WebSocket } from "ws";
import { CallswitchClient, type NewToken, type Problem, TicketCommandClient } from "../src/index.js";

const cluster = await startCluster({ switchCount: 3, gatewayCount: 1 });
const urls = cluster.gatewayUrls;
const server = new CallswitchClient({ urls, token: cluster.token });
after(() => server.close().then(() => cluster.stop()));

const FORBIDDEN = { code: "forbidden" };

function createPage(agentId: string, commands: string[]): TicketCommandClient {
  return new TicketCommandClient({
    urls,
    getTicket: async () => (await server.createCommandTicket(agentId, commands)).ticket,
  });
}

/** Creates a call whose one leg is answered. */
async function createCall(agent_id?: string, request_id?: string) {
  const { call_id, leg_id } = await server.createCall({
    type: "incoming",
    trunk: "manual",
    to: "800",
    agent_id,
    request_id,
  });
  await server.sendCommand(call_id, { type: "answer", leg_id });
  return { call_id, leg_id };
}

async function sendRequest(method: string, path: string, ticket: string, body?: object): Promise<number> {
  const response = await fetch(`${urls[0]}${path}?ticket=${ticket}`, { method, body: JSON.stringify(body) });
  await response.body?.cancel();
  return response.status;
}

test("a ticket sends only its commands, and only to its agent's calls", async () => {
  const page = createPage("Åda, 1", ["hold", "hangup"]);
  const own = await createCall("Åda, 1");

  for (const other of [await createCall("Åda"), await createCall()]) {
    await assert.rejects(page.sendCommand(other.call_id, { type: "hangup" }), { ...FORBIDDEN, message: /no leg of/ });
    assert.equal((await server.getCall(other.call_id)).sequence, 2);
  }
  await assert.rejects(page.sendCommand(own.call_id, { type: "mute", leg_id: own.leg_id }), {
    ...FORBIDDEN,
    message: /and not mute/,
  });
  assert.equal((await page.sendCommand(own.call_id, { type: "hold", leg_id: own.leg_id })).sequence, 3);
});

test("an agent who has left a call gets the outcomes of its retries, and can send nothing new", async () => {
  const customer = await createCall();
  await server.sendCommand(customer.call_id, { type: "dial", to: "2040", trunk: "manual", keep_alone: true });
  const { leg_id } = await server.sendCommand(customer.call_id, {
    type: "dial",
    to: "2041",
    trunk: "manual",
    agent_id: "a2",
  });
  const leave = { type: "hangup", leg_id, request_id: "leave" } as const;
  const result = await createPage("a2", ["hangup"]).sendCommand(customer.call_id, leave);

  const laterPage = createPage("a2", ["hangup"]);
  assert.deepEqual(await laterPage.sendCommand(customer.call_id, leave), result);
  await assert.rejects(laterPage.sendCommand(customer.call_id, { type: "hangup" }), FORBIDDEN);
  await assert.rejects(createPage("a3", ["hangup"]).sendCommand(customer.call_id, leave), FORBIDDEN);
  // The server's request ids are its own.
  await server.sendCommand(customer.call_id, { type: "hangup", request_id: "leave" });
});

test("a command by leg id is checked against the leg's present call", async () => {
  const [customer, agent] = [await createCall(), await createCall("a12")];
  const page = createPage("a12", ["mute", "unmute"]);
  await assert.rejects(page.sendLegCommand(customer.leg_id, { type: "mute" }), FORBIDDEN);

  await server.sendCommand(customer.call_id, { type: "bridge", other_call_id: agent.call_id });
  await page.sendLegCommand(customer.leg_id, { type: "mute" });
  await assert.rejects(page.sendLegCommand(customer.leg_id, { type: "hangup" }), FORBIDDEN);

  await server.sendLegCommand(customer.leg_id, { type: "blind_transfer", agent_id: "a13", trunk: "manual" });
  await assert.rejects(page.sendLegCommand(customer.leg_id, { type: "unmute" }), FORBIDDEN);
  await createPage("a13", ["unmute"]).sendLegCommand(customer.leg_id, { type: "unmute" });
});

test("a join needs the agent in both calls, in one shard or in two", async () => {
  const page = createPage("a4", ["conference"]);
  const own = await createCall("a4");
  const getShard = (call: { call_id: string }) => call.call_id.split("-")[0];
  for (const inOneShard of [true, false]) {
    const other = await waitUntil("a call is in the expected shard", async () => {
      const call = await createCall("a5", inOneShard ? server.generateCreationId(own.call_id) : undefined);
      return (getShard(call) === getShard(own)) === inOneShard ? call : undefined;
    });
    await assert.rejects(
      page.sendCommand(own.call_id, { type: "conference", other_call_id: other.call_id }),
      FORBIDDEN,
    );
    await assert.rejects(
      page.sendCommand(other.call_id, { type: "conference", other_call_id: own.call_id }),
      FORBIDDEN,
    );
    await server.sendCommand(other.call_id, { type: "hangup" });
  }
  await page.sendCommand(own.call_id, { type: "conference", other_call_id: (await createCall("a4")).call_id });
});

test("a ticket's WebSocket takes its commands but no creation or signal, and ends with its token", async (context) => {
  const { token, token_id } = await server.sendRequest<NewToken>("POST", "/v1/tokens", {
    application: "desktop",
    scopes: ["commands", "trunk"],
  });
  const issuer = new CallswitchClient({ urls, token });
  context.after(() => issuer.close());
  const { path, ticket } = await issuer.createCommandTicket("a6", ["hold"]);
  const { call_id, leg_id } = await createCall("a6");
  const socket = new WebSocket(urls[0]!.replace("http", "ws") + path);
  await once(socket, "open");

  const statuses = [];
  for (const message of [
    { command: { type: "originate", to: "1", agent_id: "a6", request_id: "a" } },
    { command: { type: "incoming", to: "1", request_id: "b" } },
    { call_id, signal: { type: "hangup", leg_id, signal_sequence: 1 } },
    { call_id, command: { type: "hangup", request_id: "c" } },
    { call_id, command: { type: "hold", leg_id, request_id: "d" } },
  ]) {
    socket.send(JSON.stringify({ id: 1, ...message }));
    statuses.push((JSON.parse(String((await once(socket, "message"))[0])) as Problem).status);
  }
  assert.deepEqual(statuses, [403, 403, 403, 403, 200]);
  const held = await waitUntil("the feed has the hold", async () => (await server.getJournal(call_id))[2]);
  assert.equal(held.application, "desktop");

  const closed = once(socket, "close");
  await server.sendRequest("DELETE", `/v1/tokens/${token_id}`);
  assert.equal((await closed)[0], 1008);
  assert.equal(await sendRequest("POST", `/v1/calls/${call_id}/commands`, ticket, {}), 401);
});

test("a ticket reaches no agent of another tenant", async () => {
  await server.sendRequest("PUT", "/v1/tenants/acme", {});
  async function createIssuer(tenant: string) {
    const body = { application: "desktop", scopes: ["commands"], tenant };
    return new CallswitchClient({
      urls,
      token: (await server.sendRequest<NewToken>("POST", "/v1/tokens", body)).token,
    });
  }
  const { call_id } = await createCall("a11");
  const { ticket } = await (await createIssuer("acme")).createCommandTicket("a11", ["hangup"]);

  const hangup = { type: "hangup", request_id: "r" };
  assert.equal(await sendRequest("POST", `/v1/calls/${call_id}/commands`, ticket, hangup), 404);
  await assert.rejects((await createIssuer("*")).createCommandTicket("a11", ["hangup"]), FORBIDDEN);
});

test("a page replaces an expired ticket, and recovers from a failure to get one", async () => {
  const { call_id } = await createCall("a7");
  const { ticket: expired } = await server.createCommandTicket("a7", ["hangup"], { ttlSeconds: 1 });
  await waitUntil(
    "the ticket expires",
    async () => (await sendRequest("POST", `/v1/calls/${call_id}/commands`, expired, {})) === 401,
  );
  const tickets = [undefined, expired, (await server.createCommandTicket("a7", ["hangup"])).ticket];
  const page = new TicketCommandClient({
    urls,
    getTicket: async () => tickets.shift() ?? Promise.reject(new Error("offline")),
  });

  await assert.rejects(page.sendCommand(call_id, { type: "hangup" }), /offline/);
  await page.sendCommand(call_id, { type: "hangup" });
  assert.deepEqual(tickets, []);
});

test("a ticket with an altered claim is refused", async () => {
  const { call_id } = await createCall("a8");
  const [granted, other] = await Promise.all([
    server.createCommandTicket("a8", ["hangup"], { ttlSeconds: 600 }),
    server.createCommandTicket("a9", ["hold"]),
  ]);
  // The expiry, the types and the agent.
  for (const index of [1, 3, 4]) {
    const parts = other.ticket.split(".");
    parts[index] = granted.ticket.split(".")[index]!;
    assert.equal(await sendRequest("POST", `/v1/calls/${call_id}/commands`, parts.join("."), {}), 401);
  }
});

test("each operation accepts exactly the tickets that the API description lists", async () => {
  type Operation = { security?: Record<string, unknown>[] };
  const { paths } = await server.sendRequest<{ paths: Record<string, Record<string, Operation>> }>(
    "GET",
    "/openapi.json",
  );
  const { ticket } = await server.createCommandTicket("a10", ["hold"]);
  for (const [template, operations] of Object.entries(paths)) {
    const path = template.replaceAll(/{\w+}/g, "c0-0");
    const listsScheme = (operation: Operation | undefined, scheme: string) =>
      operation?.security?.some((requirement) => scheme in requirement) ?? false;
    const issue = server.sendRequest("POST", "/v1/tickets", { path });
    await (listsScheme(operations.get, "ticket")
      ? issue
      : assert.rejects(issue, { code: "invalid_request" }, template));
    for (const [method, operation] of Object.entries(operations)) {
      if (!path.startsWith("/v1/") || !listsScheme(operation, "token")) continue;
      const status = await sendRequest(method.toUpperCase(), path, ticket);
      assert.equal(status, listsScheme(operation, "commandTicket") ? 400 : 403, `${method} ${template}`);
    }
  }
});

test("an invalid request for a command ticket is refused with the field's name", async () => {
  const cases: [object, RegExp][] = [
    [{ agent_id: "a" }, /commands must be/],
    [{ agent_id: "a", commands: [] }, /commands must be/],
    [{ agent_id: "a", commands: ["originate"] }, /commands must be/],
    [{ agent_id: "a", commands: ["set_fallback"] }, /commands must be/],
    [{ commands: ["hold"] }, /agent_id must be/],
    [{ agent_id: "", commands: ["hold"] }, /agent_id must be/],
    [{ agent_id: "a", commands: ["hold"], path: "/v1/events" }, /path excludes/],
  ];
  for (const [body, message] of cases) {
    await assert.rejects(server.sendRequest("POST", "/v1/tickets", body), { code: "invalid_request", message });
  }
  const { token } = await server.sendRequest<NewToken>("POST", "/v1/tokens", {
    application: "reader",
    scopes: ["events"],
  });
  await assert.rejects(new CallswitchClient({ urls, token }).createCommandTicket("a", ["hold"]), FORBIDDEN);
});

test("a read ticket filters by a value with a comma, and its filter cannot be widened", async () => {
  const [{ call_id }] = await Promise.all([createCall("b1,b2"), createCall("b1")]);
  const { path } = await server.createTicket({ agent_ids: ["b1,b2"] }, { resource: "snapshot" });
  const readCallIds = async () =>
    ((await (await fetch(urls[0] + path)).json()) as { calls: { call_id: string }[] }).calls.map(
      (call) => call.call_id,
    );

  await waitUntil(
    "the feed has both calls",
    async () => (await server.getSnapshot({ agent_ids: ["b1,b2", "b1"] })).call_count === 2,
  );
  assert.deepEqual(await readCallIds(), [call_id]);
  assert.equal((await fetch(`${urls[0]}${path}&filter=%7B%7D`)).status, 401);
  for (const query of ["filter=%7B%7D&queues=a", "filter=a", "filter=", "filter=%7B%22queue%22:%5B%5D%7D"]) {
    await assert.rejects(server.sendRequest("GET", `/v1/snapshot?${query}`), {
      code: "invalid_request",
      message: /filter/,
    });
  }
});
