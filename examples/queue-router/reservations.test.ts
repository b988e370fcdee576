import assert from "node:assert/strict";
import { test } from "node:test";
import { type Call, type CallswitchClient, CallswitchError, type Outcome } from "@callswitch/sdk";
import { waitUntil } from "@callswitch/testing";
import { QueueRouter } from "./queue-router.js";

/**
 * Routes the calls `c1` and `c2` to one agent, and returns the call id of each command through the first that succeeds.
 * A read of `c1` has `status` and its legs, as from a node with a replica. Its first commands fail with `outcomes`.
 */
async function recordOffers(status: Call["status"], outcomes: Outcome[]): Promise<string[]> {
  const time = new Date().toISOString();
  const calls = ["c1", "c2"].map(
    (call_id) =>
      ({
        call_id,
        status: call_id === "c1" ? status : "active",
        queue: "sales",
        queue_stay: { queue: "sales", enqueued_at: time },
        legs: [{ leg_id: `${call_id}-1`, role: "participant", answered_at: time }],
      }) as Call,
  );
  const callIds: string[] = [];
  let isTransferred = false;
  const client = {
    getCall: (callId: string) => Promise.resolve(calls.find(({ call_id }) => call_id === callId)),
    sendCommand(callId: string) {
      callIds.push(callId);
      const outcome = callId === "c1" && outcomes.shift();
      isTransferred = !outcome;
      if (!outcome) return Promise.resolve();
      calls[0]!.status = "offline";
      return Promise.reject(new CallswitchError("call_offline", outcome, "Call c1 is offline.", { status: 503 }));
    },
  } as unknown as CallswitchClient;
  const router = new QueueRouter(client, "sales", new Map([["a1", "2041"]]), new Map(), calls);
  try {
    await waitUntil("a call is transferred", () => {
      router.routeCalls();
      return isTransferred;
    });
    return callIds;
  } finally {
    // The router polls an offline call, which would keep the process alive.
    calls[0]!.status = "active";
  }
}

test("sends no offer for an offline call whose read has its last state", async () => {
  assert.deepEqual(await recordOffers("offline", []), ["c2"]);
});

test("gives the agent to the next caller after a refused offer", async () => {
  assert.deepEqual(await recordOffers("active", ["refused"]), ["c1", "c2"]);
});

test("keeps the agent reserved when a refusal follows an unknown outcome", async () => {
  assert.deepEqual(await recordOffers("active", ["unknown", "refused"]), ["c1", "c1", "c1"]);
});
