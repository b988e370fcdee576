import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { countPartitionsByInstance, repeatUntilStopped, startCluster, waitUntil } from "@callswitch/testing";
import {
  type CallEvent,
  CallswitchClient,
  consumeWithTickets,
  type EventConsumer,
  type PartitionContext,
} from "../src/index.js";
import { Latch } from "./support/latch.js";
import { listOffsets } from "./support/offsets.js";

const MANUAL_CALL = { type: "originate", trunk: "manual", to: "200" } as const;
const cluster = await startCluster({ switchCount: 1 });
const client = new CallswitchClient({ urls: cluster.gatewayUrls, token: cluster.token });
after(() => client.close().finally(() => cluster.stop()));

/** Creates `callCount` calls, and returns the last one's offset. */
async function createCalls(callCount: number): Promise<number> {
  let offset = 0;
  for (let index = 0; index < callCount; index++) offset = await getOffset(await client.createCall(MANUAL_CALL));
  return offset;
}

function getOffset({ call_id, sequence }: { call_id: string; sequence: number }): Promise<number> {
  return waitUntil(
    `${call_id} has sequence ${sequence}`,
    async () => (await client.getJournal(call_id).catch(() => []))[sequence - 1]?.offset,
  );
}

/** Joins two calls, splits the result and ends it. Returns the highest offset of their events. */
async function runTransfer(): Promise<number> {
  const [caller, agent] = await Promise.all([client.createCall(MANUAL_CALL), client.createCall(MANUAL_CALL)]);
  await client.sendCommand(agent.call_id, { type: "answer", leg_id: agent.leg_id });
  const { call_id } = await client.sendCommand(caller.call_id, { type: "bridge", other_call_id: agent.call_id });
  const { successors } = await client.sendCommand(call_id, {
    type: "blind_transfer",
    leg_id: caller.leg_id,
    to: "300",
  });
  return getOffset(await client.sendCommand(successors![0]!, { type: "hangup" }));
}

async function stopAtOffset(consumer: EventConsumer, offset: number): Promise<void> {
  await Promise.race([
    consumer.done,
    waitUntil(`offset ${offset} is processed`, () => consumer.processedOffset === offset),
  ]);
  await consumer.stop();
}

async function readSubscription(name: string, lastOffset: number): Promise<number[]> {
  const offsets: number[] = [];
  await stopAtOffset(
    client.consumeSubscription(name, ({ offset }) => offsets.push(offset)),
    lastOffset,
  );
  return offsets;
}

test("acknowledges an event only after its handler succeeds", async () => {
  const { acked_offset: start } = await client.createSubscription("failing");
  const lastOffset = await createCalls(4);
  const latch = new Latch();
  const failure = new Error("The database is down");

  const consumer = client.consumeSubscription(
    "failing",
    async ({ offset }) => {
      if (offset < start + 3) return;
      await latch.released;
      throw failure;
    },
    { ackIntervalMs: 20 },
  );
  await waitUntil(
    "two events are acknowledged",
    async () => (await client.getSubscription("failing")).acked_offset === start + 2,
  );
  latch.release();

  await assert.rejects(consumer.done, failure);
  assert.deepEqual(await readSubscription("failing", lastOffset), [start + 3, start + 4]);
});

test("a parallel consumer's successor gets only the events that were not handled", async () => {
  const { acked_offset: start } = await client.createSubscription("sparse");
  const lastOffset = await createCalls(5);
  const latch = new Latch();

  const consumer = client.consumeSubscription(
    "sparse",
    async ({ offset }) => {
      if (offset === lastOffset) latch.release();
      if (offset !== start + 2) return;
      await latch.released;
      throw new Error("The database is down");
    },
    { concurrency: 4 },
  );

  await assert.rejects(consumer.done, /The database is down/);
  assert.deepEqual(await readSubscription("sparse", lastOffset), [start + 2]);
});

test("a superseded consumer stops and does not reconnect", async () => {
  await client.createSubscription("exclusive");
  const epochs: number[] = [];
  const first = client.consumeSubscription("exclusive", () => assert.fail("The first consumer got an event"), {
    onConnected: ({ consumerEpoch }) => epochs.push(consumerEpoch),
  });
  await first.waitUntilReady();

  const second = client.consumeSubscription("exclusive", () => undefined);

  await assert.rejects(first.done, { code: "consumer_superseded" });
  await stopAtOffset(second, await createCalls(1));
  assert.equal(epochs.length, 1);
});

