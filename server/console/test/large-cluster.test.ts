import assert from "node:assert/strict";
import { after, test } from "node:test";
import { CallswitchClient, type ClusterStatus, type NewToken, type SubscriptionPage } from "@callswitch/sdk";
import { launchChromium, startCluster } from "@callswitch/testing";

const cluster = await startCluster({ switchCount: 1, gatewayCount: 1 });
const urls = cluster.gatewayUrls;
const client = new CallswitchClient({ urls, token: cluster.token });
const browser = await launchChromium();
after(() => Promise.all([browser.close(), client.close(), cluster.stop()]));

async function openConsole(path: string, token = cluster.token) {
  const page = await browser.newPage({ viewport: { width: 1360, height: 860 } });
  await page.goto(`${urls[0]}/#${path}`);
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
  return page;
}

async function createTenantCall(tenant: string): Promise<{ token: string; callId: string }> {
  await client.sendRequest("PUT", `/v1/tenants/${tenant}`, { max_calls: 1200 });
  const { token } = await client.sendRequest<NewToken>("POST", "/v1/tokens", {
    application: "crm",
    tenant,
    scopes: ["commands", "events"],
  });
  const tenantClient = new CallswitchClient({ urls, token });
  const { call_id } = await tenantClient.createCall({ type: "originate", to: "100" });
  await tenantClient.close();
  return { token, callId: call_id };
}

test("finds the lagging subscription among thousands with one request", async () => {
  await client.createCall({ type: "originate", to: "100" });
  for (let first = 0; first < 2500; first += 100) {
    await Promise.all(Array.from({ length: 100 }, (_, index) => client.createSubscription(`desk-${first + index}`)));
  }
  await client.createSubscription("warehouse", { start: "earliest" });

  const page = await openConsole("/subscriptions");

  await page.getByText("Showing 100 of 2,501").waitFor();
  assert.equal(await page.locator("tbody strong").first().textContent(), "warehouse");
  await page.getByLabel("Search subscriptions").fill("DESK-249");
  await page.getByText("Showing 11 of 11").waitFor();
  const { subscriptions, match_count } = await client.sendRequest<SubscriptionPage>(
    "GET",
    "/v1/subscriptions?search=desk&limit=3",
  );
  assert.deepEqual([subscriptions.length, match_count], [3, 2500]);
  await assert.rejects(client.sendRequest("GET", "/v1/subscriptions?search=&after=a"), { code: "invalid_request" });
  await page.close();
});

test("lists the failed nodes of 96 first, and filters the others", async () => {
  const status: ClusterStatus = await client.getCluster();
  const nodes = Array.from({ length: 96 }, (_, index) => ({
    ...status.nodes[0]!,
    id: `switch-${index + 1}`,
    site: ["east", "central", "west"][index % 3],
    status: index >= 88 ? "unreachable" : "online",
  }));
  const warnings = nodes.slice(88).map(({ id }) => `${id} is unreachable.`);
  const page = await openConsole("/");
  await page.route(/\/v1\/cluster/, (route) => route.fulfill({ json: { ...status, nodes, warnings } }));
  const nodeIds = page.getByRole("region", { name: "Nodes", exact: true }).locator("tbody strong");

  await page.getByText("3 more warnings").click();

  await page.getByText("switch-96 is unreachable.").waitFor();
  assert.equal(await nodeIds.first().textContent(), "switch-89");
  await page.getByLabel("Search nodes").fill("west unreachable");
  assert.deepEqual(await nodeIds.allTextContents(), ["switch-90", "switch-93", "switch-96"]);
  await page.close();
});

test("shows an operator the calls of all tenants or of one, and a tenant only its own", async () => {
  const [acme, globex] = [await createTenantCall("acme"), await createTenantCall("globex")];
  const page = await openConsole("/calls");

  await page.getByRole("row").filter({ hasText: globex.callId }).getByText("globex").waitFor();
  await page.getByRole("combobox", { name: "Tenant" }).selectOption("acme");
  await page.getByText("Showing 1 of 1,").waitFor();
  await page.getByRole("link", { name: acme.callId }).click();
  await page.getByRole("region", { name: "Legs" }).waitFor();
  await page.getByRole("link", { name: "Tenants" }).click();
  await page.getByRole("row").filter({ hasText: "globex" }).getByText("1,200").waitFor();

  const tenantPage = await openConsole("/", globex.token);
  await tenantPage.getByText("Showing 1 of 1,").waitFor();
  assert.ok(await tenantPage.getByRole("link", { name: globex.callId }).isVisible());
  assert.ok(await tenantPage.getByRole("combobox").isHidden());
  assert.deepEqual(await tenantPage.getByRole("navigation").getByRole("link").allTextContents(), ["Calls", "History"]);
});
