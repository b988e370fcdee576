import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setImmediate, setTimeout } from "node:timers/promises";
import { waitUntil } from "@callswitch/testing";
import { startSipFixture, TRUNK } from "./sip/fixture.js";
import { createSdp, type ScriptedDialog, ScriptedPeer } from "./sip/scripted-peer.js";
import { Softphone } from "./sip/softphone.js";

const fixture = await startSipFixture(1);
const { cluster, client, allocatePorts, listEvents, waitForEvent, waitForCall } = fixture;
const adapterPort = allocatePorts();
const peer = new ScriptedPeer(allocatePorts());
const otherPeer = new ScriptedPeer(allocatePorts());
const [alice, bob, carol] = [400, 1000, 1600].map(
  (frequencyHz, index) =>
    new Softphone(join(cluster.directory, `phone-${index}`), `70${index}`, allocatePorts(10), frequencyHz),
) as [Softphone, Softphone, Softphone];
const peers = {
  scripted: { address: `127.0.0.1:${peer.port}`, prefixes: ["2"], allow_refer: true },
  other: { address: `127.0.0.1:${otherPeer.port}`, prefixes: [] },
  ...Object.fromEntries(
    [alice, bob, carol].map(({ number, port }) => [number, { address: `127.0.0.1:${port}`, prefixes: [number] }]),
  ),
};
const adapter = await fixture.startAdapter(adapterPort, { peers, drain_timeout: "60s" });

async function answerInboundCall(to: string, source = peer, port = adapterPort) {
  const dialog = source.createDialog(port, to);
  await dialog.completeInvite(createSdp(4000), async () => {
    const { call_id, leg_id } = await waitForCall(to);
    await client.sendCommand(call_id, { type: "answer", leg_id });
  });
  return { dialog, ...(await waitForCall(to)) };
}

/** Connects a caller with the audio port 4000 to an agent with 5000, as a router does. */
async function connectCall(to: string) {
  const caller = peer.createDialog(adapterPort, to);
  caller.sendRequest("INVITE", createSdp(4000));
  const { call_id, leg_id } = await waitForCall(to);
  const agentLegId = (await client.sendCommand(call_id, { type: "dial", to: `2${to}` })).leg_id!;
  const { dialog: agent, invite } = await peer.receiveCall(`2${to}`);
  assert.match(await agent.acceptInvite(createSdp(5000), invite), /m=audio 4000 [^]*a=sendrecv/);
  await waitForEvent(agentLegId, "leg.answered");
  await client.sendCommand(call_id, { type: "answer", leg_id });
  assert.match((await caller.takeResponse(200)).body, /m=audio 5000 [^]*a=sendrecv/);
  caller.sendRequest("ACK");
  return { caller, agent, call_id, leg_id, agentLegId };
}

async function expectBye(dialog: ScriptedDialog, expectedCause: number): Promise<void> {
  const bye = await dialog.takeRequest("BYE");
  dialog.sendResponse(bye, 200);
  assert.equal(bye.getHeader("Reason"), `Q.850;cause=${expectedCause}`);
}

test("a repeated INVITE creates one call with its headers, and a hangup's cause selects the status", async () => {
  const dialog = peer.createDialog(adapterPort, "101");
  const invite = dialog.formatRequest("INVITE", createSdp(4000), ["X-Account: Zoë", "User-Agent: test"]);
  for (let count = 0; count < 3; count++) peer.sendDatagram(invite, adapterPort);
  await dialog.takeResponse(180);
  const { call_id, data } = await waitForCall("101");

  await client.sendCommand(call_id, { type: "hangup", cause: "user_busy" });

  assert.equal((await dialog.takeResponse(486)).getHeader("Reason"), "Q.850;cause=17");
  assert.equal(data.from, "+15550100");
  assert.deepEqual(data.legs[0]!.headers, { "X-Account": "Zoë" });
  assert.equal(fixture.listCreations("101").length, 1);
});

test("a CANCEL that follows its INVITE at once ends the call", async () => {
  const dialog = peer.createDialog(adapterPort, "102");
  dialog.sendRequest("INVITE", createSdp(4000));
  dialog.sendRequest("CANCEL");

  await dialog.takeResponse(487);
  const { data } = await waitForEvent((await waitForCall("102")).leg_id, "leg.hangup");
  assert.deepEqual([data.hung_up_by, data.talk_ms], ["phone", 0]);
});