test("waitUntilReady reports a permanent error", async () => {
  await assert.rejects(client.consumeSubscription("absent", () => undefined).waitUntilReady(), {
    code: "subscription_not_found",
  });
  await assert.rejects(
    client.consumeEvents(() => undefined, { afterOffset: Number.MAX_SAFE_INTEGER }).waitUntilReady(),
    {
      code: "invalid_request",
    },
  );
});

test("heartbeats advance the cursor of a filter that matches nothing, and seek and delete stop its consumer", async () => {
  await client.createSubscription("idle", { filter: { queues: ["unused"] } });
  const startConsumer = () =>
    client.consumeSubscription("idle", () => assert.fail("An event matched"), { ackIntervalMs: 20 });
  const supersededBySeek = assert.rejects(startConsumer().done, /superseded by a seek/);
  const lastOffset = await createCalls(1);
  await waitUntil(
    "the cursor advances",
    async () => (await client.getSubscription("idle")).acked_offset === lastOffset,
  );

  await client.seekSubscription("idle", { start: "latest" });
  await supersededBySeek;
  const consumer = startConsumer();
  await consumer.waitUntilReady();
  await Promise.all([assert.rejects(consumer.done, { outcome: "rejected" }), client.deleteSubscription("idle")]);
});

test("a filtered stream continues a snapshot", async () => {
  const filter = { queues: ["r&d"] };
  const first = await client.createCall({ ...MANUAL_CALL, queue: "r&d" });
  await getOffset(first);
  const snapshot = await client.getSnapshot(filter);
  await createCalls(1);
  const second = await client.createCall({ ...MANUAL_CALL, queue: "r&d" });
  const callIds = snapshot.calls.map(({ call_id }) => call_id);

  const consumer = client.consumeEvents(({ call_id }) => callIds.push(call_id), {
    filter,
    afterOffset: snapshot.offset,
  });
  await stopAtOffset(consumer, await getOffset(second));

  assert.deepEqual(callIds, [first.call_id, second.call_id]);
});

/** A handler with uneven delays, which asserts that an event starts only after its causes have finished. */
class CausalOrderChecker {
  readonly offsets: number[] = [];
  maxRunningCount = 0;
  #runningCount = 0;
  readonly #lastEventByCall = new Map<string, CallEvent>();

