import assert from "node:assert/strict";
import { createServer, request as sendHttpRequest } from "node:http";
import { join } from "node:path";
import { after, afterEach, test } from "node:test";
import { CallswitchClient, type NewToken, type Snapshot } from "@callswitch/sdk";
import { launchChromium, listenOnFreePort, repeatUntilStopped, startCluster, waitUntil } from "@callswitch/testing";

const MARKUP = '<img src="/x" onerror="document.title=1"><b>Ada</b>';

const cluster = await startCluster({ gatewayCount: 1 });
const consoleUrl = cluster.gatewayUrls[0]!;
const client = new CallswitchClient({
  urls: [consoleUrl],
  token: cluster.token,
  commandTransport: "websocket",
  attemptTimeoutMs: 10_000,
});
const browser = await launchChromium();
const page = await browser.newPage({ viewport: { width: 1360, height: 860 } });
const pageErrors: string[] = [];
page.on("pageerror", (error) => pageErrors.push(String(error.stack)));
page.on("console", (message) => message.text().includes("Content Security Policy") && pageErrors.push(message.text()));
page.on("dialog", (dialog) => dialog.accept());

afterEach(async ({ name }) => {
  const directory = process.env.CALLSWITCH_TEST_SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name.replaceAll(/\W+/g, "-")}.png`) });
  assert.deepEqual(pageErrors.splice(0), []);
});
after(() => Promise.all([browser.close(), client.close(), cluster.stop()]));

const getPanel = (name: string) => page.getByRole("region", { name, exact: true });
const getRow = (text: string) => page.getByRole("row").filter({ has: page.getByText(text, { exact: true }) });
const getButton = (name: string) => page.getByRole("button", { name, exact: true });
const openView = (name: string) => page.getByRole("navigation").getByRole("link", { name }).click();
const getCallCount = async () => (await client.getCluster()).nodes.find(({ id }) => id === "switch-1")!.call_count;

async function signIn(token: string): Promise<void> {
  await page.getByLabel("Token").fill(token);
  await getButton("Sign in").click();
}

async function runConcurrently(count: number, action: (index: number) => Promise<unknown>): Promise<void> {
  let nextIndex = 0;
  const runWorker = async () => {
    while (nextIndex < count) await action(nextIndex++);
  };
  await Promise.all(Array.from({ length: 200 }, runWorker));
}

test("serves only its own files, and forbids markup from strings", async () => {
  for (const name of ["missing.js", "..%2Flogback.xml", "main.java"]) {
    assert.equal((await fetch(`${consoleUrl}/console/${name}`)).status, 404, name);
  }
  const response = await page.goto(consoleUrl);
  assert.match(response!.headers()["content-security-policy"]!, /^default-src 'none'; script-src 'self';/);
  await assert.rejects(page.evaluate("document.body.innerHTML = '<b></b>'"), /TrustedHTML/);
});

test("reports a missing scope, and signs out when the token is revoked", async () => {
  const { token, token_id } = await client.sendRequest<NewToken>("POST", "/v1/tokens", {
    application: "viewer",
    scopes: ["events"],
  });
  await signIn(token);
  await getButton("Drain switch-1").click();
  await page
    .getByRole("status")
    .getByText(/did not finish.*admin/)
    .waitFor();

  await client.sendRequest("DELETE", `/v1/tokens/${token_id}`);
  await page.getByRole("alert").getByText(/token/).waitFor();
  await signIn(cluster.token);
  await getPanel("Nodes online").getByText("4 of 4").waitFor();
});

test("shows no error of an earlier token's drain", async () => {
  assert.equal(await page.getByText("did not finish").count(), 0);
});

test("works behind a proxy's path prefix", async (context) => {
  const proxy = createServer((request, response) => {
    if (!request.url!.startsWith("/phones/")) return void response.writeHead(404).end();
    const url = consoleUrl + request.url!.slice("/phones".length);
    request.pipe(
      sendHttpRequest(url, { method: request.method, headers: request.headers }, (upstream) =>
        upstream.pipe(response.writeHead(upstream.statusCode!, upstream.headers)),
      ).on("error", () => response.destroy()),
    );
  });
  const proxiedPage = await browser.newPage();
  context.after(async () => {
    await proxiedPage.close();
    proxy.close();
  });
  const failedUrls: string[] = [];
  proxiedPage.on("response", (response) => response.status() === 404 && failedUrls.push(response.url()));

  await proxiedPage.goto(`${await listenOnFreePort(proxy)}/phones/`);
  await proxiedPage.goto(new URL("console/index.html", proxiedPage.url()).href);
  assert.deepEqual(failedUrls, []);
  await proxiedPage.getByLabel("Token").fill(cluster.token);
  await Promise.all([
    proxiedPage.waitForResponse(/\/metrics/),
    proxiedPage.getByRole("button", { name: "Sign in" }).click(),
  ]);
  await proxiedPage.getByText("4 of 4").waitFor();
  assert.deepEqual(failedUrls, []);
});

test("plots rates and latencies under traffic", async (context) => {
  const consumer = client.consumeEvents(() => undefined);
  context.after(() => consumer.stop());
  const { call_id } = await client.createCall({ type: "originate", to: "100" });
  context.after(
    repeatUntilStopped(() => client.sendCommand(call_id, { type: "set_attributes", attributes: { step: 1 } })),
  );
  for (const title of ["Rates per second", "Delivery latency (ms)", "Command latency (ms)"]) {
    await getPanel(title).locator(".u-value").nth(1).filter({ hasText: /[1-9]/ }).waitFor();
  }
  await getPanel("Live calls").getByText("1", { exact: true }).waitFor();
});

test("plots through a load balancer that alternates gateways, and names a proxy's error", async (context) => {
  let scrapeCount = 0;
  await page.route("**/metrics", async (route) => {
    const response = await route.fetch();
    const text = (await response.text()).replace(/^(process_start_time_seconds) .*/m, `$1 ${scrapeCount++ % 2}`);
    await route.fulfill({ response, body: text });
  });
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  context.after(repeatUntilStopped(() => client.createCall({ type: "originate", to: "busy" }), 50));
  await page.reload();
  await getPanel("Rates per second").locator(".u-value").nth(1).filter({ hasText: /[1-9]/ }).waitFor();

  await page.route("**/v1/cluster?", (route) =>
    route.fulfill({ status: 502, contentType: "text/html", body: "<h1>Bad Gateway</h1>" }),
  );
  await page.getByRole("alert").getByText("The proxy in front of the gateway answered with status 502.").waitFor();
});

test("lists the trunks, and warns of one without an instance", async (context) => {
  await client.sendRequest("PUT", "/v1/trunks/carrier-a");
  context.after(() => client.sendRequest("DELETE", "/v1/trunks/carrier-a"));
  await openView("Cluster");

  await getRow("simulator").getByText("active").waitFor();
  await getRow("carrier-a").getByText("offline").waitFor();
  await page.getByText("Trunk carrier-a has no instance that takes new calls.").waitFor();
});

test("lists subscriptions by lag", async () => {
  await client.createSubscription("dashboard", { filter: { queues: [MARKUP] } });
  const { lag_events } = await client.createSubscription("warehouse", { start: "earliest" });
  assert.ok(lag_events > 0);
  await openView("Subscriptions");
  await getRow("dashboard").getByText("<b>Ada</b>").waitFor();
  assert.deepEqual(await page.locator("tbody strong").allTextContents(), ["warehouse", "dashboard"]);

  const consumer = client.consumeSubscription("warehouse", () => {});
  await getRow("warehouse").getByText("0 s", { exact: true }).waitFor();
  await getRow("warehouse")
    .getByText(/^127\.0\.0\.1:\d+ on gateway-\d$/)
    .waitFor();
  await getRow("warehouse")
    .getByText(/ s ago$/)
    .waitFor();
  await consumer.stop();
  await getRow("warehouse").getByText("disconnected").waitFor();
});

test("shows each partition, and keeps the lag columns in view beside the longest name", async () => {
  const name = "W".repeat(128);
  await client.createSubscription(name, { partitions: 2, filter: { queues: [name] } });
  await getRow("Partition 1").getByText("disconnected").waitFor();
  const box = await page.getByRole("columnheader", { name: "Lag in time" }).boundingBox();
  assert.ok(box!.x + box!.width <= page.viewportSize()!.width);
});

test("finds a call, and shows its attributes as text, its lineage and its live timeline", async () => {
  const caller = await client.createCall({
    type: "originate",
    to: "+15550177",
    queue: "sales",
    attributes: { [MARKUP]: MARKUP, id: 9007199254740993n },
  });
  const agent = await client.createCall({ type: "originate", to: "2041", agent_id: "a17" });
  const bridged = await client.sendCommand(caller.call_id, { type: "bridge", other_call_id: agent.call_id });
  await openView("Calls");
  await page.getByLabel("Search calls").fill("<B>ada");
  await page.getByText("Showing 1 of 1,").waitFor();
  await page.getByRole("link", { name: bridged.call_id }).click();
  await getPanel("Attributes").waitFor();
  assert.deepEqual(await getPanel("Attributes").locator("dt, dd").allTextContents(), [
    MARKUP,
    MARKUP,
    "id",
    "9007199254740993",
  ]);
  await getRow("call.joined").locator("summary").click();

  const { successors = [] } = await client.sendCommand(bridged.call_id, {
    type: "blind_transfer",
    leg_id: caller.leg_id,
    to: "2050",
  });
  await getRow("call.ended").waitFor();
  assert.deepEqual(await getPanel("Joins and splits").locator("text:first-of-type").allTextContents(), [
    caller.call_id,
    agent.call_id,
    bridged.call_id,
    ...successors,
  ]);
  assert.equal(await getPanel("Joins and splits").locator("path").count(), 4);
  const getBox = (name: string) => getPanel("Joins and splits").getByRole("link", { name, exact: true });
  assert.deepEqual((await getBox(bridged.call_id).locator("text").allTextContents()).slice(1), [
    "superseded, bridge",
    "+15550177",
    "Agent a17 (2041)",
  ]);
  await getBox(successors[0]!).getByText("live, blind transfer").waitFor();
  assert.ok(await getRow("call.joined").locator("pre").isVisible());
  assert.equal(await page.locator("main img, main b").count(), 0);

  await openView("Calls");
  await page.getByLabel("Search calls").fill(caller.call_id);
  await page.getByText("has a journal").getByRole("link").click();
  await getPanel("State").getByText("superseded").waitFor();
});

test("finds ended calls by a punctuated number and by time, in pages", async () => {
  await runConcurrently(51, async () => {
    const { call_id } = await client.createCall({
      type: "incoming",
      trunk: "manual",
      from: "+14155550142",
      to: "100",
      queue: MARKUP,
    });
    await client.sendCommand(call_id, { type: "hangup", cause: 17 });
  });
  await openView("History");
  await page.getByLabel("Number").fill("1 (415) 555-0142");
  await getButton("Search").click();
  await getPanel("Call history").getByText("user busy, by application").nth(49).waitFor();
  assert.equal(await getRow(MARKUP).count(), 50);
  await page.locator('a[href*="number="]', { hasText: "Older calls" }).click();
  await page.getByText("No older call matches.").waitFor();
  assert.equal(await getRow("+14155550142").count(), 1);

  await page.getByLabel("Started before").fill("2020-01-01T00:00");
  await getButton("Search").click();
  await page.getByText("No call matches.").waitFor();
  await page.goBack();
  await getRow("+14155550142").waitFor();
});

test("shows the parties and causes of an ended call", async () => {
  const { call_id } = await client.createCall({ type: "originate", to: "busy", agent_id: "a18" });
  await page.goto(`${consoleUrl}/#/calls?id=${call_id}`);
  await getPanel("Parties").getByText("user busy").waitFor();
  assert.deepEqual(await getPanel("Parties").locator("td").allTextContents(), [
    "busy",
    "a18",
    "user busy (17): hangup by phone",
  ]);
});

