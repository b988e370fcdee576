import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { openRequest, readReply } from "../src/client/http.js";
import { waitUntil } from "../src/wait.js";
import { Application, assertProblem } from "./support/application.js";
import { Cluster } from "./support/cluster.js";

const SETTINGS = [
  "quotas.max_connections=8",
  "quotas.max_requests_per_second=5",
  "internal.shard.limits.soft_backlog_bytes=200000",
  "internal.shard.limits.hard_backlog_bytes=400000",
];

const cluster = new Cluster();
const api = new Application(cluster);
before(() => cluster.start("--shards=1", ...SETTINGS.map((setting) => `--set=${setting}`)));
after(() => cluster.remove());

test("a command above its application's request rate has no effect, and other applications continue", async () => {
  const { call_id } = await api.createCall();
  const limited = await api.createApplication(["commands"]);
  const command = { type: "set_attributes", attributes: { key: 1 } };
  let lastSequence = 1;
  const refusal = await waitUntil("a refusal", async () => {
    const reply = await limited.sendCommand(call_id, command);
    if (reply.status === 200) lastSequence++;
    return reply.status !== 200 && reply;
  });
  assertProblem(refusal, 429, "overloaded", "refused");
  const other = await api.createApplication(["commands"]);
  assert.equal((await other.runCommand(call_id, command)).sequence, lastSequence + 1);
});

test("an application's connections are limited until it closes some", async () => {
  const limited = (await api.createApplication(["events"])).useNode("gateway-2");
  const openStream = () => limited.openStream("websocket", "/v1/events");
  const waitForStream = () => waitUntil("an accepted stream", () => openStream().catch(() => undefined), 30_000);
  const streams = [];
  while (streams.length < 8) streams.push(await waitForStream());
  await sleep(1000); // The request rate's quota refills, so only max_connections can refuse.
  await assert.rejects(openStream(), /429 overloaded/);
  for (const stream of streams) stream.close();
  (await waitForStream()).close();
});

test("with 1,024 descriptors, a node refuses only the application that opens too many connections", async () => {
  const node = cluster.getNode("gateway-3");
  await cluster.killNode(node);
  node.command.unshift("prlimit", "--nofile=1024");
  await cluster.restartNode(node);
  const other = (await api.createApplication(["commands", "events"])).useNode(node.id);

  const streams = [];
  let refusalCount = 0;
  while (streams.length + refusalCount < 1100) {
    const response = await openRequest("GET", `${node.url}/v1/events?agent_ids=absent`, { token: api.token });
    if (response.statusCode === 200) streams.push(response);
    else {
      assertProblem(await readReply(response), 429, "overloaded", "refused");
      refusalCount++;
    }
  }
  await other.waitForResultEvent(await other.createCall());
  assert.ok(streams.length > 300 && streams.every((stream) => !stream.destroyed));
  for (const stream of streams) stream.destroy();
});

test("without the feed, a backlog refuses new calls, then all but hangups, and loses no event", async () => {
  const owner = api.useNode("switch-1");
  const { call_id } = await owner.createCall();
  const gateways = cluster.file.nodes.filter((node) => node.roles.includes("gateway"));
  await Promise.all(gateways.map((node) => cluster.killNode(node)));
  const command = { type: "set_attributes", attributes: { key: 1 }, user_data: "x".repeat(30_000) };
  const creation = { type: "originate", to: "100", trunk: "manual", request_id: "refused" };

  for (let count = 0; count < 8; count++) await owner.runCommand(call_id, command);
  assertProblem(await owner.sendRequest("POST", "/v1/calls", creation), 429, "overloaded", "refused");
  for (let count = 8; count < 14; count++) await owner.runCommand(call_id, command);
  assertProblem(await owner.sendCommand(call_id, command), 429, "overloaded", "refused");
  await owner.runCommand(call_id, { type: "hangup" });

  await Promise.all(gateways.map((node) => cluster.restartNode(node)));
  assert.deepEqual(
    (await api.waitForJournal(call_id, "call.ended")).map((event) => event.type),
    ["call.created", ...Array<string>(14).fill("call.attributes_changed"), "leg.hangup", "call.ended"],
  );
  await waitUntil(
    "an accepted creation",
    async () => (await owner.sendRequest("POST", "/v1/calls", creation)).status === 200,
  );
});