  readonly handleEvent = async (event: CallEvent): Promise<void> => {
    assert.equal(event.sequence, (this.#lastEventByCall.get(event.call_id)?.sequence ?? 0) + 1);
    if (event.type === "call.joined") {
      for (const source of event.data.sources)
        assert.equal(this.#lastEventByCall.get(source.call_id)?.sequence, source.last_sequence);
    } else if (event.type === "call.created" && event.data.source_call_id) {
      assert.equal(this.#lastEventByCall.get(event.data.source_call_id)?.type, "call.split");
    }
    this.maxRunningCount = Math.max(this.maxRunningCount, ++this.#runningCount);
    await setTimeout(event.type === "leg.answered" ? 10 : event.offset % 3);
    this.#runningCount--;
    this.#lastEventByCall.set(event.call_id, event);
    this.offsets.push(event.offset);
  };
}

for (const [concurrency, compression] of [
  [1, "none"],
  [8, "none"],
  [1, "zstd"],
] as const) {
  test(`concurrency ${concurrency} with compression ${compression} handles each event once, in causal order, while gateways crash and freeze`, async (context) => {
    const name = `failover-${concurrency}-${compression}`;
    const { acked_offset: start } = await client.createSubscription(name);
    let lastOffset = Math.max(...(await Promise.all(Array.from({ length: 20 }, runTransfer))));
    const stopTraffic = repeatUntilStopped(async () => (lastOffset = await runTransfer()), 100);
    context.after(stopTraffic);
    const checker = new CausalOrderChecker();
    let connectedUrl = "";
    const consumer = client.consumeSubscription(name, checker.handleEvent, {
      concurrency,
      compression,
      ackIntervalMs: 20,
      idleTimeoutMs: 3000,
      onConnected: ({ url }) => (connectedUrl = url),
    });
    async function waitForFailover(failedUrl: string): Promise<void> {
      const offset = lastOffset;
      await waitUntil(
        `the consumer leaves ${failedUrl}`,
        () => connectedUrl !== failedUrl && consumer.processedOffset! > offset,
      );
    }

    await waitUntil("the backlog is partly handled", () => checker.offsets.length > 20);
    const killedUrl = connectedUrl;
    await cluster.killNode(killedUrl);
    await waitForFailover(killedUrl);
    await cluster.restartNode(killedUrl);
    const pausedUrl = connectedUrl;
    cluster.pauseNode(pausedUrl);
    await waitForFailover(pausedUrl);
    await cluster.resumeNode(pausedUrl);
    await stopTraffic();
    await stopAtOffset(consumer, lastOffset);

    const offsets = concurrency === 1 ? checker.offsets : checker.offsets.toSorted((left, right) => left - right);
    assert.deepEqual(offsets, listOffsets(start, lastOffset));
    assert.equal(checker.maxRunningCount, concurrency);
    assert.equal((await client.getSubscription(name)).acked_offset, lastOffset);
  });
}

test("a consumer renews its expired tickets with no gap, repeat or error", async () => {
  const afterOffset = await createCalls(1);
  const offsets: number[] = [];
  const errors: unknown[] = [];
  let ticketCount = 0;
  const consumer = consumeWithTickets((event) => void offsets.push(event.offset), {
    urls: cluster.gatewayUrls,
    afterOffset,
    onRetry: (error) => errors.push(error),
    async getTicketPath() {
      ticketCount++;
      return (await client.createTicket({}, { ttlSeconds: 2 })).path;
    },
  });
  await waitUntil("two tickets have expired", async () => (await createCalls(1)) && ticketCount > 2);
  const lastOffset = await createCalls(1);
  await stopAtOffset(consumer, lastOffset);
  assert.deepEqual(offsets, listOffsets(afterOffset, lastOffset));
  assert.deepEqual(errors, []);
});

test("instances divide partitions evenly as they come and go, and handle each event once in causal order", async () => {
  const { acked_offset } = await client.createSubscription("shared", { partitions: 6 });
  const offsets: number[] = [];
  const sequences = new Map<string, number>();
  async function handleEvent(event: CallEvent): Promise<void> {
    for (const source of event.type === "call.joined" ? event.data.sources : []) {
      assert.equal(sequences.get(source.call_id), source.last_sequence);
    }
    await setTimeout(2);
    sequences.set(event.call_id, event.sequence);
    offsets.push(event.offset);
  }
  async function handleBatch(events: CallEvent[]): Promise<void> {
    for (const event of events) await handleEvent(event);
  }
  const waitForShares = (expected: string) =>
    waitUntil(
      `the shares are ${expected}`,
      async () => countPartitionsByInstance(await client.getSubscription("shared")) === expected,
    );

  const stopTraffic = repeatUntilStopped(runTransfer);
  const first = client.consumeSubscription("shared", handleEvent);
  await first.waitUntilReady();
  const others = [
    client.consumeSubscription("shared", handleEvent, { concurrency: 4 }),
    client.consumeSubscriptionBatches("shared", handleBatch, { maxBatchDelayMs: 100 }),
  ];
  await waitForShares("2,2,2");
  await first.stop();
  await waitForShares("3,3");
  await stopTraffic();
  const lastOffset = await createCalls(1);
  await Promise.all(
    others.map((consumer) => waitUntil("an instance is done", () => consumer.processedOffset === lastOffset)),
  );
  await Promise.all(others.map((consumer) => consumer.stop()));

  assert.deepEqual(
    offsets.toSorted((left, right) => left - right),
    listOffsets(acked_offset, lastOffset),
  );
});

test("instances that start after a change to one partition still wait for each other", async () => {
  await client.createSubscription("shrunk", { partitions: 2 });
  const startInstance = () => client.consumeSubscription("shrunk", () => {});
  const first = startInstance();
  await first.waitUntilReady();
  await client.updateSubscription("shrunk", { partitions: 1 });
  await waitUntil("the change is active", async () => (await client.getSubscription("shrunk")).partitions === 1);
  await first.stop();

  const holder = startInstance();
  await holder.waitUntilReady();
  await waitUntil("an instance holds the partition", () => holder.processedOffset !== undefined);
  const { consumer_epoch } = await client.getSubscription("shrunk");
  const standby = startInstance();
  await standby.waitUntilReady();

  assert.equal((await client.getSubscription("shrunk")).consumer_epoch, consumer_epoch);
  await Promise.all([standby.stop(), holder.stop()]);
});

test("running instances follow changes of the partitions and the filter, and handle each event once", async () => {
  const { acked_offset } = await client.createSubscription("changing");
  const offsets: number[] = [];
  const handleEvent = ({ offset }: CallEvent) => offsets.push(offset);
  const consumers = [
    client.consumeSubscription("changing", handleEvent, { standby: true }),
    client.consumeSubscription("changing", handleEvent, { standby: true, concurrency: 4 }),
  ];
  const stopTraffic = repeatUntilStopped(runTransfer);
  for (const partitions of [4, 6, 2, 1, 3]) {
    await client.updateSubscription("changing", { partitions });
    // Each partition acknowledges once a second, at its own times, so `lag_seconds` need not fall below 1.
    const waitForPartitions = async () => {
      const readSubscription = () => client.getSubscription("changing");
      await waitUntil(
        `${partitions} partitions exist`,
        async () => (await readSubscription()).partitions === partitions,
      );
      const offset = await createCalls(1);
      await waitUntil(`${partitions} partitions have acknowledged offset ${offset}`, async () => {
        const subscription = await readSubscription();
        return subscription.connected && subscription.acked_offset >= offset;
      });
    };
    await Promise.race([...consumers.map(({ done }) => done), waitForPartitions()]);
  }
  await stopTraffic();
  const changeOffset = await createCalls(1);
  await client.updateSubscription("changing", { filter: { types: ["call.ended"] } });
  const lastOffset = await getOffset(
    await client.sendCommand((await client.createCall(MANUAL_CALL)).call_id, { type: "hangup" }),
  );
  await waitUntil(
    "the feed is acknowledged",
    async () => (await client.getSubscription("changing")).acked_offset >= lastOffset,
  );
  await Promise.all(consumers.map((consumer) => consumer.stop()));

  assert.deepEqual(
    offsets.toSorted((left, right) => left - right),
    [...listOffsets(acked_offset, changeOffset), lastOffset],
  );
});

test("a barrier flushes a batch and requests its manual acknowledgment, and other events stay unacknowledged", async () => {
  const { acked_offset } = await client.createSubscription("manual", { partitions: 2 });
  const createCallIn = (partition: number) =>
    waitUntil(`a call is in partition ${partition}`, async () => {
      const { call_id } = await client.createCall(MANUAL_CALL);
      return parseInt(call_id.slice(1)) % 2 === partition ? call_id : undefined;
    });
  const partitions: number[] = [];
  const consumer = client.consumeSubscriptionBatches("manual", (_events, { partition }) => partitions.push(partition), {
    manualAck: true,
    maxBatchDelayMs: 600_000,
    onAckRequested: (context) => requests.push(context),
  });
  const requests: PartitionContext[] = [];
  await client.sendCommand(await createCallIn(0), { type: "bridge", other_call_id: await createCallIn(1) });
  const context = await waitUntil("an acknowledgment is requested", () => requests[0]);
  const readStates = async () => (await client.getSubscription("manual")).partition_states!;
  await waitUntil("partition 0 waits", async () => (await readStates())[0]!.awaited_partition === 1);

  assert.deepEqual(partitions, [1]);
  assert.ok((await readStates())[1]!.acked_offset < context.processedOffset!);
  context.acknowledge(context.processedOffset!);
  await waitUntil("partition 0 continues", async () => (await readStates())[0]!.awaited_partition === undefined);
  assert.ok((await readStates())[1]!.acked_offset > acked_offset);
  await consumer.stop();
});

test("a standby takes over from the loaded offset, and a loaded offset below the cursor is an error", async () => {
  const { acked_offset } = await client.createSubscription("redundant");
  const active = client.consumeSubscriptionBatches("redundant", () => {}, { maxBatchDelayMs: 600_000 });
  await active.waitUntilReady();
  const offsets: number[] = [];
  let storedOffset = 0;
  const standby = client.consumeSubscription("redundant", ({ offset }) => offsets.push(offset), {
    standby: true,
    loadOffset: () => storedOffset,
  });
  await standby.waitUntilReady();
  storedOffset = await createCalls(2);
  const lastOffset = await createCalls(1);
  await active.stop();
  await stopAtOffset(standby, lastOffset);

  assert.deepEqual(offsets, listOffsets(storedOffset, lastOffset));
  await assert.rejects(client.consumeSubscription("redundant", () => {}, { loadOffset: () => acked_offset }).done, {
    code: "cursor_conflict",
  });
});
