import assert from "node:assert/strict";
import { test } from "node:test";
import { CommandSocket } from "../../src/client/command-socket.js";
import { openStream, type Transport } from "../../src/client/event-stream.js";
import { sendRequest } from "../../src/client/http.js";
import type { Control } from "../../src/client/model.js";
import { waitUntil } from "../../src/wait.js";
import { Application } from "../support/application.js";

export function registerCredentialTests(api: Application): void {
  const { cluster } = api;
  const getAnonymousStatus = async (path: string, method = "GET") =>
    (await sendRequest(method, cluster.getNode("gateway-2").url + path, {})).status;
  const createTicket = (issuer: Application, path: string, fields = {}) =>
    issuer.requireSuccess<{ path: string; ticket: string }>("POST", "/v1/tickets", { path, ...fields });

  test("a ticket allows only GET of its path and filter, until it expires", async () => {
    const { path, ticket } = await createTicket(api, "/v1/snapshot?agent_ids=a1");
    assert.equal(await getAnonymousStatus(path), 200);
    for (const otherPath of [
      `${path}&agent_ids=a2`,
      `${path}x`,
      `/v1/snapshot?ticket=${ticket}`,
      `/v1/snapshot?agent_ids=a1,a2&ticket=${ticket}`,
      `/v1/subscriptions?agent_ids=a1&ticket=${ticket}`,
    ]) {
      assert.equal(await getAnonymousStatus(otherPath), 401, otherPath);
    }
    await api.requireSuccess("PUT", "/v1/subscriptions/ticketed", {});
    assert.equal(await getAnonymousStatus((await createTicket(api, "/v1/subscriptions/ticketed")).path, "DELETE"), 401);

    assert.equal((await api.sendRequest("POST", "/v1/tickets", { path: "/v1/events", ttl_seconds: 3601 })).status, 400);
    const expiring = await createTicket(api, "/v1/snapshot", { ttl_seconds: 1 });
    await waitUntil("the ticket's expiry", async () => (await getAnonymousStatus(expiring.path)) === 401, 30_000);
  });

  test("a ticket acknowledges only its own partition", async (context) => {
    await api.requireSuccess("PUT", "/v1/subscriptions/ticketed-partitions", { partitions: 2 });
    const { path } = await createTicket(api, "/v1/subscriptions/ticketed-partitions/events?partition=0");
    const controls: Control[] = [];
    const stream = await openStream(
      "websocket",
      api.url + path,
      {},
      { onEvent() {}, onControl: (control) => controls.push(control) },
    );
    context.after(() => stream.close());
    const { consumer_epoch, after_offset } = await waitUntil("the ready message", () => controls[0]);
    stream.sendMessage!({ type: "ack", partition: 1, consumer_epoch, offset: after_offset });
    assert.equal(
      (await waitUntil("the refusal", () => controls.find(({ type }) => type === "error"))).code,
      "forbidden",
    );
    stream.sendMessage!({ type: "ack", partition: 0, consumer_epoch, offset: after_offset });
    await waitUntil("the confirmation", () => controls.some(({ type }) => type === "acked"));
  });

  test("a stream ends when its ticket expires", async () => {
    const readControls = async (transport: Transport) => {
      const { path } = await createTicket(api, "/v1/events", { ttl_seconds: 2 });
      const controls: Control[] = [];
      let closed = false;
      const listener = { onEvent() {}, onControl: (control: Control) => controls.push(control) };
      const stream = await openStream(transport, api.url + path, {}, listener);
      void stream.closed.then(() => (closed = true));
      await waitUntil(`the end of the ${transport} stream`, () => closed, 30_000).finally(() => stream.close());
      return controls;
    };
    for (const controls of await Promise.all([readControls("sse"), readControls("websocket")])) {
      assert.deepEqual(
        [controls[0]?.type, controls.at(-1)?.type, controls.at(-1)?.code],
        ["ready", "closing", "unauthorized"],
      );
    }
  });

  test("a token reaches no operation of the OpenAPI document that needs another scope", async () => {
    type Operation = { security?: { token?: string[] }[] };
    const { paths } = await api.requireSuccess<{ paths: Record<string, Record<string, Operation>> }>(
      "GET",
      "/openapi.json",
    );
    const { call_id } = await api.createCall();
    for (const scope of ["metrics", "events", "commands", "trunk", "admin"]) {
      const application = await api.createApplication([scope]);
      for (const [template, operations] of Object.entries(paths)) {
        if (!template.startsWith("/v1/")) continue;
        const path = template.replace("{call_id}", call_id).replace(/{\w+}/, "absent");
        for (const [method, { security = [] }] of Object.entries(operations)) {
          if (method === "parameters" || security.some(({ token }) => token?.length === 0 || token?.includes(scope)))
            continue;
          const { status } = await application.sendRequest(method.toUpperCase(), path);
          assert.equal(status, 403, `${scope}: ${method} ${path}`);
        }
      }
    }
  });

  test("revocation ends a token's streams, sockets and tickets on every node, and not its successor's", async (context) => {
    const scopes = ["events", "commands"];
    const created = await api.sendRequest<{ token_id: string; token: string }>("POST", "/v1/tokens", {
      application: "rotated",
      scopes,
    });
    const revoked = new Application(cluster, "gateway-3", created.body.token);
    const successor = await api.createApplication(scopes, "rotated");
    await revoked.requireSuccess("PUT", "/v1/subscriptions/rotated", {});
    const { path } = await createTicket(revoked, "/v1/snapshot");
    assert.equal(await getAnonymousStatus(path), 200);
    let closedStreamCount = 0;
    for (const transport of ["sse", "websocket"] as const) {
      void (await revoked.openStream(transport, "/v1/events")).closed.then(() => closedStreamCount++);
    }
    const stream = await successor.openStream("sse", "/v1/subscriptions/rotated/events");
    context.after(() => stream.close());
    const socket = new CommandSocket(cluster.getNode("switch-2").url, revoked.token, 30_000);
    const message = { command: { type: "originate", to: "100", trunk: "manual", request_id: "rotated" } };
    assert.equal((await socket.sendMessage(message)).status, 200);

    await api.sendRequest("DELETE", `/v1/tokens/${created.body.token_id}`);
    for (const node of cluster.file.nodes) {
      await waitUntil(
        `401 from ${node.id}`,
        async () => (await revoked.useNode(node.id).sendRequest("GET", "/v1/cluster")).status === 401,
        30_000,
      );
    }
    await waitUntil("the end of the token's connections", () => closedStreamCount === 2 && socket.isClosed(), 30_000);
    assert.equal(await getAnonymousStatus(path), 401);
    const event = await successor.waitForResultEvent(await successor.createCall());
    assert.deepEqual((await stream.readThrough(event.offset)).at(-1), event);
  });
}