test("names only the remaining agent in the box of a live call", async () => {
  const { call_id } = await client.createCall({ type: "incoming", trunk: "manual", from: "+15550123", to: "800" });
  const first = await client.sendCommand(call_id, { type: "dial", to: "2041", agent_id: "first" });
  await client.sendCommand(call_id, { type: "dial", to: "2042", agent_id: "second" });
  await client.sendCommand(call_id, { type: "hangup", leg_id: first.leg_id });
  await page.goto(`${consoleUrl}/#/calls?id=${call_id}`);
  await getRow("leg.hangup").waitFor();
  assert.equal(await getPanel("Joins and splits").locator("text").last().textContent(), "Agent second (2042)");
});

test("lists an agent's outbound call with the customer's number, and finds it with punctuation", async () => {
  const { call_id } = await client.createCall({ type: "originate", from: "+18005550100", to: "2043", agent_id: "a19" });
  await client.sendCommand(call_id, { type: "dial", to: "+12025550177" });
  await page.goto(`${consoleUrl}/#/calls?search=a19`);
  await getRow(call_id).getByText("2", { exact: true }).waitFor();
  assert.deepEqual((await getRow(call_id).locator("td").allTextContents()).slice(1, 3), [
    "+18005550100",
    "+12025550177",
  ]);

  await page.getByLabel("Search calls").fill("no such call");
  await page.getByText("Showing 0 of 0").waitFor();
  await page.getByLabel("Search calls").fill("+1 (202) 555-0177");
  await getRow(call_id).waitFor();
});

