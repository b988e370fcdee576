import { spawn } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { type TestCluster, waitUntil } from "@callswitch/testing";
import { readCodeBlock } from "./support.js";

/** Starts nginx with Debian's configuration and the manual's site. Only the paths and the user differ. */
export function startNginx(cluster: TestCluster, port: number) {
  const temporaryPaths = ["client_body", "fastcgi", "proxy", "scgi", "uwsgi"].map(
    (name) => `${name}_temp_path ${join(cluster.directory, name)};`,
  );
  const site = readExample(cluster, "nginx").replace("listen 8080", `listen 127.0.0.1:${port}`);
  const config = readFileSync("/etc/nginx/nginx.conf", "utf8")
    .replace(/^user .*|include \/etc\/nginx\/conf\.d.*/gm, "")
    .replace(/\/run|\/var\/log\/nginx/g, cluster.directory)
    .replace(/include \/etc\/nginx\/sites-enabled.*/, [...temporaryPaths, site].join("\n"));
  return startProxy(cluster, ["nginx", "-g", "daemon off;", "-c"], config, `http://127.0.0.1:${port}/telephony`);
}

/** Starts haproxy with Debian's `defaults` section and the manual's listener. */
export function startHaproxy(cluster: TestCluster, port: number) {
  const defaults = /^defaults\n(?:\s.*\n)*/m.exec(readFileSync("/etc/haproxy/haproxy.cfg", "utf8"))![0];
  const listener = readExample(cluster, "haproxy").replace(":8080", `127.0.0.1:${port}`);
  return startProxy(cluster, ["haproxy", "-f"], defaults + listener, `http://127.0.0.1:${port}`);
}

function readExample(cluster: TestCluster, language: string): string {
  return readCodeBlock("docs/operators/load-balancers.md", language).replace(
    /(gateway-\d):7401/g,
    (_, nodeId: string) => new URL(cluster.getNode(nodeId).url).host,
  );
}

async function startProxy(
  cluster: TestCluster,
  [name, ...options]: [string, ...string[]],
  config: string,
  url: string,
) {
  const configFile = join(cluster.directory, `${name}.conf`);
  writeFileSync(configFile, config);
  const child = spawn(`/usr/sbin/${name}`, [...options, configFile], { stdio: "inherit" });
  child.unref();
  process.once("exit", () => child.kill());
  await waitUntil(`${name} forwards requests`, async () => (await fetch(`${url}/servingz`).catch(() => null))?.ok);
  return { name, url };
}
