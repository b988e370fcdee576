import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { type Call, type CallswitchClient, CallswitchError, type Command, type Outcome } from "@callswitch/sdk";
import { testExpectedFailure, waitUntil } from "@callswitch/testing";
import { QueueRouter } from "./queue-router.js";

function createWaitingCall(call_id: string, status: Call["status"] = "active"): Call {
  const time = new Date().toISOString();
  return {
    call_id,
    status,
    queue: "sales",
    queue_stay: { queue: "sales", enqueued_at: time },
    legs: [{ leg_id: `${call_id}-1`, role: "participant", answered_at: time }],
  } as Call;
}

/**
 * Routes the calls `c1` and `c2` to one agent, and returns the call id of each command through the first that succeeds.
 * A read of `c1` has `status` and its legs, as from a node with a replica. Its first commands fail with `outcomes`.
 */
async function recordOffers(status: Call["status"], outcomes: Outcome[]): Promise<string[]> {
  const calls = [createWaitingCall("c1", status), createWaitingCall("c2")];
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

/**
 * Routes `c1` and `c2` to one agent. `c1` stays offline after a transfer with an unknown outcome, and each refusal takes 8 s.
 * Returns the first four commands, of which the last follows the ring timeout.
 */
async function routePastUndecidedOffer(context: TestContext): Promise<string[]> {
  const getRealTimeMs = Date.now.bind(Date);
  let clockOffsetMs = 0;
  context.mock.method(Date, "now", () => getRealTimeMs() + clockOffsetMs);
  const calls = [createWaitingCall("c1"), createWaitingCall("c2")];
  const commands: string[] = [];
  let hasOutage = true;
  // The router polls an offline call, which would keep the process alive.
  context.after(() => {
    hasOutage = false;
    calls[0]!.status = "active";
  });
  const client = {
    getCall: (callId: string) => Promise.resolve(calls.find(({ call_id }) => call_id === callId)),
    sendCommand(callId: string, { type, leg_id }: Command & { leg_id: string }) {
      commands.push(`${type} ${leg_id}`);
      if (callId !== "c1" || !hasOutage) return Promise.resolve();
      calls[0]!.status = "offline";
      const outcome = commands.length === 1 ? "unknown" : "refused";
      if (outcome === "refused") clockOffsetMs += 8000;
      return Promise.reject(new CallswitchError("call_offline", outcome, "Call c1 is offline.", { status: 503 }));
    },
  } as unknown as CallswitchClient;
  const router = new QueueRouter(client, "sales", new Map([["a1", "2041"]]), new Map(), calls);
  await waitUntil("the router has sent four commands", () => {
    router.routeCalls();
    return commands.length === 4;
  });
  return commands;
}

test("offers no second call to an agent who may have answered an undecided offer", async (context) => {
  assert.deepEqual(await routePastUndecidedOffer(context), Array<string>(4).fill("blind_transfer c1-1"));
});

// This requires an API that distinguishes a lost transfer from the answered one of the previous test.
testExpectedFailure(
  "frees the agent of an offline call once an undecided offer would have stopped ringing",
  { bug: "streams-5", message: "the agent is still reserved" },
  async (context) => {
    const commands = await routePastUndecidedOffer(context);

    const expectedCommands = [...Array<string>(3).fill("blind_transfer c1-1"), "blind_transfer c2-1"];
    assert.deepEqual(commands, expectedCommands, "the agent is still reserved");
  },
);