test("lists the customer's call before the remainder of its transfer", async () => {
  const { call_id, leg_id } = await client.createCall({
    type: "originate",
    trunk: "manual",
    to: "+15550155",
    interaction_id: "transfer",
  });
  await client.sendCommand(call_id, { type: "dial", to: "2044", agent_id: "a20" });
  const { successors } = await client.sendCommand(call_id, { type: "blind_transfer", leg_id, to: "2045" });
  await page.goto(`${consoleUrl}/#/history?interaction_id=transfer`);
  await getRow(successors![1]!).waitFor();
  assert.deepEqual(await getPanel("Call history").getByRole("link").allTextContents(), [...successors!, call_id]);
});

test("says in the history why the customer left before an agent who stayed", async () => {
  const { call_id, leg_id } = await client.createCall({
    type: "incoming",
    trunk: "manual",
    from: "+16175550123",
    to: "100",
  });
  await client.sendCommand(call_id, { type: "dial", trunk: "manual", to: "2031", agent_id: "a31", keep_alone: true });
  await client.sendCommand(call_id, { type: "hangup", leg_id, cause: 38 });
  await client.sendCommand(call_id, { type: "hangup" });

  await page.goto(`${consoleUrl}/#/history?number=617-555-0123`);

  await getRow("a31").getByText("customer: network out of order, by application; then normal clearing").waitFor();
});

