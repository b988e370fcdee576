import { execFile, spawn } from "node:child_process";
import { networkInterfaces } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

/** A process with a network namespace of its own, which is named after its id. */
export interface Host {
  id: string;
  address: string;
  site: string;
}

/** The one-way delay between each site and the clients. The round trips between the sites are 30, 44 and 70 ms. */
export const DELAY_MS_BY_SITE = new Map([
  ["east", 14],
  ["central", 1],
  ["west", 21],
]);
export const SUBNET_PREFIX = "10.78.0.";
/** Large frames save CPU time in the delay lines. */
const MTU = 9000;

async function runScript(script: string): Promise<void> {
  await promisify(execFile)("bash", ["-ec", script]);
}

/** Connects each site's bridge to the clients' bridge through a delay. The caller must be in new namespaces. */
export async function createNetwork(hosts: Host[], directory: string): Promise<void> {
  if (Object.keys(networkInterfaces()).length > 0) throw new Error("Run this command under `unshare --net --mount`");
  await runScript(`mkdir -p /run/netns; mount -t tmpfs tmpfs /run/netns; ip link set lo up
    ip link add clients up type bridge; ip address add ${SUBNET_PREFIX}1/24 dev clients`);
  const programPath = join(directory, "delay-line");
  await promisify(execFile)("cc", ["-O2", "-o", programPath, join(import.meta.dirname, "delay-line.c")]);
  for (const [site, delayMs] of DELAY_MS_BY_SITE) {
    const [inner, outer] = [`${site}-inner`, `${site}-outer`];
    await runScript(`ip link add ${site} up type bridge
      ip tuntap add ${inner} mode tap; ip link set ${inner} master ${site} up mtu ${MTU} txqueuelen 10000
      ip tuntap add ${outer} mode tap; ip link set ${outer} master clients up mtu ${MTU} txqueuelen 10000`);
    // A real link does not wait for the nodes' CPUs.
    const child = spawn("nice", ["-n", "-20", programPath, inner, outer, String(delayMs)], { stdio: "inherit" });
    process.once("exit", () => child.kill("SIGKILL"));
  }
  for (const { id, address, site } of hosts) {
    await runScript(`ip netns add ${id}; ip link add ${id} master ${site} up mtu ${MTU} type veth peer name eth0 mtu ${MTU} netns ${id}
      ip -n ${id} address add ${address}/24 dev eth0; ip -n ${id} link set eth0 up; ip -n ${id} link set lo up`);
  }
}

let tableCount = 0;

/** Drops `lossPercent` of the packets from `sources` to `destinations`, and returns the function that ends that. */
export async function dropPackets(sources: Host[], destinations: Host[], lossPercent = 100) {
  const table = `ip cut${++tableCount}`;
  const condition = lossPercent < 100 ? `numgen random mod 100 < ${lossPercent}` : "";
  const rule = `ip saddr { ${sources.map((host) => host.address).join()} } ${condition} drop`;
  const changeRules = (rules: string) =>
    runScript(destinations.map(({ id }) => `ip netns exec ${id} nft '${rules}'`).join("\n"));
  await changeRules(`table ${table} { chain input { type filter hook input priority 0; ${rule}; }; }`);
  return () => changeRules(`delete table ${table}`);
}
