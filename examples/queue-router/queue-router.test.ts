import assert from "node:assert/strict";
import { test } from "node:test";
import type { Call, CallEvent } from "@callswitch/sdk";
import { waitUntil } from "@callswitch/testing";
import { startFixture } from "../support/test-fixture.js";
import { simulateOfflineCalls, startProxy } from "../support/test-proxy.js";

const { cluster, client, startExample } = await startFixture();

async function enqueueCaller(queue: string, from: string): Promise<string> {
  const { call_id } = await client.createCall({ type: "incoming", from, to: "800" });
  await client.sendCommand(call_id, { type: "enqueue", queue });
  return call_id;
}

/** Waits until the calls that have left `queue` for an agent are exactly those of `callers`. */
function waitForServedCalls(queue: string, callers: string[]): Promise<Call[]> {
  return waitUntil(`agents serve exactly ${callers.join()}`, async () => {
    const { calls } = await client.getSnapshot({ queues: [queue] });
    const served = calls
      .filter((call) => !call.queue_stay)
      .sort((first, second) => first.from!.localeCompare(second.from!));
    return served.map((call) => call.from).join() === callers.join() ? served : undefined;
  });
}

test("serves callers in order, one for each agent, also after a restart", async () => {
  const callIds: string[] = [];
  for (const caller of ["1", "2", "3", "4", "5"]) callIds.push(await enqueueCaller("sales", caller));
  const commandArguments = ["sales", "a1=2041", "a2=2042"];
  const router = startExample("queue-router", commandArguments);
  const [, secondCall] = await waitForServedCalls("sales", ["1", "2"]);

  await router.kill();
  await startExample("queue-router", commandArguments).waitForOutput(/Routing/);
  await client.sendCommand(callIds[2]!, { type: "hangup" });
  await client.sendCommand(secondCall!.call_id, { type: "hangup" });

  const served = await waitForServedCalls("sales", ["1", "4"]);
  assert.deepEqual(
    served.map((call) => call.agent_ids),
    [["a1"], ["a2"]],
  );
});

test("offers the caller to the next agent when one is busy", async () => {
  const router = startExample("queue-router", ["support", "a3=busy", "a4=2044"]);
  await router.waitForOutput(/Routing/);
  await enqueueCaller("support", "6");

  await router.waitForOutput(/to a3\n.*to a4\n/s);
  const [call] = await waitForServedCalls("support", ["6"]);
  assert.deepEqual(call!.agent_ids, ["a4"]);
});

/** Returns the first event of the call to which the router has transferred `callId`. */
function waitForOffer(callId: string): Promise<CallEvent> {
  return waitUntil(`${callId} is offered`, async () => {
    const [successorId] = (await client.getCall(callId)).successors;
    return successorId ? (await client.getJournal(successorId))[0] : undefined;
  });
}

/** Gives `agent_id` a call that ends at once, and returns the time of its end. */
async function runShortCall(agent_id: string): Promise<number> {
  const { call_id } = await client.createCall({ type: "originate", to: "busy", agent_id });
  const { time } = await waitUntil(`${call_id} has ended`, async () =>
    (await client.getJournal(call_id)).find(({ type }) => type === "call.ended"),
  );
  return Date.parse(time);
}

test("offers a callback only after the customer has answered it", async () => {
  const { call_id, leg_id } = await client.createCall({ type: "originate", trunk: "manual", to: "+15550100" });
  await client.sendCommand(call_id, { type: "enqueue", queue: "callbacks" });
  const laterCallId = await enqueueCaller("callbacks", "7");
  startExample("queue-router", ["callbacks", "b1=2041", "b2=2042"]);

  await waitForOffer(laterCallId);
  assert.deepEqual(
    (await client.getCall(call_id)).legs.map(({ state }) => state),
    ["created"],
  );
  await client.sendSignal(call_id, { type: "answer", leg_id, signal_sequence: 1 });
  assert.deepEqual((await waitForOffer(call_id)).agent_ids, ["b2"]);
});

test("keeps a waiting call that has an answered agent in the queue", async () => {
  async function createAgentCall(agent_id: string) {
    const call = await client.createCall({ type: "originate", trunk: "manual", to: "2099", agent_id });
    await client.sendCommand(call.call_id, { type: "answer", leg_id: call.leg_id });
    return call;
  }
  const handover = await client.createCall({ type: "incoming", trunk: "manual", to: "800" });
  const frontDesk = await client.sendCommand(handover.call_id, { type: "dial", to: "2098", agent_id: "front-desk" });
  await client.sendCommand(handover.call_id, { type: "answer", leg_id: frontDesk.leg_id! });
  await client.sendCommand(handover.call_id, { type: "enqueue", queue: "waiting" });
  const monitored = await client.sendCommand(await enqueueCaller("waiting", "8"), {
    type: "conference",
    other_call_id: (await createAgentCall("supervisor")).call_id,
    role: "monitor",
  });
  const consultation = await createAgentCall("consultant");
  await client.sendCommand(consultation.call_id, { type: "enqueue", queue: "waiting" });
  startExample("queue-router", ["waiting", "c1=2041", "c2=2042", "c3=2043"]);

  assert.deepEqual((await waitForOffer(monitored.call_id)).agent_ids, ["c1"]);
  assert.ok((await waitForOffer(consultation.call_id)).agent_ids.includes("c2"));
  await client.sendCommand(handover.call_id, { type: "hangup", leg_id: frontDesk.leg_id });
  assert.deepEqual((await waitForOffer(handover.call_id)).agent_ids, ["c3"]);
});

