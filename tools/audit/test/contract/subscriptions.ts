import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { createMatcher } from "../../src/checker/filter-model.js";
import type { Transport } from "../../src/client/event-stream.js";
import type { Filter, Snapshot } from "../../src/client/model.js";
import { type Application, assertProblem } from "../support/application.js";

/** Creates a subscription with four matching events, which alternate between two calls. */
async function createBacklog(api: Application) {
  const queue = randomUUID();
  const path = `/v1/subscriptions/${queue}`;
  await api.requireSuccess("PUT", path, { filter: { queues: [queue] } });
  const replies = [await api.createCall({ queue }), await api.createCall({ queue })];
  for (const { call_id, leg_id } of [...replies])
    replies.push(await api.runCommand(call_id, { type: "answer", leg_id }));
  const events = await Promise.all(replies.map((reply) => api.waitForResultEvent(reply)));
  return { path, queue, events, offsets: events.map((event) => event.offset) as [number, number, number, number] };
}

function registerStreamTests(api: Application, transport: Transport): void {
  test(`${transport}: a stream resumes after the cursor on any gateway, and the cursor never moves back`, async () => {
    const { path, queue, events, offsets } = await createBacklog(api);
    const first = await api.openStream(transport, `${path}/events`);
    assert.deepEqual(await first.readThrough(offsets[3]), events);
    first.close();
    for (const offset of [offsets[1], offsets[0]]) {
      await api
        .useNode("gateway-2")
        .requireSuccess("POST", `${path}/acks`, { consumer_epoch: first.ready.consumer_epoch, offset });
    }
    assert.equal((await api.requireSuccess("PUT", path, { filter: { queues: [queue] } })).acked_offset, offsets[1]);
    const second = await api.useNode("gateway-3").openStream(transport, `${path}/events`);
    assert.deepEqual(await second.readThrough(offsets[3]), events.slice(2));
    await assert.rejects(api.openStream(transport, `${path}/events?after_offset=${offsets[0]}`), /409 cursor_conflict/);
    for (const offset of [String(Number.MAX_SAFE_INTEGER), "-1", "abc"]) {
      await assert.rejects(api.openStream(transport, `${path}/events?after_offset=${offset}`), /400 invalid_request/);
    }
    const { consumer_epoch } = second.ready;
    assertProblem(
      await api.sendRequest("POST", `${path}/acks`, { consumer_epoch, offset: Number.MAX_SAFE_INTEGER }),
      400,
      "invalid_request",
    );
    const unrelated = await api.waitForResultEvent(await api.createCall());
    await api.requireSuccess("POST", `${path}/acks`, { consumer_epoch, offset: unrelated.offset });
    assert.equal((await api.openStream(transport, `${path}/events?after_offset=${offsets[3]}`)).ready.type, "ready");
  });

  test(`${transport}: a connection, a seek and a delete each supersede the consumer`, async () => {
    const { path, events, offsets } = await createBacklog(api);
    const operations = [
      () => api.useNode("gateway-2").openStream(transport, `${path}/events`),
      () => api.requireSuccess("POST", `${path}/seek`, { offset: 0 }),
      () => api.requireSuccess("DELETE", path).then(() => api.requireSuccess("PUT", path, {})),
    ];
    for (const runOperation of operations) {
      const stream = await api.openStream(transport, `${path}/events`);
      assert.deepEqual(await stream.readThrough(offsets[3]), events);
      await runOperation();
      await stream.waitForControl("superseded");
      await stream.closed;
      assert.equal(
        (
          await api.sendRequest("POST", `${path}/acks`, {
            consumer_epoch: stream.ready.consumer_epoch,
            offset: offsets[3],
          })
        ).status,
        409,
      );
    }
  });

  test(`${transport}: the events of an acknowledged call are not sent again`, async () => {
    const { path, events, offsets } = await createBacklog(api);
    const steps = [
      [events[1]!, events],
      [events[0]!, [events[0], events[2]]],
    ] as const;
    for (const [{ call_id }, expectedEvents] of steps) {
      const stream = await api.openStream(transport, `${path}/events`);
      assert.deepEqual(await stream.readThrough(offsets[3]), expectedEvents);
      const ack = { consumer_epoch: stream.ready.consumer_epoch, calls: { [call_id]: 2 } };
      stream.sendMessage?.(ack);
      await (stream.sendMessage
        ? stream.waitForControl("acked")
        : api.useNode("gateway-2").requireSuccess("POST", `${path}/acks`, ack));
    }
    assert.equal((await api.requireSuccess("GET", path)).acked_offset, offsets[3]);
  });

  test(`${transport}: filters follow joins and splits, live and from every offset`, async () => {
    const label = randomUUID();
    const first = await api.createAnsweredCall({ queue: "other" });
    const second = await api.createAnsweredCall({ queue: label, agent_id: label, interaction_id: label });
    const { offset: startOffset } = await api.waitForResultEvent(first);
    const filters: Filter[] = [
      {},
      { call_ids: [second.call_id] },
      { interaction_ids: [label] },
      { queues: [label] },
      { agent_ids: [label, "none"] },
      { interaction_ids: [label], types: ["leg.hangup", "call.split"] },
    ];
    const openFiltered = (filter: Filter, offset: number) =>
      api.openStream(
        transport,
        `/v1/events?heartbeat_ms=100&after_offset=${offset}${Object.entries(filter)
          .map(([key, values]) => `&${key}=${String(values)}`)
          .join("")}`,
      );
    const liveStreams = await Promise.all(filters.map((filter) => openFiltered(filter, startOffset)));
    const joined = await api.runCommand(first.call_id, { type: "bridge", other_call_id: second.call_id });
    const split = await api.runCommand(joined.call_id, { type: "blind_transfer", leg_id: first.leg_id, to: "3" });
    const { offset: endOffset } = await api.waitForResultEvent(
      await api.runCommand(split.successors[0]!, { type: "hangup" }),
    );
    const feed = await liveStreams[0]!.readThrough(endOffset);
    assert.equal(feed.length, endOffset - startOffset);
    for (const [index, filter] of filters.entries()) {
      const expectedEvents = feed.filter(createMatcher(filter));
      assert.deepEqual(await liveStreams[index]!.readThrough(endOffset), expectedEvents);
      await Promise.all(
        feed.map(async ({ offset }) => {
          const stream = await openFiltered(filter, offset - 1);
          assert.deepEqual(
            await stream.readThrough(endOffset),
            expectedEvents.filter((event) => event.offset >= offset),
          );
          stream.close();
        }),
      );
      liveStreams[index]!.close();
    }
  });
}

