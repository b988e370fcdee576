import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, existsSync, mkdtempSync, openSync, readFileSync, rmSync } from "node:fs";
import type { Server } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { waitUntil } from "./polling.js";
import { reservePorts } from "./ports.js";

export const ROOT_DIRECTORY = fileURLToPath(new URL("../../../", import.meta.url));
/** Includes the build that `./callswitch` may run first. */
const START_TIMEOUT_MS = 300_000;

export interface ClusterOptions {
  /** The default is 3. */
  switchCount?: number;
  /** The default is 3. */
  gatewayCount?: number;
  /** Keys of `node.yaml` for every node, such as `{"http.cors_origins": ["*"]}`. */
  settings?: Record<string, unknown>;
  /** Creates the cluster with `./callswitch restore` from this backup. */
  backupDirectory?: string;
  /** Generates certificates, whose authority is `ca/ca.pem`. Such a cluster's nodes cannot be restarted or resumed. */
  tls?: boolean;
}

/** A node of `cluster.json`. */
export interface TestNode {
  id: string;
  roles: string[];
  url: string;
  pid: number;
  command: [string, ...string[]];
}

/** Runs `./callswitch up` on free ports in a temporary directory, and resolves once the cluster is ready. */
export async function startCluster(options: ClusterOptions = {}): Promise<TestCluster> {
  const { basePort, reservation } = await reservePorts();
  const cluster = new TestCluster(reservation);
  try {
    await cluster.launchNodes(basePort, options);
    return cluster;
  } catch (error) {
    await cluster.stop();
    throw error;
  }
}

export class TestCluster {
  /** Holds `cluster.json` and each node's directory. `stop` deletes it, unless `CALLSWITCH_TEST_KEEP_DATA` is set. */
  readonly directory = mkdtempSync(join(tmpdir(), "callswitch-test-"));
  /** Has every scope. */
  token = "";
  nodes: TestNode[] = [];
  readonly #children = new Set<ChildProcess>();
  readonly #runningPids = new Set<number>();

  constructor(private readonly portReservation: Server) {
    process.once("exit", this.#killProcesses).once("SIGTERM", exitProcess);
  }

  get gatewayUrls(): string[] {
    return this.nodes.filter((node) => node.roles.includes("gateway")).map((node) => node.url);
  }

  /** Finds a node by its id or URL. */
  getNode(idOrUrl: string): TestNode {
    const node = this.nodes.find(({ id, url }) => id === idOrUrl || url === idOrUrl);
    if (!node) throw new Error(`The cluster has no node ${idOrUrl}`);
    return node;
  }

  async launchNodes(
    basePort: number,
    { switchCount = 3, gatewayCount = 3, settings = {}, backupDirectory, tls }: ClusterOptions,
  ): Promise<void> {
    if (backupDirectory) {
      const listHosts = (count: number) => Array<string>(count).fill("127.0.0.1").join(",");
      execFileSync(join(ROOT_DIRECTORY, "callswitch"), [
        "restore",
        backupDirectory,
        `--switch-hosts=${listHosts(switchCount)}`,
        `--gateway-hosts=${listHosts(gatewayCount)}`,
        `--base-port=${basePort}`,
        `--data-dir=${this.directory}`,
      ]);
      // Its next appearance means that the cluster is ready.
      rmSync(join(this.directory, "cluster.json"));
    }
    const logFile = `${this.directory}.log`;
    const launcher = this.#spawnProcess(logFile, [
      join(ROOT_DIRECTORY, "callswitch"),
      "up",
      `--nodes=${switchCount}`,
      `--gateways=${gatewayCount}`,
      `--base-port=${basePort}`,
      `--data-dir=${this.directory}`,
      "--shards=24",
      ...(tls ? ["--tls"] : []),
      ...Object.entries(settings).map(([key, value]) => `--set=${key}=${JSON.stringify(value)}`),
    ]);
    const clusterFile = join(this.directory, "cluster.json");
    await waitUntil(
      "the cluster is ready",
      () => existsSync(clusterFile) || !this.#children.has(launcher),
      START_TIMEOUT_MS,
    );
    if (!existsSync(clusterFile)) throw new Error(`callswitch up failed:\n${readFileSync(logFile, "utf8")}`);
    ({ token: this.token, nodes: this.nodes } = JSON.parse(readFileSync(clusterFile, "utf8")) as TestCluster);
    this.nodes.forEach((node) => this.#runningPids.add(node.pid));
  }

  /** Sends `signal` at once, and resolves when the process has exited. */
  async killNode(idOrUrl: string, signal: "SIGKILL" | "SIGTERM" = "SIGKILL"): Promise<void> {
    const { pid } = this.getNode(idOrUrl);
    process.kill(pid, signal);
    await waitUntil(`${idOrUrl} has exited`, () => !signalProcess(pid, 0));
    this.#runningPids.delete(pid);
  }

  /** Starts a killed node on its data, and resolves once every running node is ready. */
  async restartNode(idOrUrl: string): Promise<void> {
    const node = this.getNode(idOrUrl);
    node.pid = this.#spawnProcess(join(this.directory, node.id, "output.log"), node.command).pid!;
    this.#runningPids.add(node.pid);
    await this.#waitUntilReady();
  }

  /** Freezes a node, whose connections stay open and send nothing. */
  pauseNode(idOrUrl: string): void {
    process.kill(this.getNode(idOrUrl).pid, "SIGSTOP");
  }

  /** Continues a paused node, and resolves once every running node is ready. */
  async resumeNode(idOrUrl: string): Promise<void> {
    process.kill(this.getNode(idOrUrl).pid, "SIGCONT");
    await this.#waitUntilReady();
  }

  async stop(): Promise<void> {
    process.off("exit", this.#killProcesses).off("SIGTERM", exitProcess);
    this.#killProcesses();
    await Promise.all([...this.#children].map((child) => once(child, "exit")));
    this.portReservation.close();
    if (process.env.CALLSWITCH_TEST_KEEP_DATA) return;
    for (const path of [this.directory, `${this.directory}.log`]) rmSync(path, { recursive: true, force: true });
  }

  readonly #killProcesses = (): void => {
    this.#runningPids.forEach((pid) => signalProcess(pid, "SIGKILL"));
    this.#runningPids.clear();
    this.#children.forEach((child) => child.kill("SIGTERM"));
  };

  #spawnProcess(logFile: string, [executable, ...commandArguments]: TestNode["command"]): ChildProcess {
    const log = openSync(logFile, "a");
    const child = spawn(executable, commandArguments, { stdio: ["ignore", log, log] });
    closeSync(log);
    this.#children.add(child);
    return child.once("exit", () => this.#children.delete(child));
  }

  async #waitUntilReady(): Promise<void> {
    for (const { id, url } of this.nodes.filter((node) => this.#runningPids.has(node.pid))) {
      await waitUntil(`${id} is ready`, () => isNodeReady(url));
    }
  }
}

/** The test runner ends a timed-out file with SIGTERM, whose default action would skip the `exit` listeners. */
function exitProcess(): void {
  process.exit(1);
}

async function isNodeReady(url: string): Promise<boolean> {
  const response = await fetch(`${url}/readyz`, { method: "HEAD", signal: AbortSignal.timeout(2000) }).catch(
    () => null,
  );
  return response?.ok ?? false;
}

/** Returns false if the process does not exist. */
function signalProcess(pid: number, signal: NodeJS.Signals | 0): boolean {
  try {
    return process.kill(pid, signal);
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "ESRCH") return false;
    throw error;
  }
}