test("an outbound call rings, sends only permitted headers, and ends with the cause of its status", async () => {
  const headers = { "X-Ticket": "5512", Route: "<sip:elsewhere.invalid>" };
  const { leg_id } = await client.createCall({ type: "originate", trunk: TRUNK, to: "2103", from: "800", headers });
  const { dialog, invite } = await peer.receiveCall("2103");
  dialog.sendResponse(invite, 180);
  await waitForEvent(leg_id, "leg.ringing");
  dialog.sendResponse(invite, 486);

  assert.equal((await waitForEvent(leg_id, "leg.hangup")).data.cause, 17);
  await dialog.takeRequest("ACK");
  assert.deepEqual([invite.getHeader("X-Ticket"), invite.getHeader("Route")], ["5512", ""]);
  const unrouted = await client.createCall({ type: "originate", trunk: TRUNK, to: "999" });
  assert.equal((await waitForEvent(unrouted.leg_id, "leg.hangup")).data.cause, 3);
});

test("an answer that crosses a CANCEL gets an ACK and a BYE", async () => {
  const { call_id } = await client.createCall({ type: "originate", trunk: TRUNK, to: "2104" });
  const { dialog, invite } = await peer.receiveCall("2104");
  await client.sendCommand(call_id, { type: "hangup" });
  dialog.sendResponse(invite, 180);
  dialog.sendResponse(await dialog.takeRequest("CANCEL"), 200);

  assert.match(await dialog.acceptInvite(createSdp(5000), invite), /a=inactive/);
  await expectBye(dialog, 16);
});

test("a 200 is resent until its ACK, which a BYE waits for", async () => {
  const dialog = peer.createDialog(adapterPort, "105");
  dialog.sendRequest("INVITE", createSdp(4000));
  const { call_id, leg_id } = await waitForCall("105");
  await client.sendCommand(call_id, { type: "answer", leg_id });
  const response = await dialog.takeResponse(200);
  await client.sendCommand(call_id, { type: "hangup" });

  await waitUntil("the 200 is resent", () => peer.messages.filter(({ text }) => text === response.text).length > 1);
  assert.ok(!peer.messages.some(({ text }) => text.startsWith("BYE") && text.includes(dialog.callId)));
  dialog.sendRequest("ACK");
  await expectBye(dialog, 16);
});

test("keys pass by INFO in both directions, and a BYE's Reason is the bill's cause", async () => {
  const { dialog, call_id, leg_id } = await answerInboundCall("106");
  for (const key of ["4", "11"]) {
    dialog.sendRequest("INFO", `Signal=${key}\r\nDuration=100\r\n`, ["Content-Type: application/dtmf-relay"]);
    await dialog.takeResponse(200);
  }
  await client.sendCommand(call_id, { type: "send_dtmf", leg_id, digits: "7*" });
  for (const key of "7*") {
    const info = await dialog.takeRequest("INFO");
    assert.ok(info.body.startsWith(`Signal=${key}\r\n`));
    dialog.sendResponse(info, 200);
  }
  dialog.sendRequest("BYE", "", ["Reason: Q.850;cause=27"]);

  assert.equal((await waitForEvent(leg_id, "leg.hangup")).data.cause, 27);
  assert.deepEqual(
    listEvents(leg_id, "dtmf.received").map(({ data }) => data.digit),
    ["4", "#"],
  );
});

test("a prompt and a recording fail", async () => {
  const { call_id, leg_id } = await answerInboundCall("107");
  await client.sendCommand(call_id, { type: "play", leg_id, text: "Hello" });
  await client.sendCommand(call_id, { type: "start_recording" });

  assert.equal((await waitForEvent(leg_id, "playback.finished")).data.reason, "failed");
  const { data } = await waitForEvent(leg_id, "recording.stopped");
  assert.deepEqual([data.reason, data.duration_ms], ["failed", 0]);
  await client.sendCommand(call_id, { type: "hangup" });
});

test("a phone's hold silences its peer, and its next offer reconnects them", async () => {
  const { caller, agent, leg_id, agentLegId } = await connectCall("108");

  assert.match((await agent.completeInvite(createSdp(5000, "sendonly"))).body, /a=inactive/);
  assert.match(await caller.acceptInvite(createSdp(4000, "inactive")), /a=inactive/);
  await waitForEvent(agentLegId, "leg.held");
  const resumed = await agent.completeInvite(createSdp(5002), async () =>
    assert.match(await caller.acceptInvite(createSdp(4002)), /m=audio 5002 [^]*a=sendrecv/),
  );

  assert.match(resumed.body, /m=audio 4002 [^]*a=sendrecv/);
  await waitForEvent(agentLegId, "leg.unheld");
  caller.sendRequest("BYE");
  await expectBye(agent, 16);
  assert.equal((await waitForEvent(leg_id, "leg.hangup")).data.hold_ms, 0);
});

