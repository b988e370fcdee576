import assert from "node:assert/strict";
import { readdirSync, readFileSync, rmSync, statSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { sendRequest } from "../../src/client/http.js";
import { waitUntil } from "../../src/wait.js";
import { type Application, assertProblem } from "../support/application.js";
import { isRunning, runCli } from "../support/cluster.js";

export function registerOperationTests(api: Application): void {
  const { cluster } = api;

  test("cluster.json is private, and every node in it is ready", async () => {
    assert.equal(statSync(cluster.filePath).mode & 0o777, 0o600);
    assert.equal(cluster.file.nodes.length, 6);
    for (const node of cluster.file.nodes) {
      for (const path of ["/healthz", "/readyz", "/metrics"])
        assert.equal((await sendRequest("GET", node.url + path, {})).status, 200);
    }
  });

  test("a drained node owns no call", async () => {
    const { call_id } = await api.createCall();
    const before = await api.readCall(call_id);
    await api.requireSuccess("POST", `/v1/nodes/${String(before.owner)}/drain`);
    const { nodes } = await api.requireSuccess<{ nodes: { id: string; call_count: number }[] }>("GET", "/v1/cluster");
    assert.equal(nodes.find((node) => node.id === before.owner)!.call_count, 0);
    const after = await api.readCall(call_id);
    assert.ok(after.owner !== before.owner && Number(after.epoch) > Number(before.epoch));
    await runCli("undrain", String(before.owner), "--data-dir", cluster.directory);
  });

  test("an outcome survives the loss of its owner's disk", async () => {
    const { call_id } = await api.createCall();
    const dial = { type: "dial", to: "2", request_id: "dial" };
    const reply = await api.runCommand(call_id, dial);
    const owner = cluster.getNode(String((await api.readCall(call_id)).owner));
    await cluster.killNode(owner);
    assert.deepEqual(await api.runCommand(call_id, dial), reply);
    rmSync(owner.data_dir, { recursive: true });
    await cluster.restartNode(owner);
    assert.deepEqual(await api.useNode(owner.id).runCommand(call_id, dial), reply);
  });

  test("a switch node without a majority reports calls as offline and refuses commands", async () => {
    const { call_id } = await api.createCall();
    const url = `${cluster.getNode("switch-1").url}/v1/calls/${call_id}`;
    await cluster.runWhilePaused(["switch-2", "switch-3"], async () => {
      await waitUntil("the status offline", async () => (await sendRequest("GET", url, api)).body.status === "offline");
      const body = { type: "hangup", request_id: "refused" };
      assertProblem(
        await sendRequest("POST", `${url}/commands`, { token: api.token, body }),
        503,
        "call_offline",
        "refused",
      );
    });
    assert.equal((await api.runCommand(call_id, { type: "start_recording" })).sequence, 2);
  });

  test("without the feed, an EventSource is told to retry, calls continue, and their journals are not 404", async () => {
    const gateways = ["gateway-2", "gateway-3"].map((nodeId) => cluster.getNode(nodeId));
    const stream = await api.openStream("sse", "/v1/events");
    for (const node of gateways) process.kill(node.pid, "SIGSTOP");
    await stream.waitForControl("closing");
    assert.equal((await api.openStream("sse", "/v1/events")).ready.type, "closing");
    const call = await api.createCall();
    await cluster.runWhilePaused(["switch-1", "switch-2", "switch-3"], async () => {
      for (const node of gateways) process.kill(node.pid, "SIGCONT");
      await api.requireSuccess("GET", "/v1/snapshot");
      const journal = await sendRequest("GET", `${api.url}/v1/calls/${call.call_id}/events`, api);
      // An owner that had not yet noticed the pause has sent the event to the paused leader, which may commit it now.
      if (journal.status === 200)
        assert.deepEqual(
          (journal.body.events as { type: string }[]).map(({ type }) => type),
          ["call.created"],
        );
      else assertProblem(journal, 503, "call_offline", "refused");
      // The feed has no event of this id in either case, and cannot tell it from an unpublished call.
      const unknownJournal = await sendRequest("GET", `${api.url}/v1/calls/c0-1/events`, api);
      assertProblem(unknownJournal, 503, "call_offline", "refused");
    });
    assert.equal((await api.waitForResultEvent(call)).type, "call.created");
  });

  test("sensitive digits reach no file, and up stops every node and reuses their data", async () => {
    const cardNumber = "4929173650284417";
    const call = await api.createAnsweredCall();
    await api.runCommand(call.call_id, { type: "gather", leg_id: call.leg_id, max_digits: 16, sensitive: true });
    for (const [index, digit] of [...cardNumber].entries()) await api.sendSignal(call, index + 2, "dtmf", { digit });
    const journal = await api.waitForJournal(call.call_id, "gather.finished");
    assert.equal(journal.map((event) => event.data.digit ?? event.data.digits).join(""), "X".repeat(32));
    await cluster.stop("SIGINT");
    assert.deepEqual(
      cluster.file.nodes.filter((node) => isRunning(node.pid)),
      [],
    );
    const paths = readdirSync(cluster.directory, { recursive: true, withFileTypes: true })
      .filter((entry) => entry.isFile())
      .map((entry) => join(entry.parentPath, entry.name));
    assert.ok(paths.some((path) => readFileSync(path).includes("X".repeat(16))));
    assert.deepEqual(
      paths.filter((path) => readFileSync(path).includes(cardNumber.slice(0, 8))),
      [],
    );
    await cluster.start();
    assert.deepEqual(await api.waitForJournal(call.call_id, "gather.finished"), journal);
  });
}
