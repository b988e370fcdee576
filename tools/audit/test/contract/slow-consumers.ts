import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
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

/** Returns the bytes in the kernel's queues at both ends of the local TCP connection between two ports. */
function readQueuedBytes(ports: number[]): number {
  const parseHexPair = (field: string) => field.split(":").map((digits) => parseInt(digits, 16));
  return ["/proc/net/tcp", "/proc/net/tcp6"]
    .filter((path) => existsSync(path))
    .flatMap((path) => readFileSync(path, "utf8").trim().split("\n").slice(1))
    .map((line) => line.trim().split(/\s+/))
    .filter((fields) => fields.slice(1, 3).every((address) => ports.includes(parseHexPair(address)[1]!)))
    .flatMap((fields) => parseHexPair(fields[4]!))
    .reduce((sum, byteCount) => sum + byteCount, 0);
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

  test("a consumer with few events behind its full socket is blocked until it has read them", async (context) => {
    const eventBytes = 24_000;
    const { call_id } = await api.createAnsweredCall();
    await api.waitForJournal(call_id, "leg.answered");
    const path = `/v1/subscriptions/${randomUUID()}`;
    await api.requireSuccess("PUT", path, { filter: { call_ids: [call_id] } });
    const readSubscription = () => api.requireSuccess<{ blocked: boolean; client_address?: string }>("GET", path);
    const socket = new WebSocket(`${api.url}${path}/events`, { headers: createHeaders(api) });
    context.after(() => socket.terminate());
    await once(socket, "message");
    socket.pause();
    const clientAddress = await waitUntil("client_address", async () => (await readSubscription()).client_address);
    const ports = [api.url, clientAddress].map((address) => Number(address.split(":").at(-1)));
    const observer = await api.openStream("sse", `/v1/events?call_ids=${call_id}`);
    context.after(() => observer.close());

    // The client buffers its first events outside the kernel. After those, the socket is full once it accepts none of two events.
    let queuedBytes = 0;
    for (let eventCount = 0, unsentCount = 0; unsentCount < 2; eventCount++) {
      const command = { type: "set_attributes", attributes: { eventCount }, user_data: "x".repeat(eventBytes) };
      const { sequence } = await api.runCommand(call_id, command);
      while (observer.events.at(-1)?.sequence !== sequence) await sleep(2, undefined, { signal: context.signal });
      const previousBytes = queuedBytes;
      queuedBytes = Math.max(previousBytes, readQueuedBytes(ports));
      unsentCount = eventCount < 8 || queuedBytes > previousBytes + eventBytes / 2 ? 0 : unsentCount + 1;
    }
    await waitUntil("blocked", async () => (await readSubscription()).blocked);
    socket.resume();
    await waitUntil("the end of blocked", async () => !(await readSubscription()).blocked);
  });
}