export function registerSubscriptionTests(api: Application): void {
  registerStreamTests(api, "sse");
  registerStreamTests(api, "websocket");

  test("Last-Event-ID overrides after_offset, and events and heartbeats have offsets as ids", async () => {
    const { path, offsets } = await createBacklog(api);
    const unrelated = await api.waitForResultEvent(await api.createCall());
    const stream = await api.openStream("sse", `${path}/events?after_offset=${offsets[0]}`, {
      "last-event-id": offsets[2],
    });
    assert.ok(Number((await stream.waitForControl("heartbeat")).id) >= unrelated.offset);
    assert.deepEqual(stream.eventIds, [String(offsets[3])]);
  });

  test("a snapshot and a journal page agree with the stream", async () => {
    const { queue, events, offsets } = await createBacklog(api);
    const snapshot = await api.requireSuccess<Snapshot>("GET", `/v1/snapshot?queues=${queue}`);
    assert.ok(snapshot.offset >= offsets[3]);
    assert.deepEqual(
      snapshot.calls.map((call) => [call.call_id, call.sequence]),
      events.slice(2).map((event) => [event.call_id, 2]),
    );
    assert.deepEqual(
      (await api.requireSuccess("GET", `/v1/calls/${events[0]!.call_id}/events?after_sequence=1`)).events,
      [events[2]],
    );
  });

  test("an application cannot use another's subscription", async () => {
    const [owner, other] = [await api.createApplication(["events"], "owner"), await api.createApplication(["events"])];
    const path = "/v1/subscriptions/private";
    const created = await owner.requireSuccess("PUT", path, { start: "earliest" });
    const offset = Number(created.acked_offset) + 1;
    const requests: [string, string, object?][] = [
      ["GET", ""],
      ["GET", "/events"],
      ["POST", "/acks", { consumer_epoch: 1, offset }],
      ["POST", "/seek", { offset }],
      ["DELETE", ""],
    ];
    for (const [method, suffix, body] of requests) {
      assert.equal((await other.sendRequest(method, path + suffix, body)).status, 404);
      assert.ok(
        [400, 403, 404].includes((await other.sendRequest(method, `${path}${suffix}?application=owner`, body)).status),
      );
    }
    assert.equal((await other.sendRequest("GET", "/v1/subscriptions?application=*")).status, 403);
    await other.requireSuccess("PUT", path, { filter: { queues: ["other"] } });
    const current = await owner.requireSuccess("GET", path);
    assert.deepEqual(
      [current.filter, current.acked_offset, current.consumer_epoch],
      [created.filter, created.acked_offset, created.consumer_epoch],
    );
  });
}