test("says that a search of the history includes expired calls", async (context) => {
  const json = { calls: [], has_more: false, range_covered: false, retained_from: "2027-01-07T08:12:40.310201Z" };
  await page.route("**/v1/calls?*", (route) => route.fulfill({ json }));
  context.after(() => page.unrouteAll());

  await page.goto(`${consoleUrl}/#/history?number=100`);

  await page.getByText("Calls that started before 2027-01-07 08:12:40 UTC may have expired.").waitFor();
});

test("shows the selected call of a long lineage", async () => {
  const { call_id, leg_id } = await client.createCall({
    type: "incoming",
    trunk: "manual",
    from: "+15550131",
    to: "100",
  });
  let callId = call_id;
  for (let count = 0; count < 8; count++)
    callId = (await client.sendCommand(callId, { type: "blind_transfer", leg_id, trunk: "manual", to: "200" }))
      .successors![0]!;

  await page.goto(`${consoleUrl}/#/calls?id=${callId}`);

  await page.locator(`.lineage a[aria-label="${call_id}"]`).waitFor();
  const box = (await page.locator(".lineage [aria-current=true]").boundingBox())!;
  assert.ok(box.x >= 0 && box.x + box.width <= page.viewportSize()!.width, `x is ${box.x}`);
  await client.sendCommand(callId, { type: "hangup" });
});

test("repeats a search of the history at once", async () => {
  await page.goto(`${consoleUrl}/#/history?agent_id=a20`);
  await getRow("a20").first().waitFor();
  const oldTable = await page.locator("table").elementHandle();
  await getButton("Search").click();
  // A periodic refresh keeps the table's element.
  await oldTable.waitForElementState("hidden");
  await getRow("a20").first().waitFor();
});

test("follows a conference id through a join", async () => {
  const createCall = async () => (await client.createCall({ type: "originate", trunk: "manual", to: "100" })).call_id;
  const first = await client.sendCommand(await createCall(), { type: "conference", other_call_id: await createCall() });
  await page.goto(`${consoleUrl}/#/calls?id=${first.conference_id}`);
  await getRow("call.joined").waitFor();
  await client.sendCommand(first.call_id, { type: "conference", other_call_id: await createCall() });
  await getRow("call.joined").nth(1).waitFor();
});

test("loads a long journal in steps", async () => {
  const { call_id } = await client.createCall({ type: "originate", trunk: "manual", to: "100" });
  await runConcurrently(2100, (step) => client.sendCommand(call_id, { type: "set_attributes", attributes: { step } }));
  await waitUntil(
    "the feed has every event",
    async () => (await client.getJournal(call_id, { afterSequence: 2100 })).length,
  );
  await page.goto(`${consoleUrl}/#/calls?id=${call_id}`);
  await page.getByText("Load more events").waitFor();
  assert.equal(await page.locator("summary").count(), 2000);

  await page.getByText("Load more events").click();
  await waitUntil("every event is shown", async () => (await page.locator("summary").count()) === 2101);
});

