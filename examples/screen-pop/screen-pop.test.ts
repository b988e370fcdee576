import assert from "node:assert/strict";
import { test } from "node:test";
import { launchChromium, waitUntil } from "@callswitch/testing";
import { startFixture } from "../support/test-fixture.js";
import { startProxy } from "../support/test-proxy.js";

const { cluster, client, startExample } = await startFixture({ settings: { "http.cors_origins": ["*"] } });

test("shows only the agent's calls, from their arrival until they are transferred away", async (context) => {
  const browser = await launchChromium();
  context.after(() => browser.close());
  const page = await browser.newPage();
  const requests: string[] = [];
  page.on("request", (request) => requests.push(JSON.stringify([request.url(), request.headers()])));
  page.on("websocket", (socket) => requests.push(socket.url()));
  await page.goto(await startExample("screen-pop", ["a17", "0"]).waitForOutput(/http:\S+\d\//));
  await page.getByText("Connected as a17").waitFor();

  await client.createCall({ type: "originate", from: "+15550199", to: "2042", agent_id: "a18" });
  const attributes = { customer: "<b>Ada</b>", note: "new" };
  const { call_id, leg_id } = await client.createCall({
    type: "incoming",
    from: "+15550100",
    to: "800",
    queue: "sales",
    attributes,
  });
  const transfer = await client.sendCommand(call_id, { type: "blind_transfer", leg_id, agent_id: "a17" });
  const agentCallId = transfer.successors![0]!;
  await page.getByText("sales, answered").waitFor();
  assert.deepEqual(await page.locator("h2, li").allTextContents(), ["+15550100", "customer: <b>Ada</b>", "note: new"]);

  await page.reload();
  await page.getByText("Connected as a17").waitFor();
  await client.sendCommand(agentCallId, { type: "set_attributes", attributes: { note: null, tier: 2 } });
  await page.getByText("tier: 2").waitFor();
  assert.deepEqual(await page.locator("h2, li").allTextContents(), ["+15550100", "customer: <b>Ada</b>", "tier: 2"]);

  await client.sendCommand(agentCallId, { type: "enqueue", queue: "support" });
  await page.getByText("support, answered").waitFor();

  await client.sendCommand(agentCallId, { type: "blind_transfer", leg_id, agent_id: "a19" });
  await page.locator("article").waitFor({ state: "detached" });

  const outbound = await client.createCall({ type: "originate", from: "800", to: "+1 555-0177" });
  await client.sendCommand(outbound.call_id, { type: "blind_transfer", leg_id: outbound.leg_id, agent_id: "a17" });
  assert.equal(await page.locator("h2").textContent(), "+15550177");

  assert.ok(requests.some((request) => request.includes("/v1/events")));
  assert.ok(!requests.join().includes(cluster.token));
});

test("it keeps the selected text while the card changes", async (context) => {
  const browser = await launchChromium();
  context.after(() => browser.close());
  const page = await browser.newPage();
  const { call_id } = await client.createCall({
    type: "originate",
    to: "2041",
    agent_id: "a30",
    attributes: { account: "A-17" },
  });
  await page.goto(await startExample("screen-pop", ["a30", "0"]).waitForOutput(/http:\S+\d\//));
  await page.getByText("Connected as a30").waitFor();
  await page.getByText("account: A-17").selectText();

  await client.sendCommand(call_id, { type: "play", text: "Hello" });
  await client.sendCommand(call_id, { type: "enqueue", queue: "later" });
  await page.getByText("later, answered").waitFor();

  assert.equal(await page.evaluate("getSelection().toString()"), "account: A-17");
});

test("recovers when it is loaded during an outage", async (context) => {
  const browser = await launchChromium();
  context.after(() => browser.close());
  const page = await browser.newPage();
  await client.createCall({ type: "originate", from: "+15550123", to: "2050", agent_id: "a20" });
  await cluster.killNode("gateway-1");
  await page.goto(await startExample("screen-pop", ["a20", "0"]).waitForOutput(/http:\S+\d\//), {
    waitUntil: "commit",
  });
  await page.getByText("Reconnecting").waitFor();

  await cluster.restartNode("gateway-1");
  await page.getByText("Connected as a20").waitFor();
  await page.getByText("no queue, answered").waitFor();
});

test("replaces its cards from a new snapshot once its offset has expired", async (context) => {
  const browser = await launchChromium();
  context.after(() => browser.close());
  const page = await browser.newPage();
  let streamState: "served" | "refused" | "expired" = "served";
  const { environment, server } = await startProxy(context, cluster.gatewayUrls[0]!, (request, response) => {
    if (streamState === "refused") response.writeHead(503).end();
    else if (request.url!.startsWith("/v1/snapshot")) streamState = "served";
    else if (streamState === "expired") request.url = request.url!.replace(/after_offset=\d+/, "after_offset=1");
  });
  const { call_id } = await client.createCall({ type: "originate", from: "+15550101", to: "2051", agent_id: "a21" });
  await page.goto(await startExample("screen-pop", ["a21", "0"], environment).waitForOutput(/http:\S+\d\//));
  await page.getByText("Connected as a21").waitFor();
  await page.getByText("+15550101").waitFor();

  streamState = "refused";
  server.closeAllConnections();
  await client.sendCommand(call_id, { type: "hangup" });
  await client.createCall({ type: "originate", from: "+15550102", to: "2051", agent_id: "a21" });
  streamState = "expired";

  await page.getByText("+15550102").waitFor();
  await page.getByText("Connected as a21").waitFor();
  assert.deepEqual(await page.locator("h2").allTextContents(), ["+15550102"]);
});

test("shows a large number without quotes, both live and after a reload", async (context) => {
  const browser = await launchChromium();
  context.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(await startExample("screen-pop", ["a22", "0"]).waitForOutput(/http:\S+\d\//));
  await page.getByText("Connected as a22").waitFor();

  const attributes = {
    account: 12345678901234567890n,
    related: { ids: [12345678901234567891n, "12345678901234567892"] },
  };
  const expected = ["account: 12345678901234567890", 'related: {"ids":[12345678901234567891,"12345678901234567892"]}'];
  await client.createCall({ type: "originate", to: "2052", agent_id: "a22", attributes });

  await page.locator("article").waitFor();
  assert.deepEqual(await page.locator("li").allTextContents(), expected);
  await page.reload();
  await page.locator("article").waitFor();
  assert.deepEqual(await page.locator("li").allTextContents(), expected);
});

test("replaces or removes the cards of a resynchronized call", async (context) => {
  const browser = await launchChromium();
  context.after(() => browser.close());
  const page = await browser.newPage();
  for (const from of ["101", "102", "103", "104"]) {
    await client.createCall({ type: "originate", trunk: "manual", from, to: "2053", agent_id: "a23" });
  }
  const calls = await waitUntil("the snapshot has four calls", async () => {
    const snapshot = await client.getSnapshot({ agent_ids: ["a23"] });
    return snapshot.calls.length === 4 ? snapshot.calls : undefined;
  });
  const changes = [
    { live: false },
    { ...calls[1], live: true, legs: [] },
    { ...calls[2], live: true, attributes: { recovered: true } },
  ];
  await page.routeWebSocket(/\/v1\/events/, (socket) => {
    let offset = Number(new URL(socket.url()).searchParams.get("after_offset"));
    socket.send(JSON.stringify({ type: "ready", consumer_epoch: 0, after_offset: offset }));
    changes.forEach((data, index) => {
      socket.send(
        JSON.stringify({
          type: "call.resynchronized",
          offset: ++offset,
          call_id: calls[index]!.call_id,
          sequence: 0,
          data,
        }),
      );
    });
  });

  await page.goto(await startExample("screen-pop", ["a23", "0"]).waitForOutput(/http:\S+\d\//));

  await page.getByText("Connected as a23").waitFor();
  await page.getByText("recovered: true").waitFor();
  assert.deepEqual((await page.locator("h2").allTextContents()).sort(), [calls[2]!.caller, calls[3]!.caller].sort());
});

test("an agent whose id has a comma sees only its calls, and hangs up the one that it selects", async (context) => {
  const browser = await launchChromium();
  context.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(await startExample("screen-pop", ["Lovelace, Ada", "0"]).waitForOutput(/http:\S+\d\//));
  await page.getByText("Connected as Lovelace, Ada").waitFor();
  for (const [name, agent_id] of Object.entries({
    other: "Lovelace",
    first: "Lovelace, Ada",
    second: "Lovelace, Ada",
  })) {
    await client.createCall({ type: "originate", to: "2041", agent_id, attributes: { name } });
    if (name !== "other") await page.getByText(`name: ${name}`).waitFor();
  }
  assert.equal(await page.locator("article").count(), 2);

  // The second card takes the elements of the first.
  for (const name of ["first", "second"]) {
    const card = page.locator("article", { hasText: `name: ${name}` });
    await card.getByRole("button", { name: "Hang up" }).click();
    await card.waitFor({ state: "detached" });
  }
  assert.equal((await client.getSnapshot({ agent_ids: ["Lovelace"] })).call_count, 1);
});
