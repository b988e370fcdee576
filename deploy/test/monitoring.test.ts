import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { CallswitchClient } from "@callswitch/sdk";
import { repeatUntilStopped, reservePorts, startCluster, waitUntil } from "@callswitch/testing";
import { readRepositoryFile, runCommand } from "./support.js";

const ALERTS_FILE = "deploy/prometheus/alerts.yml";
const ALERT_TESTS_FILE = "deploy/prometheus/alerts.test.yml";
const DASHBOARD_FILE = "deploy/grafana/dashboard.json";

const cluster = await startCluster({ switchCount: 1, gatewayCount: 1 });
const client = new CallswitchClient({ urls: cluster.gatewayUrls, token: cluster.token });
after(() => client.close().finally(() => cluster.stop()));
await client.createSubscription("crm");
await client.sendRequest("POST", "/v1/sites", { sites: [{ name: "east", nodes: cluster.nodes.map(({ id }) => id) }] });
const scrapes = await Promise.all(
  cluster.nodes.flatMap(({ url }) => [scrapeMetrics(url), scrapeMetrics(url, cluster.token)]),
);

async function scrapeMetrics(url: string, token?: string): Promise<string> {
  return (await fetch(`${url}/metrics`, { headers: token ? { authorization: `Bearer ${token}` } : {} })).text();
}

test("only a token with the metrics scope sees the names of applications and subscriptions", async () => {
  const url = cluster.gatewayUrls[0]!;
  async function scrapeWithScope(scope: string): Promise<string> {
    const { token } = await client.sendRequest<{ token: string }>("POST", "/v1/tokens", {
      application: "prometheus",
      scopes: [scope],
    });
    return scrapeMetrics(url, token);
  }

  assert.match(
    await scrapeWithScope("metrics"),
    /^callswitch_subscription_lag_events{application="operator",subscription="crm"} 0/m,
  );
  for (const text of [await scrapeMetrics(url), await scrapeWithScope("events")]) {
    assert.match(text, /^callswitch_subscription_lag_events 0/m);
    assert.doesNotMatch(text, /"operator"|"crm"/);
  }
  assert.match(await scrapeMetrics(url, "unknown"), /"status":401/);
});

test("a gauge measures the quarantine of a corrupt disk until the manual's command deletes it", async (context) => {
  const replicatedCluster = await startCluster({ gatewayCount: 1 });
  context.after(() => replicatedCluster.stop());
  const { id, url } = replicatedCluster.getNode("switch-1");
  const nodeDirectory = join(replicatedCluster.directory, id);
  const readGauge = async () => Number(/^callswitch_quarantine_bytes (.*)/m.exec(await scrapeMetrics(url))![1]);
  await replicatedCluster.killNode(id);
  const identityFile = join(nodeDirectory, "data/identity");
  writeFileSync(identityFile, readFileSync(identityFile).reverse());

  await replicatedCluster.restartNode(id);
  assert.ok((await readGauge()) > 0);
  runCommand(["bash", "-c", /^find .*quarantine.*/m.exec(readRepositoryFile("docs/operators/operations.md"))![0]], {
    cwd: nodeDirectory,
  });

  assert.equal(await readGauge(), 0);
});

test("every node's metrics pass promtool", () => {
  for (const input of scrapes) assert.equal(runCommand(["promtool", "check", "metrics"], { input }), "");
});

test("the nodes export every metric that the alerts, the dashboard and the manual name", () => {
  const exportedNames = new Set(scrapes.join("").match(/(?<=^|^# TYPE )\w+/gm));
  for (const file of [ALERTS_FILE, DASHBOARD_FILE, "docs/operators/monitoring.md"]) {
    const usedNames = readRepositoryFile(file).match(/\b(callswitch|process|jvm)_\w+/g)!;
    assert.deepEqual(
      usedNames.filter((name) => !exportedNames.has(name)),
      [],
    );
  }
});

test("every alert has a passing rule test", () => {
  const findAlertNames = (file: string) => new Set(readRepositoryFile(file).match(/Callswitch\w+/g));
  assert.deepEqual(findAlertNames(ALERT_TESTS_FILE), findAlertNames(ALERTS_FILE));
  assert.match(runCommand(["promtool", "check", "config", "deploy/prometheus/prometheus.yml"]), /SUCCESS/);
  assert.match(runCommand(["promtool", "test", "rules", ALERT_TESTS_FILE]), /SUCCESS/);
});

test("every dashboard query returns a number from a Prometheus that scrapes the cluster", async (context) => {
  const configFile = join(cluster.directory, "prometheus.yml");
  writeFileSync(join(cluster.directory, "metrics.token"), `${cluster.token}\n`);
  const targets = cluster.nodes.map(({ url }) => new URL(url).host);
  writeFileSync(
    configFile,
    JSON.stringify({
      scrape_configs: [
        {
          job_name: "callswitch",
          scrape_interval: "1s",
          authorization: { credentials_file: "metrics.token" },
          static_configs: [{ targets }],
        },
      ],
    }),
  );
  const address = `127.0.0.1:${(await reservePorts()).basePort + 1}`;
  const prometheus = spawn(
    "prometheus",
    [
      `--config.file=${configFile}`,
      `--storage.tsdb.path=${cluster.directory}/prometheus`,
      `--web.listen-address=${address}`,
    ],
    { stdio: "ignore" },
  );
  context.after(() => prometheus.kill() && once(prometheus, "exit"));
  context.after(repeatUntilStopped(() => client.createCall({ type: "originate", to: "busy" }), 100));

  const { panels } = JSON.parse(readRepositoryFile(DASHBOARD_FILE)) as { panels: { targets: { expr: string }[] }[] };
  for (const { expr } of panels.flatMap((panel) => panel.targets)) {
    const query = expr.replaceAll("$job", "callswitch").replaceAll("$__rate_interval", "1m");
    await waitUntil(`${query} returns a number`, async () => {
      const response = await fetch(`http://${address}/api/v1/query?query=${encodeURIComponent(query)}`).catch(
        () => null,
      );
      if (!response?.ok) return false;
      const { data } = (await response.json()) as { data: { result: { value: [number, string] }[] } };
      return data.result.some(({ value }) => Number.isFinite(Number(value[1])));
    });
  }
});
