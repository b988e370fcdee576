import { spawn, spawnSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { type TestCluster, waitUntil } from "@callswitch/testing";
import { readCodeBlock } from "./support.js";

/** Starts nginx with Debian's configuration and the manual's site. Only the paths and the user differ. */
export function startNginx(cluster: TestCluster, port: number) {
  const temporaryPaths = ["client_body", "fastcgi", "proxy", "scgi", "uwsgi"].map(
    (name) => `${name}_temp_path ${join(cluster.directory, name)};`,
  );
  const site = readExample(cluster, "nginx").replace(/listen \d+/, `listen 127.0.0.1:${port}`);
  const config = readFileSync("/etc/nginx/nginx.conf", "utf8")
    .replace(/^user .*|include \/etc\/nginx\/conf\.d.*/gm, "")
    .replace(/\/run|\/var\/log\/nginx/g, cluster.directory)
    .replace(/include \/etc\/nginx\/sites-enabled.*/, [...temporaryPaths, site].join("\n"));
  return startProxy(cluster, ["nginx", "-g", "daemon off;", "-c"], config, `127.0.0.1:${port}/telephony`);
}

/** Starts haproxy with Debian's `defaults` section and the manual's listener. */
export function startHaproxy(cluster: TestCluster, port: number) {
  const defaults = /^defaults\n(?:\s.*\n)*/m.exec(readFileSync("/etc/haproxy/haproxy.cfg", "utf8"))![0];
  const listener = readExample(cluster, "haproxy").replace(/:\d+/, `127.0.0.1:${port}`);
  return startProxy(cluster, ["haproxy", "-f"], defaults + listener, `127.0.0.1:${port}`);
}

function usesTls(cluster: TestCluster): boolean {
  return cluster.gatewayUrls[0]!.startsWith("https:");
}

function readExample(cluster: TestCluster, language: string): string {
  return readCodeBlock("docs/operators/load-balancers.md", language, usesTls(cluster) ? 1 : 0)
    .replaceAll("/etc/ssl/callswitch", join(cluster.directory, "gateway-1/tls"))
    .replace(/(gateway-\d):7401/g, (_, nodeId: string) => new URL(cluster.getNode(nodeId).url).host);
}

async function startProxy(
  cluster: TestCluster,
  [name, ...options]: [string, ...string[]],
  config: string,
  address: string,
) {
  const url = `${usesTls(cluster) ? "https" : "http"}://${address}`;
  const configFile = join(cluster.directory, `${name}.conf`);
  writeFileSync(configFile, config);
  const child = spawn(`/usr/sbin/${name}`, [...options, configFile], { stdio: "inherit" });
  child.unref();
  process.once("exit", () => child.kill());
  const curlArguments = ["--fail", "--max-time", "5", `${url}/servingz`];
  if (usesTls(cluster)) curlArguments.push("--cacert", join(cluster.directory, "ca/ca.pem"));
  await waitUntil(`${name} forwards requests`, () => spawnSync("curl", curlArguments).status === 0);
  return { name, url };
}