test("offers calls while callers arrive faster than it can read calls", async (context) => {
  let hasArrivals = true;
  const { environment } = await startProxy(context, cluster.gatewayUrls[0]!, async ({ method, url }) => {
    if (!hasArrivals || method !== "GET" || !url!.startsWith("/v1/calls/")) return;
    for (const from of ["9", "10"]) await enqueueCaller("arrivals", from);
  });
  const router = startExample("queue-router", ["arrivals", "d1=2041"], environment);
  context.after(() => router.stop());
  await router.waitForOutput(/Routing/);

  const callIds = await Promise.all(Array.from({ length: 10 }, () => enqueueCaller("arrivals", "11")));
  await router.waitForOutput(new RegExp(`Offered (${callIds.join("|")}) `)).finally(() => (hasArrivals = false));
});

test("serves the other callers while one is offline, and that one afterwards", async (context) => {
  const offlineCallIds = new Set([await enqueueCaller("outage", "12")]);
  const [offlineCallId] = offlineCallIds;
  const onlineCallId = await enqueueCaller("outage", "13");
  const interceptor = simulateOfflineCalls((callId) => offlineCallIds.has(callId));
  const { environment } = await startProxy(context, cluster.gatewayUrls[0]!, interceptor);
  const router = startExample("queue-router", ["outage", "e1=2041"], environment);
  context.after(() => router.stop());

  const { call_id } = await waitForOffer(onlineCallId);
  offlineCallIds.clear();
  await client.sendCommand(call_id, { type: "hangup" });
  await waitForOffer(offlineCallId!);
});

test("frees the agent if a call goes offline after its read", async (context) => {
  const offlineCallId = await enqueueCaller("late-outage", "17");
  const onlineCallId = await enqueueCaller("late-outage", "18");
  let refusalCount = 0;
  const interceptor = simulateOfflineCalls((callId) => callId === offlineCallId && ++refusalCount > 0);
  const { environment } = await startProxy(context, cluster.gatewayUrls[0]!, (request, response) => {
    if (request.method === "POST" || refusalCount > 0) interceptor(request, response);
  });
  const router = startExample("queue-router", ["late-outage", "i1=2041"], environment);
  context.after(() => router.stop());

  await waitForOffer(onlineCallId);
  assert.ok(refusalCount < 60, `The agent was reserved for ${refusalCount} refused requests`);
});

test("offers a call before it has read the history of all 1,000 agents", async (context) => {
  const callId = await enqueueCaller("large", "19");
  const agentIds = new Set<string>();
  // Only the searches for the first 64 agents get a response.
  const { environment } = await startProxy(context, cluster.gatewayUrls[0]!, ({ url }, response) => {
    const agentId = /agent_id=(\w+)/.exec(url!)?.[1];
    if (agentId && agentIds.size < 64) agentIds.add(agentId);
    if (agentId && !agentIds.has(agentId)) response.writeHead(200);
  });
  const agents = Array.from({ length: 1000 }, (_, index) => `j${index}=2041`);
  const router = startExample("queue-router", ["large", ...agents], environment);
  context.after(() => router.stop());

  // A search that has timed out is logged.
  assert.doesNotMatch(await router.waitForOutput(new RegExp(`^.*Offered ${callId}`, "s")), /No response/);
});

test("offers nothing to an agent whose call is offline", async (context) => {
  const onlineCallIds = new Set<string>();
  const interceptor = simulateOfflineCalls((callId) => !onlineCallIds.has(callId));
  const { environment } = await startProxy(context, cluster.gatewayUrls[0]!, interceptor);
  const router = startExample("queue-router", ["busy", "f1=2041", "f2=2042"], environment);
  context.after(() => router.stop());
  await router.waitForOutput(/Routing/);

  await client.createCall({ type: "originate", to: "2041", agent_id: "f1" });
  const callId = await enqueueCaller("busy", "14");
  onlineCallIds.add(callId);

  assert.deepEqual((await waitForOffer(callId)).agent_ids, ["f2"]);
});

test("exits when its stream fails permanently", async (context) => {
  const { environment } = await startProxy(context, cluster.gatewayUrls[0]!, (request) => {
    request.url = request.url!.replace(/after_offset=\d+/, "after_offset=1");
  });

  const router = startExample("queue-router", ["expiry", "g1=2041"], environment);

  await assert.rejects(router.waitForOutput(/Offered/), /exited with status 1.*cursor_expired/s);
});

for (const restarts of [false, true]) {
  test(`a short call ${restarts ? "before its start" : "while it runs"} counts for the idle order and the rest period`, async () => {
    const [queue, first, second] = [`rest-${restarts}`, `h1-${restarts}`, `h2-${restarts}`];
    const startRouter = () => startExample("queue-router", [queue, `${first}=2041`, `${second}=2042`]);
    const router = restarts ? undefined : startRouter();
    await router?.waitForOutput(/Routing/);
    router?.sendSignal("SIGSTOP");
    const endMs = await runShortCall(first);
    const callIds = [await enqueueCaller(queue, "15"), await enqueueCaller(queue, "16")];
    if (router) router.sendSignal("SIGCONT");
    else startRouter();

    const offers = await Promise.all(callIds.map(waitForOffer));
    assert.deepEqual(
      offers.map(({ agent_ids }) => agent_ids),
      [[second], [first]],
    );
    assert.ok(Date.parse(offers[1]!.time) - endMs >= 2000);
  });
}
