import assert from "node:assert/strict";
import { test } from "node:test";
import type { Call } from "@callswitch/sdk";
import { waitUntil } from "@callswitch/testing";
import { startFixture } from "../support/test-fixture.js";

const { client, startExample } = await startFixture();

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
