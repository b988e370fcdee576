import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { reservePorts, startCluster } from "@callswitch/testing";
import { startHaproxy, startNginx } from "./proxies.js";
import { runCommand } from "./support.js";

const cluster = await startCluster({ switchCount: 1, tls: true });
after(() => cluster.stop());
const resolveTlsFile = (name: string) => join(cluster.directory, "gateway-1/tls", name);
writeFileSync(
  resolveTlsFile("certificate-and-key.pem"),
  Buffer.concat(["certificate.pem", "key.pem"].map((name) => readFileSync(resolveTlsFile(name)))),
);
const { basePort } = await reservePorts();

for (const { name, url } of [await startNginx(cluster, basePort + 1), await startHaproxy(cluster, basePort + 2)]) {
  test(`a command and its event pass through ${name} with TLS`, () => {
    const options = [`--url=${url}`, `--token=${cluster.token}`, `--ca-certificate=${resolveTlsFile("ca.pem")}`];

    runCommand(["./callswitch", "call", "originate", "to=100", `queue=${name}`, ...options]);

    const output = runCommand([
      "./callswitch",
      "tail",
      "--start=earliest",
      `--queues=${name}`,
      "--count=1",
      ...options,
    ]);
    assert.match(output, /call\.created/);
  });
}