test("a REFER transfers the other party, if its peer is permitted to", async () => {
  const { agent, agentLegId } = await connectCall("109");
  agent.sendRequest("REFER", "", ["Refer-To: <sip:2209@switch.invalid>"]);

  await agent.takeResponse(202);
  const { dialog, invite } = await peer.receiveCall("2209");
  dialog.sendResponse(invite, 486);
  assert.equal((await waitForEvent(agentLegId, "leg.hangup")).data.reason, "blind_transfer");
  assert.deepEqual(
    [(await agent.takeRequest("NOTIFY")).body, (await agent.takeRequest("NOTIFY")).body],
    ["SIP/2.0 100 Trying\r\n", "SIP/2.0 200 OK\r\n"],
  );
  const other = await answerInboundCall("110", otherPeer);
  await client.sendCommand(other.call_id, { type: "dial", to: "2210", trunk: "manual" });
  other.dialog.sendRequest("REFER", "", ["Refer-To: <sip:2211@switch.invalid>"]);
  await other.dialog.takeResponse(403);
  await client.sendCommand(other.call_id, { type: "hangup" });
});

test("an unlisted address gets no response, and a peer cannot end another's dialog", async () => {
  const unlisted = new ScriptedPeer(allocatePorts());
  unlisted.createDialog(adapterPort, "111").sendRequest("INVITE", createSdp(4000));
  unlisted.sendDatagram("INVITE malformed\r\n\r\n", adapterPort);
  await adapter.waitForOutput(/Dropping datagrams from/);
  const { dialog, call_id } = await answerInboundCall("112");
  otherPeer.sendDatagram(dialog.formatRequest("BYE"), adapterPort);

  await otherPeer.takeMessage("SIP/2.0 481", () => true);
  assert.deepEqual([unlisted.messages, fixture.listCreations("111")], [[], []]);
  await client.sendCommand(call_id, { type: "hangup" });
  await expectBye(dialog, 16);
});

test("malformed messages disturb no call", async () => {
  const { dialog, leg_id } = await answerInboundCall("113");
  const fragments = [
    "",
    "\r\n",
    "\r\n ",
    "\0",
    "<",
    ">",
    '"',
    "%",
    ";",
    ":",
    "@",
    "(",
    "\\",
    "é",
    "-1",
    "9".repeat(30),
    "(".repeat(5000),
  ];
  let seed = 1;
  const drawInteger = (bound: number) => (seed = (seed * 48_271) % 0x7fff_ffff) % bound;
  for (let count = 1; count <= Number(process.env.SIP_FUZZ_COUNT ?? 2000); count++) {
    const method = ["INVITE", "INVITE", "OPTIONS", "BYE", "CANCEL", "ACK", "REFER"][drawInteger(7)]!;
    const headers = [
      "Record-Route: <sip:proxy.invalid;lr>",
      "X-A: 1",
      'Reason: Q.850;cause=16;text="a"',
      "User-Agent: a (b)",
    ];
    let text = otherPeer.createDialog(adapterPort, "300").formatRequest(method, createSdp(4000), headers);
    if (drawInteger(8) === 0) text = text.replace(/.*/, "SIP/2.0 200 OK");
    for (let editCount = 1 + drawInteger(3); editCount > 0; editCount--) {
      const index = drawInteger(text.length + 1);
      text = text.slice(0, index) + fragments[drawInteger(fragments.length)] + text.slice(index + drawInteger(12));
    }
    otherPeer.sendDatagram(text, adapterPort);
    await setImmediate();
    if (count % 100 === 0) {
      dialog.sendRequest("OPTIONS");
      await dialog.takeResponse(200);
    }
  }

  dialog.sendRequest("BYE");
  assert.equal((await waitForEvent(leg_id, "leg.hangup")).data.cause, 16);
  for (const { call_id } of (await client.getSnapshot()).calls) await client.sendCommand(call_id, { type: "hangup" });
});

test("two baresip phones hear each other through a bridge, and one hears a third after a transfer", async () => {
  for (const phone of [bob, carol]) await fixture.startProcess(phone.command).waitForOutput(/baresip is ready/);
  fixture.startProcess([...alice.command, "-e", `/dial sip:800@127.0.0.1:${adapterPort}`]);
  const caller = await waitForCall("800");
  await client.sendCommand(caller.call_id, { type: "answer", leg_id: caller.leg_id });
  const agent = await client.createCall({ type: "originate", trunk: TRUNK, to: bob.number, agent_id: "a1" });
  await waitForEvent(agent.leg_id, "leg.answered");

  const { call_id } = await client.sendCommand(caller.call_id, { type: "bridge", other_call_id: agent.call_id });
  await waitUntil("the first two phones hear each other", () => alice.hearsPhone(bob) && bob.hearsPhone(alice));
  const { successors } = await client.sendCommand(call_id, {
    type: "blind_transfer",
    leg_id: caller.leg_id,
    to: carol.number,
  });

  await waitUntil(
    "the first and third phones hear each other",
    () => alice.hearsPhone(carol) && carol.hearsPhone(alice),
  );
  assert.equal((await waitForEvent(agent.leg_id, "leg.hangup")).data.reason, "blind_transfer");
  await client.sendCommand(successors![0]!, { type: "hangup" });
});

