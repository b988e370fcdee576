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

async function runScript(script: string): Promise<void> {
  await promisify(execFile)("bash", ["-ec", script]);
}

/** Connects each site's bridge to the clients' bridge through a delay. The caller must be in new namespaces. */
export async function createNetwork(hosts: Host[], directory: string): Promise<void> {
  if (Object.keys(networkInterfaces()).length > 0) throw new Error("Run this command under `unshare --net --mount`");
  await runScript(`mkdir -p /run/netns; mount -t tmpfs tmpfs /run/netns; ip link set lo up
    ip link add clients up type bridge; ip address add ${SUBNET_PREFIX}1/24 dev clients`);
  for (const [site, delayMs] of DELAY_MS_BY_SITE) {
    await runScript(`ip link add ${site} up type bridge
      ip tuntap add ${site}-inner mode tap; ip link set ${site}-inner master ${site} up txqueuelen 10000
      ip tuntap add ${site}-outer mode tap; ip link set ${site}-outer master clients up txqueuelen 10000`);
    // Both programs exit when this process closes their standard input.
    const socketPath = join(directory, `${site}.vde`);
    startFilter("vde_switch", ["--hub", "--tap", `${site}-inner`, "--sock", socketPath]);
    await runScript(`until [[ -e ${socketPath}/ctl ]]; do sleep 0.1; done`);
    startFilter("wirefilter", ["-v", `${socketPath}:tap://${site}-outer`, "-d", String(delayMs)]);
  }
  for (const { id, address, site } of hosts) {
    await runScript(`ip netns add ${id}; ip link add ${id} master ${site} up type veth peer name eth0 netns ${id}
      ip -n ${id} address add ${address}/24 dev eth0; ip -n ${id} link set eth0 up; ip -n ${id} link set lo up`);
  }
}

function startFilter(command: string, args: string[]): void {
  const child = spawn(command, args, { stdio: ["pipe", "ignore", "inherit"] });
  process.once("exit", () => child.kill("SIGKILL"));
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
