import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { waitUntil } from "../../src/wait.js";
import { Application, assertProblem } from "../support/application.js";
import { Cluster } from "../support/cluster.js";
import { checkRecords, createUuidV7, Load, toEventRecords } from "../support/load.js";
import { OffsetClock } from "../support/offset-clock.js";

const MINUTES_PER_DAY = 24 * 60;
/** Lets idle connections time out after a jump of the clocks, and the feed check its retention. */
const EXPIRY_DELAY_MS = 2500;

test("with default settings, creation ids and events last 23:50 hours and a restart, and not 25:10", async (context) => {
  const clock = new OffsetClock();
  const cluster = new Cluster({ environment: clock.environment });
  context.after(() => cluster.remove());
  context.after(() => clock.remove());
  await cluster.start("--shards=6");
  const api = new Application(cluster);

  async function advanceClocks(minute: number) {
    clock.setOffset(minute * 60);
    await sleep(EXPIRY_DELAY_MS);
    const event = await api.waitForResultEvent(await api.createCall());
    assert.equal(Math.round((Date.parse(event.time) - Date.now()) / 60_000), minute);
    await api.waitForAllShards();
    await sleep(EXPIRY_DELAY_MS);
    return event;
  }

  const sendCreation = (requestId: string) =>
    api.sendRequest("POST", "/v1/calls", { request_id: requestId, type: "originate", to: "100", trunk: "manual" });
  const [timedId, futureId, otherId] = [createUuidV7(), createUuidV7(Date.now() + 120 * 60_000), "other-format"];
  const timedCall = (await sendCreation(timedId)).body;
  const futureCall = (await sendCreation(futureId)).body;
  const otherCall = (await sendCreation(otherId)).body;
  const load = new Load(cluster.file, 8);
  await load.stop();
  const lastOldOffset = await api.waitForAllShards();

  const youngEvent = await advanceClocks(MINUTES_PER_DAY - 10);
  await cluster.stop("SIGTERM");
  await cluster.start();
  await Promise.all(load.flows.map((flow) => flow.resendCommands((action) => action.callId === undefined)));
  assert.deepEqual((await sendCreation(timedId)).body, timedCall);
  assert.deepEqual((await sendCreation(otherId)).body, otherCall);
  const stream = await api.openStream("sse", "/v1/events?after_offset=0");
  const events = await stream.readThrough(await api.waitForAllShards());
  const verdict = checkRecords([...load.flows.flatMap((flow) => flow.records), ...toEventRecords(events)]);
  assert.deepEqual(verdict.examples, []);

  const path = "/v1/subscriptions/billing";
  await api.requireSuccess("PUT", path, { start: "earliest" });
  await advanceClocks(MINUTES_PER_DAY + 70);
  assertProblem(await sendCreation(timedId), 410, "request_expired", "expired");
  assert.deepEqual(await api.createCall({ request_id: futureId }), futureCall);
  assert.notEqual((await api.createCall({ request_id: otherId })).call_id, otherCall.call_id);

  const subscription = await api.openStream("sse", `${path}/events`);
  const { offset } = events.at(-1)!;
  assert.deepEqual(await subscription.readThrough(offset), events);
  await api.requireSuccess("POST", `${path}/acks`, { consumer_epoch: subscription.ready.consumer_epoch, offset });
  const lastOldEvent = events.find((event) => event.offset === lastOldOffset)!;
  const readJournal = () => api.sendRequest("GET", `/v1/calls/${lastOldEvent.call_id}/events`);
  await waitUntil("the events' expiry", async () => (await readJournal()).status === 410);
  await assert.rejects(api.openStream("sse", `/v1/events?after_offset=${lastOldOffset - 1}`), /410 cursor_expired/);
  const youngStream = await api.openStream("sse", `/v1/events?after_offset=${youngEvent.offset - 1}`);
  assert.deepEqual(await youngStream.readThrough(youngEvent.offset), [youngEvent]);
});