test("searches 40,000 calls with a bounded response and page", async () => {
  await openView("Calls");
  await runConcurrently(40_000, (index) =>
    client.createCall({
      type: "originate",
      trunk: "manual",
      to: `+1444${index}`,
      queue: "bulk",
      attributes: { ticket: `T-${index}` },
    }),
  );
  await page.getByLabel("Search calls").fill("bulk");
  await page.getByText("Showing 50 of 40,000").waitFor();
  const response = await page.waitForResponse(/snapshot\?search=bulk/);
  assert.ok((await response.body()).length < 50_000);
  assert.ok((await page.locator("*").count()) < 1000);

  await page.getByLabel("Search calls").fill("t-39999");
  await getRow("+144439999").waitFor();
});

test("shows a drained node as safe to stop only while it is", async () => {
  await openView("Cluster");
  await getButton("Drain switch-1").click();
  const safeNotice = page.getByText("switch-1 is drained and safe to stop.");
  await safeNotice.waitFor();
  assert.equal(await getCallCount(), 0);

  cluster.pauseNode("switch-3");
  await page.getByText("switch-1 is not safe to stop").waitFor();
  assert.equal(await safeNotice.count(), 0);
  await cluster.resumeNode("switch-3");
  await safeNotice.waitFor();
});

test("marks its content as out of date while the gateway hangs", async () => {
  cluster.pauseNode(consoleUrl);
  await page.getByText("Out of date").waitFor();
  assert.equal(await page.locator("main.stale").count(), 1);
  assert.equal(await page.getByText("is drained and safe to stop").isVisible(), false);
});

test("undrains a node", async () => {
  await cluster.resumeNode(consoleUrl);
  await page.getByText("Out of date").waitFor({ state: "hidden" });
  await getButton("Undrain switch-1").click();
  await getButton("Drain switch-1").waitFor();
  assert.equal(await page.getByText("is drained and safe to stop").count(), 0);
  await waitUntil("switch-1 owns calls again", getCallCount);
});

test("removes the error of a drain once its node is drained", async (context) => {
  await page.route("**/drain?", (route) => route.fulfill({ status: 504, contentType: "text/plain" }));
  context.after(() => page.unrouteAll());
  await getButton("Drain switch-1").click();
  await page.getByText("The drain of switch-1 did not finish").waitFor();

  await client.sendRequest("POST", "/v1/nodes/switch-1/drain");

  await page.getByText("switch-1 is drained and safe to stop.").waitFor();
  assert.equal(await page.getByText("did not finish").count(), 0);
  await getButton("Undrain switch-1").click();
  await waitUntil("switch-1 owns calls again", getCallCount);
});

test("shows a failed node, and the progress of a drain that it blocks", async () => {
  await cluster.killNode("switch-3");
  await getRow("switch-3").getByText("unreachable").waitFor();
  await getButton("Drain switch-2").click();
  await getButton("Undrain switch-2").waitFor();
  assert.ok(await page.getByRole("progressbar", { name: "Drain of switch-2" }).isVisible());
  assert.equal(await page.getByText("is drained and safe to stop").count(), 0);
});

test("reports an unreachable gateway, and recovers with it", async () => {
  await cluster.killNode(consoleUrl);
  await page.getByRole("alert").getByText("The request to this gateway failed").waitFor();
  assert.ok(await page.getByText("Out of date").isVisible());
  await cluster.restartNode(consoleUrl);
  await page.getByRole("alert").waitFor({ state: "hidden" });
  const metrics = await (await fetch(`${consoleUrl}/metrics`)).text();
  assert.match(metrics, /^callswitch_delivery_latency_seconds_count 0/m, "the replayed events count as no deliveries");
});

test("counts the offline calls while no majority is up", async () => {
  await cluster.killNode("switch-2");
  await getPanel("Offline calls")
    .getByText(/^40,00\d$/)
    .waitFor();
  await getPanel("Live calls").waitFor({ state: "detached" });
  await page.getByText("If disks are lost, run 'callswitch recover'.").waitFor();
});

test("shows the last known legs of an offline call", async () => {
  const { calls } = await client.sendRequest<Snapshot>("GET", "/v1/snapshot?limit=1");
  await page.goto(`${consoleUrl}/#/calls?id=${calls[0]!.call_id}`);
  await getPanel("Last known legs").getByText(calls[0]!.legs[0]!.leg_id, { exact: true }).waitFor();
  await getPanel("State").getByText("offline").waitFor();
});

test("shows an ended call as ended while no majority is up", async () => {
  await page.goto(`${consoleUrl}/#/history?agent_id=a18`);
  await getRow("a18").getByRole("link").click();
  await getPanel("Parties").waitFor();
  assert.equal(await getPanel("State").textContent(), "Stateended");
});
