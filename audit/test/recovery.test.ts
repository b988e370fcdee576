import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { after, before, test } from "node:test";
import { sendRequest } from "../src/client/http.js";
import type { Snapshot } from "../src/client/model.js";
import { waitUntil } from "../src/wait.js";
import { Application } from "./support/application.js";
import { Cluster, runCli } from "./support/cluster.js";

const cluster = new Cluster();
const api = new Application(cluster);
before(() => cluster.start("--shards=6"));
after(() => cluster.remove());

async function eraseDisks(nodeIds: string[]): Promise<void> {
  const nodes = nodeIds.map((nodeId) => cluster.getNode(nodeId));
  await Promise.all(nodes.map((node) => cluster.killNode(node)));
  for (const node of nodes) rmSync(node.data_dir, { recursive: true });
}

/** Starts the nodes, runs `checkOffline` once `recover` has a plan, and accepts that plan. */
async function recoverNodes(nodeIds: string[], checkOffline: () => Promise<void>): Promise<void> {
  const runRecover = (...options: string[]) => runCli("recover", "--cluster", cluster.directory, ...options);
  async function acceptPlan(): Promise<void> {
    for (const nodeId of nodeIds) {
      await waitUntil(`${nodeId} to listen`, () =>
        sendRequest("GET", `${cluster.getNode(nodeId).url}/healthz`, {}).catch(() => undefined),
      );
    }
    const planId = await waitUntil("a recovery plan", async () => {
      const output = await runRecover().catch((error: { stderr: string }) => error.stderr);
      return /--plan (\w+)/.exec(output)?.[1];
    });
    await checkOffline();
    await runRecover("--yes", "--plan", planId);
  }
  await Promise.all([acceptPlan(), ...nodeIds.map((nodeId) => cluster.restartNode(cluster.getNode(nodeId)))]);
}

test("recovered shards continue the calls that the seed has, and end the others once with data_loss", async () => {
  const intact = await api.createCall();
  const dial = { type: "dial", to: "2041", request_id: "dial" };
  const outcome = await api.runCommand(intact.call_id, dial);
  const outdated = await api.createAnsweredCall();
  await api.waitForJournal(outdated.call_id, "leg.answered");
  await cluster.killNode(cluster.getNode("switch-3"));
  await api.waitForResultEvent(await api.runCommand(outdated.call_id, dial));
  const missing = await api.createCall();
  await api.waitForResultEvent(missing);

  await eraseDisks(["switch-1", "switch-2"]);
  await recoverNodes(["switch-1", "switch-2", "switch-3"], async () => {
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
  }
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
  await api.waitForJournal(call_id, 1);

  await eraseDisks(["gateway-2", "gateway-3"]);
  await api.runCommand(call_id, { type: "start_recording" });
  await recoverNodes(["gateway-2", "gateway-3"], async () => {
    assert.equal((await api.openStream("sse", "/v1/events")).ready.type, "closing");
  });

  const last = await api.waitForResultEvent(await api.runCommand(call_id, { type: "stop_recording" }));
  assert.ok(last.offset > 1e13);
  const stream = await api.useNode("gateway-2").openStream("websocket", `${path}/events`);
  context.after(() => stream.close());
  assert.deepEqual(
    (await stream.readThrough(last.offset)).map((event) => event.sequence),
    [1, 2, 3],
  );
});
