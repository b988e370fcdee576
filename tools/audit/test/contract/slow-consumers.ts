import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import { createHeaders } from "../../src/client/http.js";
import type { Control } from "../../src/client/model.js";
import { waitUntil } from "../../src/wait.js";
import type { Application } from "../support/application.js";

/** Returns a paused WebSocket whose backlog has filled the gateway's buffers. */
async function openBlockedSocket(api: Application) {
  const { call_id } = await api.createCall();
  const path = `/v1/subscriptions/${randomUUID()}`;
  await api.requireSuccess("PUT", path, { filter: { call_ids: [call_id] } });
  const socket = new WebSocket(`${api.url}${path}/events`, { headers: createHeaders(api) });
  const messages: Control[] = [];
  socket.on("message", (data: Buffer) => messages.push(JSON.parse(data.toString()) as Control));
  await once(socket, "message");
  socket.pause();
  const command = { type: "set_attributes", attributes: { note: "x".repeat(30_000) } };
  await waitUntil("a blocked stream", async () => {
    await Promise.all(Array.from({ length: 10 }, () => api.runCommand(call_id, command)));
    return /^callswitch_delivery_blocked_streams [1-9]/m.test(await api.requireSuccess<string>("GET", "/metrics"));
  });
  return { path, socket, messages };
}

export function registerSlowConsumerTests(api: Application): void {
  test("a consumer that is behind, and still acknowledges, is told that it is superseded", async () => {
    const { path, socket, messages } = await openBlockedSocket(api);
    const closed = once(socket, "close");
    (await api.openStream("sse", `${path}/events`)).close();
    for (let seconds = 0; seconds < 6; seconds++) {
      socket.send(JSON.stringify({ consumer_epoch: messages[0]!.consumer_epoch, offset: messages[0]!.after_offset }));
      await sleep(1000);
    }
    socket.on("message", () => socket.ping());
    socket.resume();
    assert.equal((await closed)[0], 1000);
    assert.equal(messages.at(-1)!.type, "superseded");
  });

  test("a consumer that is behind gets a pong for its last ping", async (context) => {
    const { socket } = await openBlockedSocket(api);
    context.after(() => socket.terminate());
    let lastPong = "";
    socket.on("pong", (data) => (lastPong = data.toString()));
    for (const payload of ["first", "second", "last"]) socket.ping(payload);
    await api.createCall();
    socket.resume();
    await waitUntil("the last pong", () => lastPong === "last", 20_000);
  });
}
