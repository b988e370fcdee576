import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { launchChromium, listenOnFreePort, ROOT_DIRECTORY, startCluster, waitUntil } from "@callswitch/testing";
import { CallswitchClient } from "../src/index.js";

const projectDirectory = mkdtempSync(join(tmpdir(), "callswitch-project-"));
const cluster = await startCluster({ switchCount: 1, gatewayCount: 1, settings: { "http.cors_origins": ["*"] } });
const gatewayUrl = cluster.gatewayUrls[0]!;
const client = new CallswitchClient({
  urls: [gatewayUrl],
  commandUrls: [cluster.getNode("switch-1").url],
  token: cluster.token,
});
after(async () => {
  await client.close();
  await cluster.stop();
  rmSync(projectDirectory, { recursive: true });
});

async function runInProject(executable: string, ...commandArguments: string[]): Promise<string> {
  const options = { cwd: projectDirectory, env: { ...process.env, CALLSWITCH_TOKEN: cluster.token }, timeout: 120_000 };
  return (await promisify(execFile)(executable, commandArguments, options)).stdout.trim();
}

writeFileSync(join(projectDirectory, "package.json"), '{"type": "module"}');
const tarballName = await runInProject("npm", "pack", "--silent", join(ROOT_DIRECTORY, "sdk/typescript"));
await runInProject("npm", "install", "--prefer-offline", "--no-audit", `./${tarballName}`, "@types/node@20");

test("the README's snippet compiles and runs with the packed SDK in an empty project", async () => {
  const snippet = /```ts\n(.*?)```/s.exec(readFileSync(join(ROOT_DIRECTORY, "README.md"), "utf8"))![1]!;
  writeFileSync(join(projectDirectory, "main.ts"), snippet.replace("http://127.0.0.1:7407", gatewayUrl));

  await runInProject(
    join(ROOT_DIRECTORY, "node_modules/.bin/tsc"),
    "--strict",
    "--module",
    "nodenext",
    "--lib",
    "es2022",
    "main.ts",
  );
  const output = await runInProject(process.execPath, "main.js");

  assert.deepEqual(output.split("\n"), ["call.created", "leg.ringing", "leg.answered", "leg.hangup", "call.ended"]);
});

const PAGE = `<!doctype html><ul></ul><script type="module">
  import { consumeWithTickets } from "/sdk.js";
  const consumer = consumeWithTickets(
    (event) => (document.querySelector("ul").appendChild(document.createElement("li")).textContent = event.call_id),
    { urls: ["${gatewayUrl}"], getTicketPath },
  );
  await consumer.waitUntilReady();
  document.title = "ready";
</script>`;

test("the browser build resumes with a new ticket after a gateway's restart", async (context) => {
  const server = createServer((request, response) => {
    const isScript = request.url === "/sdk.js";
    response.setHeader("content-type", isScript ? "text/javascript" : "text/html");
    response.end(
      isScript ? readFileSync(join(projectDirectory, "node_modules/@callswitch/sdk/dist/browser.js")) : PAGE,
    );
  });
  const browser = await launchChromium();
  context.after(() => browser.close().finally(() => server.close()));
  const page = await browser.newPage();
  let expiresAt = "";
  await page.exposeFunction("getTicketPath", async () => {
    const ticket = await client.createTicket({ agent_ids: ["a17"] }, { ttlSeconds: 2 });
    expiresAt = ticket.expires_at;
    return ticket.path;
  });
  const callAgent = async (agent_id: string) =>
    (await client.createCall({ type: "originate", trunk: "manual", to: "200", agent_id })).call_id;
  await page.goto(await listenOnFreePort(server));
  await waitUntil("the page is connected", async () => (await page.title()) === "ready");
  const firstCallId = await callAgent("a17");
  await page.getByText(firstCallId).waitFor();

  await cluster.killNode(gatewayUrl);
  await callAgent("a18");
  const secondCallId = await callAgent("a17");
  await waitUntil("the ticket expires", () => Date.now() > Date.parse(expiresAt));
  await cluster.restartNode(gatewayUrl);

  await page.getByText(secondCallId).waitFor();
  assert.deepEqual(await page.locator("li").allTextContents(), [firstCallId, secondCallId]);
});
