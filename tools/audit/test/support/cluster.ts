import { type ChildProcess, execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { sendRequest } from "../../src/client/http.js";
import type { ClusterFile, ClusterNode } from "../../src/client/model.js";
import { waitUntil } from "../../src/wait.js";

export const LAUNCHER_PATH = process.env.AUDIT_LAUNCHER ?? join(import.meta.dirname, "../../../../callswitch");
const PORT_COUNT = 16;

export async function runCli(...args: string[]): Promise<string> {
  return (await promisify(execFile)(LAUNCHER_PATH, args)).stdout;
}

function isPortFree(port: number): Promise<boolean> {
  return new Promise((resolve) => {
    const server = createServer().on("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });
}

/** Picks a free range among the 400 ports from `AUDIT_FIRST_PORT`. */
export function findBasePort(): Promise<number> {
  return waitUntil("a free port range", async () => {
    const basePort = Number(process.env.AUDIT_FIRST_PORT ?? 14_100) + PORT_COUNT * randomInt(25);
    const results = await Promise.all(Array.from({ length: PORT_COUNT }, (_, index) => isPortFree(basePort + index)));
    return results.every(Boolean) && basePort;
  });
}

/** A cluster under `callswitch up`, controlled only through its `cluster.json`. */
export class Cluster {
  readonly directory = mkdtempSync(join(tmpdir(), "callswitch-audit-"));
  readonly filePath = join(this.directory, "cluster.json");
  private readonly processes: ChildProcess[] = [];
  file!: ClusterFile;

  constructor(
    private readonly options: { switchCount?: number; environment?: NodeJS.ProcessEnv; launcherPath?: string } = {},
  ) {}

  async start(...extraOptions: string[]): Promise<void> {
    const options = [
      "--nodes",
      String(this.options.switchCount ?? 3),
      "--gateways",
      "3",
      "--data-dir",
      this.directory,
      "--base-port",
      String(await findBasePort()),
    ];
    rmSync(this.filePath, { force: true });
    // The launcher starts as a script's background job does, with SIGINT ignored.
    const launcher = this.startProcess("bash", [
      "-c",
      'trap "" INT; exec "$0" up "$@"',
      this.options.launcherPath ?? LAUNCHER_PATH,
      ...options,
      ...extraOptions,
    ]);
    await waitUntil("cluster.json", () => existsSync(this.filePath) || launcher.exitCode !== null, 300_000);
    this.file = JSON.parse(readFileSync(this.filePath, "utf8")) as ClusterFile;
  }

  async stop(signal: NodeJS.Signals): Promise<void> {
    const running = this.processes.splice(0).filter((child) => child.kill(signal));
    await Promise.all(running.map((child) => once(child, "exit")));
  }

  async remove(): Promise<void> {
    await this.stop("SIGTERM");
    rmSync(this.directory, { recursive: true });
  }

  getNode(nodeId: string): ClusterNode {
    return this.file.nodes.find((node) => node.id === nodeId)!;
  }

  async runWhilePaused(nodeIds: string[], runAction: () => Promise<void>): Promise<void> {
    for (const nodeId of nodeIds) process.kill(this.getNode(nodeId).pid, "SIGSTOP");
    try {
      await runAction();
    } finally {
      for (const nodeId of nodeIds) process.kill(this.getNode(nodeId).pid, "SIGCONT");
    }
  }

  async killNode(node: ClusterNode): Promise<void> {
    process.kill(node.pid, "SIGKILL");
    await waitUntil(`the exit of ${node.id}`, () => !isRunning(node.pid));
  }

  async restartNode(node: ClusterNode): Promise<void> {
    const child = this.startProcess(node.command[0]!, node.command.slice(1));
    node.pid = child.pid!;
    await waitUntil(`the readiness of ${node.id}`, async () => {
      if (child.exitCode !== null) throw new Error(`${node.id} exited with status ${child.exitCode}`);
      const reply = await sendRequest("GET", `${node.url}/readyz`, {}).catch(() => undefined);
      return reply?.status === 200;
    });
  }

  private startProcess(command: string, args: string[]): ChildProcess {
    const env = { ...process.env, ...this.options.environment };
    const child = spawn(command, args, { env, stdio: ["ignore", "ignore", "inherit"] });
    this.processes.push(child);
    return child;
  }
}

export function isRunning(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}