test("the 200 of a re-INVITE gets its ACK after the BYE", async () => {
  const { caller, agent, call_id, agentLegId } = await connectCall("118");
  agent.sendRequest("BYE");
  await waitForEvent(agentLegId, "leg.hangup");
  const invite = await caller.takeRequest("INVITE");
  await client.sendCommand(call_id, { type: "hangup" });
  await expectBye(caller, 16);

  caller.sendResponse(invite, 200, createSdp(4000));

  assert.equal((await caller.takeRequest("ACK")).getHeader("CSeq"), invite.getHeader("CSeq").replace("INVITE", "ACK"));
});

test("a BYE during a slow handoff ends the leg with its own time and cause", async () => {
  const drainedPort = allocatePorts();
  const drained = await fixture.startAdapter(drainedPort, { peers });
  const { dialog, leg_id } = await answerInboundCall("119", peer, drainedPort);
  // The instance learns of the other one from its next heartbeat.
  await setTimeout(1500);
  adapter.sendSignal("SIGSTOP");
  const exit = drained.stop();
  try {
    await waitUntil("the handoff has begun", () => {
      dialog.sendRequest("OPTIONS");
      return peer.messages.some((next) => next.text.startsWith("SIP/2.0 500") && next.text.includes(dialog.callId));
    });
    const sentAtMs = Date.now();
    dialog.sendRequest("BYE", "", ["Reason: Q.850;cause=31"]);
    await peer.takeMessage(
      "SIP/2.0 200",
      (next) => next.text.includes(dialog.callId) && next.getHeader("CSeq").endsWith("BYE"),
    );
    const answeredAtMs = Date.now();

    const { data } = await waitForEvent(leg_id, "leg.hangup");
    assert.deepEqual([data.cause, data.hung_up_by, data.estimated], [31, "phone", false]);
    const endedAtMs = Date.parse(data.ended_at);
    assert.ok(endedAtMs >= sentAtMs - 200 && endedAtMs <= answeredAtMs + 200, `${endedAtMs - sentAtMs} ms`);
  } finally {
    adapter.sendSignal("SIGCONT");
  }
  await exit;
});

test("a drain moves every established dialog to another instance, and changes no bill", async () => {
  // A malformed INVITE can create its call after that test's cleanup. It would ring until the drain's timeout.
  const { calls } = await client.getSnapshot();
  await Promise.allSettled(calls.map(({ call_id }) => client.sendCommand(call_id, { type: "hangup" })));
  const { caller, agent, leg_id, agentLegId } = await connectCall("114");
  const ended = await answerInboundCall("115");
  const ringing = peer.createDialog(adapterPort, "116");
  ringing.sendRequest("INVITE", createSdp(4000));
  await ringing.takeResponse(180);
  const successorPort = allocatePorts();
  await fixture.startAdapter(successorPort, { peers, dialog_check_interval: "3s" });

  const exit = adapter.stop();

  const refresh = await ended.dialog.takeRequest("INVITE");
  assert.equal(refresh.getHeader("Contact"), `<sip:callswitch@127.0.0.1:${successorPort}>`);
  ended.dialog.sendResponse(refresh, 481);
  assert.match(await caller.acceptInvite(createSdp(4000)), /m=audio 5000 [^]*a=sendrecv/);
  assert.match(await agent.acceptInvite(createSdp(5000)), /m=audio 4000 [^]*a=sendrecv/);
  const refused = peer.createDialog(adapterPort, "117");
  refused.sendRequest("INVITE", createSdp(4000));
  await refused.takeResponse(503);
  ringing.sendRequest("CANCEL");
  await ringing.takeResponse(487);
  await exit;
  assert.deepEqual([listEvents(leg_id, "leg.hangup"), listEvents(agentLegId, "leg.hangup")], [[], []]);
  assert.equal((await waitForEvent(ended.leg_id, "leg.hangup")).data.cause, 16);

  // The caller has lost its dialog without a BYE, which the periodic check finds.
  caller.sendResponse(await caller.takeRequest("OPTIONS"), 481);
  await expectBye(agent, 16);
  const { data } = await waitForEvent(leg_id, "leg.hangup");
  assert.deepEqual([data.cause, data.hung_up_by, data.estimated], [41, "phone", false]);
});
