import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, existsSync, mkdirSync, openSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { sendRequest } from "../client/http.js";
import type { ClusterFile, ClusterNode, PhoneRecord } from "../client/model.js";
import type { Recorder } from "../history.js";
import { createTenants } from "../recorder/tenants.js";
import { waitUntil } from "../wait.js";
import { createNetwork, DELAY_MS_BY_SITE, type Host, SUBNET_PREFIX } from "./network.js";

export const SITES = [...DELAY_MS_BY_SITE.keys()];
export const TRUNK_NAME = "audit-carrier";
export const TRUNK_TIMEOUT_MS = 20_000;
export const LOST_NODE_TIMEOUT_MS = 15_000;

function createHosts(prefix: string, countPerSite: number, firstAddress: number): Host[] {
  return Array.from({ length: countPerSite * SITES.length }, (_, index) => ({
    id: `${prefix}-${index + 1}`,
    address: SUBNET_PREFIX + (firstAddress + index),
    site: SITES[index % SITES.length]!,
  }));
}

/** Three sites, each with two switch nodes, a gateway that is a sequencer, and an instance of one shared trunk. */
export class SiteCluster {
  readonly switches = createHosts("switch", 2, 11);
  readonly gateways = createHosts("gateway", 1, 31);
  readonly instances = createHosts("phones", 1, 51);
  readonly nodes = [...this.switches, ...this.gateways];
  readonly hosts = [...this.nodes, ...this.instances];
  private readonly processes = new Map<Host, ChildProcess>();
  private readonly stoppedProcesses = new WeakSet<ChildProcess>();
  private readonly phoneFilePaths: string[] = [];
  file!: ClusterFile;

  constructor(
    private readonly launcherPath: string,
    private readonly directory: string,
    private readonly addRecord: Recorder,
  ) {}

  async start(initOptions: string[]): Promise<void> {
    const listAddresses = (hosts: Host[]) => hosts.map((host) => host.address).join();
    await this.runCli(
      "init",
      "--allow-plaintext",
      `--switch-hosts=${listAddresses(this.switches)}`,
      `--gateway-hosts=${listAddresses(this.gateways)}`,
      ...SITES.map((site) => `--site=${site}=${listAddresses(this.nodes.filter((node) => node.site === site))}`),
      `--set=cluster_settings.trunk_timeout=${TRUNK_TIMEOUT_MS}ms`,
      `--set=cluster_settings.lost_node_timeout=${LOST_NODE_TIMEOUT_MS}ms`,
      ...initOptions,
    );
    this.file = JSON.parse(readFileSync(join(this.directory, "cluster.json"), "utf8")) as ClusterFile;
    await createNetwork(this.hosts, this.directory);
    process.once("exit", () => this.processes.forEach((child) => child.kill("SIGKILL")));
    this.startProcesses(this.nodes);
    await this.waitUntilReady(this.nodes);
    // A trunk can be shared only once the cluster has a second tenant.
    await createTenants(this.file, ["audit-1"]);
    await this.runCli("add-trunk", TRUNK_NAME, "--tenant=*");
    this.startProcesses(this.instances);
  }

  async runCli(...args: string[]): Promise<string> {
    return (await promisify(execFile)(this.launcherPath, [...args, `--data-dir=${this.directory}`])).stdout;
  }

  /** Adds the calls of a workload until `stopSignal`. Only the rules about the feed judge them. */
  startWorkload(name: string, scale: string, stopSignal: AbortSignal): void {
    const log = openSync(join(this.directory, "bench.log"), "a");
    const options = [`--cluster=${this.directory}`, `--workload=${name}`, `--scale=${scale}`, "--duration=3600"];
    const child = spawn(this.launcherPath, ["bench", "--no-faults", ...options], {
      stdio: ["ignore", log, log],
      env: { CALLSWITCH_JAVA_OPTS: "-Xmx2g", ...process.env },
    });
    closeSync(log);
    const killWorkload = () => child.kill("SIGKILL");
    stopSignal.addEventListener("abort", killWorkload);
    process.once("exit", killWorkload);
    child.once("exit", (status) => {
      if (!stopSignal.aborted) this.addRecord({ kind: "failure", detail: `bench exited with status ${status}` });
    });
  }

  getNode(host: Host): ClusterNode {
    return this.file.nodes.find((node) => node.id === host.id)!;
  }

  startProcesses(hosts: Host[]): void {
    for (const host of hosts.filter((host) => !this.processes.has(host))) {
      mkdirSync(join(this.directory, host.id), { recursive: true });
      const log = openSync(join(this.directory, host.id, "output.log"), "a");
      const child = spawn("ip", ["netns", "exec", host.id, this.launcherPath, ...this.createArguments(host)], {
        stdio: ["ignore", log, log],
        env: { CALLSWITCH_JAVA_OPTS: "-Xms256m -Xmx1g", ...process.env },
      });
      closeSync(log);
      this.processes.set(host, child);
      child.once("exit", (status) => {
        this.processes.delete(host);
        if (!this.stoppedProcesses.has(child))
          this.addRecord({ kind: "failure", detail: `${host.id} exited with status ${status}` });
      });
    }
  }

  async stopProcesses(hosts: Host[], signal: "SIGKILL" | "SIGTERM"): Promise<void> {
    const children = hosts.flatMap((host) => this.processes.get(host) ?? []);
    const exits = children.map((child) => once(child, "exit"));
    for (const child of children) this.stoppedProcesses.add(child);
    this.sendSignal(hosts, signal);
    await Promise.all(exits);
  }

  sendSignal(hosts: Host[], signal: NodeJS.Signals): void {
    for (const host of hosts) this.processes.get(host)?.kill(signal);
  }

  /** Records a timeout as a failure and returns, so that the fault's effects are still recorded. */
  async waitUntilReady(nodes: Host[]): Promise<void> {
    for (const node of nodes) {
      await waitUntil(`the readiness of ${node.id}`, async () => {
        const url = `${this.getNode(node).url}/readyz`;
        return (await sendRequest("GET", url, { timeoutMs: 2000 }).catch(() => undefined))?.status === 200;
      }).catch((error: unknown) => this.addRecord({ kind: "failure", detail: String(error) }));
    }
  }

  /** Omits the last line of each file, which is empty, or incomplete after a kill. */
  readPhoneRecords(): PhoneRecord[] {
    const lines = this.phoneFilePaths
      .filter((path) => existsSync(path))
      .flatMap((path) => readFileSync(path, "utf8").split("\n").slice(0, -1));
    return lines.map((line) => JSON.parse(line) as PhoneRecord);
  }

  private createArguments(host: Host): string[] {
    if (this.nodes.includes(host)) return ["node", `--config=${join(this.directory, host.id, "node.yaml")}`];
    const overridesPath = join(this.directory, host.id, "overrides.yaml");
    const recordPath = join(this.directory, host.id, `phones-${this.phoneFilePaths.length}.jsonl`);
    this.phoneFilePaths.push(recordPath);
    writeFileSync(overridesPath, JSON.stringify({ site: host.site, instance_name: host.id, record_file: recordPath }));
    const trunkPath = join(this.directory, "trunks", TRUNK_NAME, "trunk.yaml");
    return ["phones", `--config=${trunkPath}`, `--config=${overridesPath}`];
  }
}
