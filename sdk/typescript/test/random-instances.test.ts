import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { connect, createServer, type Socket } from "node:net";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { listenOnFreePort, startCluster, waitUntil } from "@callswitch/testing";
import { type CallEvent, CallswitchClient, type CallswitchError, type EventConsumer } from "../src/index.js";

const SEED = process.env.SEED ?? "1";
const CALL_COUNT = 200;
const NAME = "billing";

function hashLabel(label: string): number {
  return createHash("sha256").update(`${SEED}/${label}`).digest().readUInt32BE();
}

test("instances with a backlog miss no event, and repeat one only after a cut", async (context) => {
  const cluster = await startCluster({ switchCount: 1 });
  const sockets = new Set<Socket>();
  const proxies = cluster.gatewayUrls.map((url) =>
    createServer((downstream) => {
      const upstream = connect(Number(new URL(url).port), new URL(url).hostname);
      for (const socket of [downstream, upstream]) {
        sockets.add(socket.on("error", () => undefined).on("close", () => [downstream.destroy(), upstream.destroy()]));
      }
      downstream.pipe(upstream).pipe(downstream);
    }),
  );
  const client = new CallswitchClient({ urls: cluster.gatewayUrls, token: cluster.token });
  const proxiedClient = new CallswitchClient({
    urls: await Promise.all(proxies.map((proxy) => listenOnFreePort(proxy))),
    token: cluster.token,
  });
  context.after(async () => {
    await Promise.all([proxiedClient.close(), client.close()]);
    proxies.forEach((proxy) => proxy.close());
    await cluster.stop();
  });
  await Promise.all(
    Array.from({ length: CALL_COUNT }, () => client.createCall({ type: "originate", to: "200", trunk: "manual" })),
  );
  const filter = { types: ["call.created" as const] };
  let handledOffsets: number[] = [];
  const handleEvent = ({ offset }: CallEvent) => setTimeout(30, handledOffsets.push(offset));
  function startInstance(label: string): EventConsumer {
    const mode = hashLabel(label) % 3;
    const onRetry = () => undefined;
    return mode === 0
      ? proxiedClient.consumeSubscriptionBatches(NAME, (events) => Promise.all(events.map(handleEvent)), {
          maxBatchSize: 2,
          onRetry,
        })
      : proxiedClient.consumeSubscription(NAME, handleEvent, { concurrency: mode, onRetry });
  }

  for (const action of ["stop", "seek", "cut", "drain"]) {
    handledOffsets = [];
    await client.createSubscription(NAME, { filter, start: "earliest", partitions: 2 });
    const instances = [startInstance(`${action}/0`), startInstance(`${action}/1`)];
    await waitUntil(
      "a part of the backlog is handled",
      () => handledOffsets.length > hashLabel(action) % (CALL_COUNT / 2),
    );
    const earlierOffsets = [...handledOffsets];
    if (action === "stop") {
      await instances[0]!.stop();
      instances.push(startInstance(`${action}/2`));
    } else if (action === "seek") await client.seekSubscription(NAME, { start: "earliest" });
    else if (action === "cut") sockets.forEach((socket) => socket.destroy());
    else {
      const { gateway } = await waitUntil("a partition is connected", async () =>
        (await client.getSubscription(NAME)).partition_states?.find(({ connected }) => connected),
      );
      await client.sendRequest("POST", `/v1/nodes/${gateway}/drain`);
    }
    await waitUntil("the backlog is acknowledged", async () => (await client.getSubscription(NAME)).lag_events === 0);
    await Promise.all(
      instances.map((instance) =>
        instance.stop().catch((error: unknown) => {
          // An instance that has yet to learn of its takeover cannot acknowledge.
          if (action === "stop" || action === "drain" || (error as CallswitchError).code !== "consumer_superseded")
            throw error;
        }),
      ),
    );
    await client.deleteSubscription(NAME);

    assert.equal(new Set(handledOffsets).size, CALL_COUNT, `Missed events after the ${action}, with SEED=${SEED}`);
    const laterOffsets = new Set(handledOffsets.slice(earlierOffsets.length));
    if (action === "seek") assert.equal(laterOffsets.size, CALL_COUNT, `Incomplete replay, with SEED=${SEED}`);
    const maxCount = Math.max(
      ...handledOffsets.map((offset) => handledOffsets.filter((other) => other === offset).length),
    );
    if (action !== "cut")
      assert.equal(maxCount, action === "seek" ? 2 : 1, `Repeats after the ${action}, with SEED=${SEED}`);
  }
});
