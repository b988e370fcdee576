import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { parseOffset } from "../../src/client/event-stream.js";
import type { CallEvent, Snapshot } from "../../src/client/model.js";
import type { HistoryRecord } from "../../src/history.js";
import { CALL_FLOWS } from "../../src/recorder/call-flows.js";
import { recordHistory } from "../../src/recorder/recording.js";
import { waitUntil } from "../../src/wait.js";
import { Application } from "../support/application.js";
import { Cluster } from "../support/cluster.js";
import { checkRecords, Load, toEventRecords } from "../support/load.js";
import { RecoveryViolations, removeLostReplies } from "../support/permitted-loss.js";
import { eraseDisks, recoverNodes } from "../support/recovery.js";

const FLOW_COUNT = 16;
const GATEWAY_IDS = ["gateway-1", "gateway-2", "gateway-3"];

// With four switch nodes, some shards keep a majority, and the others have an old or a current seed.
const cluster = new Cluster({ switchCount: 4 });
const api = new Application(cluster);
before(() => cluster.start("--shards=8"));
after(() => cluster.remove());

test("a recovery of shards under load loses only what the manual states", async (context) => {
  const records: HistoryRecord[] = [];
  const controller = new AbortController();
  const recording = recordHistory({
    flows: CALL_FLOWS,
    cluster: cluster.file,
    seed: "1",
    concurrentFlowCount: 0,
    stopSignal: controller.signal,
    addRecord: (record) => records.push(record),
  });
  const load = new Load(cluster.file, FLOW_COUNT);
  context.after(() => controller.abort());
  context.after(() => load.stop());
  await load.waitForNewFlows(FLOW_COUNT);

  const earlierFlows = load.flows.filter((flow) => flow.isFinished);
  await cluster.killNode(cluster.getNode("switch-3"));
  await load.waitForNewFlows(FLOW_COUNT);
  // Actions that are confirmed from here on do not reach the feed.
  await Promise.all(GATEWAY_IDS.map((nodeId) => cluster.killNode(cluster.getNode(nodeId))));
  await load.waitForNewFlows(1);
  await eraseDisks(cluster, ["switch-1", "switch-2"]);
  const lossMs = Date.now();
  await recoverNodes(cluster, ["switch-1", "switch-2", "switch-3", ...GATEWAY_IDS]);
  const affectedFlows = load.flows.filter((flow) => !earlierFlows.includes(flow));

  const laterLoad = new Load(cluster.file, FLOW_COUNT);
  await laterLoad.waitForNewFlows(FLOW_COUNT).finally(() => laterLoad.stop());
  for (const flow of affectedFlows) flow.isCancelled = true;
  await load.stop();
  await Promise.all(affectedFlows.map((flow) => flow.resendCommands()));
  await waitUntil("the end of the calls of failed flows", async () => {
    await api.waitForAllShards();
    const { calls } = await api.requireSuccess<Snapshot>("GET", "/v1/snapshot");
    await Promise.all(calls.map((call) => laterLoad.hangUpCall(call.call_id)));
    return calls.length === 0;
  });
  const { offset: lastOffset } = await api.requireSuccess<Snapshot>("GET", "/v1/snapshot");
  const listEventRecords = () => records.filter((record) => record.kind === "event");
  await waitUntil(`offset ${lastOffset}`, () =>
    listEventRecords().some((record) => parseOffset(record.json) >= lastOffset),
  );
  controller.abort();
  await recording;

  const events = listEventRecords().map((record) => JSON.parse(record.json) as CallEvent);
  const flowRecords = [...load.flows, ...laterLoad.flows].flatMap((flow) =>
    affectedFlows.includes(flow) ? removeLostReplies(flow.records, events, lossMs) : flow.records,
  );
  const verdict = checkRecords([...records, ...flowRecords], new RecoveryViolations(events, lossMs));
  context.diagnostic(`${verdict.events} events, ${verdict.joins} joins, replies ${JSON.stringify(verdict.replies)}`);
  assert.deepEqual(verdict.examples, []);
  assert.equal(verdict.replies.call_not_found, undefined);
  assert.ok(verdict.joins > 0 && events.some((event) => event.data.reason === "data_loss"));
});

test("a recovery of the feed under load fails no action and loses no event", async (context) => {
  const oldStream = await api.useNode("gateway-2").openStream("sse", "/v1/events");
  const load = new Load(cluster.file, FLOW_COUNT);
  context.after(() => load.stop());
  await waitUntil("the first events", () => oldStream.events.length >= 50);
  const earlyEvents = [...oldStream.events];
  await load.waitForNewFlows(FLOW_COUNT);

  await cluster.killNode(cluster.getNode("gateway-1"));
  await load.waitForNewFlows(FLOW_COUNT);
  const lostOffset = await api.useNode("gateway-2").waitForAllShards();
  const oldEvents = await oldStream.readThrough(lostOffset);
  await eraseDisks(cluster, ["gateway-2", "gateway-3"]);
  await recoverNodes(cluster, GATEWAY_IDS);

  const stream = await api.openStream("websocket", `/v1/events?after_offset=${earlyEvents.at(-1)!.offset}`);
  context.after(() => stream.close());
  await assert.rejects(api.openStream("sse", `/v1/events?after_offset=${lostOffset}`), /410 cursor_expired/);
  await load.waitForNewFlows(FLOW_COUNT);
  await load.stop();
  const events = [...earlyEvents, ...(await stream.readThrough(await api.waitForAllShards()))];

  const verdict = checkRecords([...load.flows.flatMap((flow) => flow.records), ...toEventRecords(events)]);
  context.diagnostic(`${verdict.events} events, ${verdict.joins} joins`);
  assert.deepEqual(verdict.examples, []);
  const eventsById = new Map(events.map((event) => [`${event.call_id}:${event.sequence}`, event]));
  for (const event of oldEvents) {
    assert.deepEqual({ ...eventsById.get(`${event.call_id}:${event.sequence}`), offset: event.offset }, event);
  }
});
