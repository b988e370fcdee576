import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { sendRequest } from "../../src/client/http.js";
import type { Command } from "../../src/client/model.js";
import { type Application, assertProblem } from "../support/application.js";
import { createUuidV7 } from "../support/load.js";

const CREATION = { type: "originate", to: "100", trunk: "manual" };

export function registerRequestTests(api: Application): void {
  test("a retry returns the original outcome after joins, a split and the hangup", async () => {
    const [first, second] = [await api.createAnsweredCall(), await api.createAnsweredCall()];
    const unhold = { type: "unhold", leg_id: second.leg_id, request_id: "rejected" };
    const hold = { type: "hold", leg_id: second.leg_id, request_id: "accepted" };
    const bridge = { type: "bridge", other_call_id: second.call_id, request_id: "bridge" };
    const rejection = await api.sendCommand(second.call_id, unhold);
    assertProblem(rejection, 409, "invalid_state");
    const held = await api.runCommand(second.call_id, hold);
    assertProblem(await api.sendCommand(second.call_id, { ...hold, type: "mute" }), 422, "request_id_conflict");
    const joined = await api.runCommand(first.call_id, bridge);
    const { successors } = await api.runCommand(joined.call_id, {
      type: "blind_transfer",
      leg_id: second.leg_id,
      to: "3",
    });
    await api.runCommand(successors[0]!, { type: "hangup" });
    for (const callId of [second.call_id, joined.call_id, ...successors])
      assert.deepEqual(await api.runCommand(callId, hold), held);
    for (const callId of [first.call_id, joined.call_id, ...successors])
      assert.deepEqual(await api.runCommand(callId, bridge), joined);
    for (const callId of [second.call_id, joined.call_id, ...successors])
      assert.deepEqual((await api.sendCommand(callId, unhold)).body, rejection.body);
    assertProblem(await api.sendCommand(successors[0]!, { type: "hangup" }), 409, "call_ended");
  });

  test("a successor repeats its lineage's latest 128 outcomes, and expires an earlier UUIDv7", async () => {
    const { call_id: sourceId } = await api.createCall();
    const createUpdate = () => ({ type: "set_attributes", attributes: { key: 1 }, request_id: createUuidV7() });
    const runUpdates = (callId: string, updates: Command[]) =>
      Promise.all(updates.map((update) => api.runCommand(callId, update)));
    const first = createUpdate();
    const firstResult = await api.runCommand(sourceId, first);
    await runUpdates(sourceId, Array.from({ length: 100 }, createUpdate));
    const latest = Array.from({ length: 128 }, createUpdate);
    const latestResults = await runUpdates(sourceId, latest);
    const joined = await api.runCommand((await api.createCall()).call_id, { type: "bridge", other_call_id: sourceId });
    assert.deepEqual(await runUpdates(joined.call_id, latest), latestResults);
    assertProblem(await api.sendCommand(joined.call_id, first), 410, "request_expired", "expired");
    assert.deepEqual(await api.runCommand(sourceId, first), firstResult);
    await api.runCommand(joined.call_id, createUpdate());
  });

  test("a creation's UUIDv7 that is over 24 hours ahead is invalid", async () => {
    const request_id = createUuidV7(Date.now() + 26 * 3_600_000);
    assertProblem(await api.sendRequest("POST", "/v1/calls", { ...CREATION, request_id }), 400, "invalid_request");
  });

  test("a creation's id belongs to one application, in the body or the header, whatever the key order", async () => {
    const request_id = randomUUID();
    const call = await api.createCall({ request_id, attributes: { a: 1, b: { x: 1, y: 2 } } });
    const body = { attributes: { b: { y: 2, x: 1 }, a: 1 }, ...CREATION };
    for (const key of [request_id, `"${request_id}"`]) {
      assert.deepEqual((await api.sendRequest("POST", "/v1/calls", body, { "idempotency-key": key })).body, call);
    }
    const other = await api.createApplication(["commands"]);
    assert.notEqual((await other.createCall({ request_id })).call_id, call.call_id);
  });

  test("a UUIDv7 that is older than 24 hours is expired", async () => {
    const request_id = createUuidV7(Date.now() - 26 * 3_600_000);
    assertProblem(
      await api.sendRequest("POST", "/v1/calls", { ...CREATION, request_id }),
      410,
      "request_expired",
      "expired",
    );
  });

  test("an invalid body is a 400 problem document", async (context) => {
    const invalidFields = [
      { request_id: undefined },
      { request_id: "" },
      { request_id: "r".repeat(129) },
      { request_id: 5 },
      { type: "hold" },
      { type: "unknown" },
      { to: undefined },
      { to: {} },
      { attributes: [] },
      { ring_timeout_ms: -1 },
      { ring_timeout_ms: 1e30 },
      { max_duration_ms: 1.5 },
    ];
    const bodies = [
      "",
      "{",
      "[]",
      "null",
      "{}{}",
      "[".repeat(5000),
      Buffer.from([0xff, 0xfe, 0, 0, 1]),
      ...invalidFields.map((fields) => JSON.stringify({ ...CREATION, request_id: "invalid", ...fields })),
    ];
    for (const body of bodies) {
      await context.test(JSON.stringify(body).slice(0, 140), async () => {
        const reply = await api.sendRequest("POST", "/v1/calls", body);
        assertProblem(reply, 400, "invalid_request");
        assert.match(reply.headers["content-type"]!, /^application\/problem\+json/);
      });
    }
  });

  test("an unknown call is 404 on every route", async () => {
    const call = await api.createCall();
    for (const id of ["unknown", `${call.call_id}zzz`, randomUUID()]) {
      const replies = [
        await api.sendRequest("GET", `/v1/calls/${id}`),
        await api.sendRequest("GET", `/v1/calls/${id}/events`),
        await api.sendCommand(id, { type: "hangup" }),
        await api.sendCommand(call.call_id, { type: "bridge", other_call_id: id }),
        await api.sendRequest("POST", `/v1/calls/${id}/signals`, {
          leg_id: `${id}-1`,
          signal_sequence: 1,
          type: "answer",
        }),
      ];
      for (const reply of replies) assertProblem(reply, 404, "call_not_found");
    }
  });

  test("the limits on requests, attributes and legs hold", async () => {
    const { call_id } = await api.createCall({
      request_id: "r".repeat(128),
      attributes: { first: "x".repeat(30_000) },
    });
    for (const size of [3000, 66_000, 1_000_000]) {
      assertProblem(
        await api.sendCommand(call_id, { type: "set_attributes", attributes: { second: "x".repeat(size) } }),
        413,
        "request_too_large",
      );
    }
    const large = await api.createCall();
    await Promise.all(Array.from({ length: 249 }, () => api.runCommand(large.call_id, { type: "dial", to: "1" })));
    assertProblem(await api.sendCommand(large.call_id, { type: "dial", to: "1" }), 409, "invalid_state");
    assertProblem(
      await api.sendCommand(call_id, { type: "conference", other_call_id: large.call_id }),
      409,
      "invalid_state",
    );
    assert.equal((await api.runCommand(large.call_id, { type: "hangup" })).sequence, 501);
  });

  test("each route needs a valid token with its scope", async () => {
    const { call_id, leg_id } = await api.createCall();
    const routes: [string, string, string, object?][] = [
      ["events", "GET", "/v1/snapshot"],
      ["events", "GET", `/v1/calls/${call_id}/events`],
      ["events", "PUT", "/v1/subscriptions/scoped", {}],
      ["commands", "POST", "/v1/calls", { ...CREATION, request_id: "scoped" }],
      ["commands", "POST", `/v1/calls/${call_id}/commands`, { type: "mute", leg_id, request_id: "scoped" }],
      ["trunk", "POST", "/v1/calls", { ...CREATION, type: "incoming", request_id: "scoped" }],
      ["trunk", "POST", `/v1/calls/${call_id}/signals`, { type: "answer", leg_id, signal_sequence: 1 }],
      ["admin", "POST", "/v1/nodes/switch-1/undrain"],
      ["admin", "GET", "/v1/tokens"],
    ];
    for (const scope of ["events", "commands", "trunk", "admin"]) {
      const application = await api.createApplication([scope]);
      for (const [requiredScope, method, path, body] of routes) {
        assert.equal(
          (await application.sendRequest(method, path, body)).status,
          scope === requiredScope ? 200 : 403,
          `${scope}: ${path}`,
        );
      }
    }
    for (const [, method, path, body] of routes) {
      for (const token of [undefined, "wrong"]) {
        const reply = await sendRequest(method, api.url + path, { token, body });
        assert.deepEqual([reply.status, reply.body.outcome], [401, "refused"]);
      }
    }
  });

  test("a new token works on every node at once", async () => {
    for (const node of api.cluster.file.nodes) {
      await (await api.useNode("switch-1").createApplication(["commands"])).useNode(node.id).createCall();
    }
  });
}
