import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { CallReply } from "../../src/client/model.js";
import { Application } from "../support/application.js";
import { Cluster } from "../support/cluster.js";
import { createUuidV7 } from "../support/load.js";
import { OffsetClock } from "../support/offset-clock.js";

test("creation ids survive a restart while all wall clocks are 30 days ahead", async (context) => {
  const clock = new OffsetClock();
  const cluster = new Cluster({ environment: { ...clock.environment, CLOCK_OFFSET_WALL_ONLY: "1" } });
  context.after(() => cluster.remove());
  context.after(() => clock.remove());
  await cluster.start("--shards=6");
  const api = new Application(cluster);
  const callsByRequestId = new Map<string, CallReply>();
  async function createAndRetryCalls() {
    for (let index = 0; index < 50; index++) {
      const request_id = index % 2 === 0 ? createUuidV7() : randomUUID();
      callsByRequestId.set(request_id, await api.createCall({ request_id }));
    }
    for (const [request_id, call] of callsByRequestId) assert.deepEqual(await api.createCall({ request_id }), call);
  }

  await createAndRetryCalls();
  clock.setOffset(30 * 86_400);
  await cluster.killNode(cluster.getNode("switch-1"));
  await Promise.all([cluster.restartNode(cluster.getNode("switch-1")), sleep(10_000)]);
  const { time } = await api.waitForResultEvent(await api.createCall());
  assert.equal(Math.round((Date.parse(time) - Date.now()) / 86_400_000), 30);
  await createAndRetryCalls();
  clock.setOffset(0);
  await createAndRetryCalls();
  await sleep(10_000);
  await createAndRetryCalls();
});
