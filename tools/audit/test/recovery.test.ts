import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Snapshot } from "../src/client/model.js";
import { Application, assertProblem } from "./support/application.js";
import { Cluster } from "./support/cluster.js";
import { eraseDisks, recoverNodes, waitUntilReplicated } from "./support/recovery.js";

const cluster = new Cluster();
const api = new Application(cluster);
before(() => cluster.start("--shards=6"));
after(() => cluster.remove());

test("recovered shards continue the calls that the seed has, and end the others once with data_loss", async () => {
  const intact = await api.createCall();
  const dial = { type: "dial", to: "2041", request_id: "dial" };
  const outcome = await api.runCommand(intact.call_id, dial);
  const outdated = await api.createAnsweredCall();
  await api.waitForJournal(outdated.call_id, "leg.answered");
  await waitUntilReplicated(cluster, ["switch-1", "switch-2", "switch-3"]);
  await cluster.killNode(cluster.getNode("switch-3"));
  await api.waitForResultEvent(await api.runCommand(outdated.call_id, dial));
  const missing = await api.createCall();
  await api.waitForResultEvent(missing);
  const [host, guest] = [await api.createCall(), await api.createCall()];
  const conference = await api.runCommand(host.call_id, { type: "conference", other_call_id: guest.call_id });
  await api.waitForResultEvent(await api.runCommand(conference.conference_id, dial));

  await eraseDisks(cluster, ["switch-1", "switch-2"]);
  const lossTimeMs = Date.now();
  await recoverNodes(cluster, ["switch-1", "switch-2", "switch-3"], async () => {
    assert.equal((await api.readCall(intact.call_id)).status, "offline");
  });

  assert.deepEqual(await api.runCommand(intact.call_id, dial), outcome);
  assert.equal((await api.runCommand(intact.call_id, { type: "start_recording" })).sequence, outcome.sequence + 1);
  for (const [call, expectedTypes] of [
    [outdated, ["call.created", "leg.answered", "leg.created", "leg.hangup", "leg.hangup", "call.ended"]],
    [missing, ["call.created", "leg.hangup", "call.ended"]],
  ] as const) {
    const journal = await api.waitForJournal(call.call_id, "call.ended");
    assert.deepEqual(
      journal.map((event) => event.type),
      expectedTypes,
    );
    assert.equal(journal.at(-1)!.data.reason, "data_loss");
    const bill = journal.at(-2)!.data;
    const lastLiveEvent = journal.findLast((event) => event.data.reason !== "data_loss")!;
    assert.equal(bill.estimated, true);
    assert.ok(
      lastLiveEvent.time <= String(bill.ended_at) && Date.parse(String(bill.ended_at)) <= lossTimeMs,
      JSON.stringify(bill),
    );
  }
  await api.waitForJournal(conference.call_id, "call.ended");
  assertProblem(await api.sendCommand(conference.conference_id, dial), 410, "request_expired", "expired");
  const snapshot = await api.requireSuccess<Snapshot>("GET", "/v1/snapshot");
  assert.deepEqual(
    snapshot.calls.map((call) => call.call_id),
    [intact.call_id],
  );
});

test("a subscription continues from its cursor through a recovery of the feed", async (context) => {
  const { call_id } = await api.createCall();
  const path = "/v1/subscriptions/billing";
  await api.requireSuccess("PUT", path, { filter: { call_ids: [call_id] }, start: "earliest" });
  const [first] = await api.waitForJournal(call_id, 1);

  await eraseDisks(cluster, ["gateway-2", "gateway-3"]);
  await api.runCommand(call_id, { type: "start_recording" });
  await recoverNodes(cluster, ["gateway-2", "gateway-3"], async () => {
    assert.equal((await api.openStream("sse", "/v1/events")).ready.type, "closing");
  });

  const last = await api.waitForResultEvent(await api.runCommand(call_id, { type: "stop_recording" }));
  assert.ok(last.offset > first!.offset + 1e6);
  const stream = await api.useNode("gateway-2").openStream("websocket", `${path}/events`);
  context.after(() => stream.close());
  assert.deepEqual(
    (await stream.readThrough(last.offset)).map((event) => event.sequence),
    [1, 2, 3],
  );
});
