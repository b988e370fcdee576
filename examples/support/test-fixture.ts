import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { after } from "node:test";
import { CallswitchClient } from "@callswitch/sdk";
import { type ClusterOptions, ROOT_DIRECTORY, startCluster, waitUntil } from "@callswitch/testing";

/** A child process that runs in the repository's root. */
export class TestProcess {
  readonly #child: ChildProcess;
  readonly #exit: Promise<unknown>;
  #output = "";

  constructor([executable, ...commandArguments]: [string, ...string[]], environment: NodeJS.ProcessEnv) {
    this.#child = spawn(executable, commandArguments, { cwd: ROOT_DIRECTORY, env: { ...process.env, ...environment } });
    this.#exit = once(this.#child, "exit");
    for (const stream of [this.#child.stdout, this.#child.stderr])
      stream?.on("data", (chunk) => (this.#output += chunk));
  }

  /** Returns the first match of `pattern` in the output. */
  waitForOutput(pattern: RegExp): Promise<string> {
    return waitUntil(`the process prints ${pattern}`, () => {
      this.#assertRunning();
      return pattern.exec(this.#output)?.[0];
    });
  }

  /** Sends SIGKILL. Throws if the process has exited by itself. */
  async kill(): Promise<void> {
    this.#assertRunning();
    await this.stop("SIGKILL");
  }

  sendSignal(signal: "SIGSTOP" | "SIGCONT"): void {
    this.#assertRunning();
    this.#child.kill(signal);
  }

  async stop(signal: NodeJS.Signals = "SIGTERM"): Promise<void> {
    this.#child.kill(signal);
    this.#child.kill("SIGCONT");
    await this.#exit;
  }

  #assertRunning(): void {
    const { exitCode, spawnargs } = this.#child;
    if (exitCode !== null) throw new Error(`${spawnargs.join(" ")} exited with status ${exitCode}:\n${this.#output}`);
  }
}

/** Starts a cluster. It and every started process stop after the file's last test. */
export async function startFixture(options: ClusterOptions = {}) {
  const cluster = await startCluster({ switchCount: 1, gatewayCount: 1, ...options });
  const client = new CallswitchClient({ urls: cluster.gatewayUrls, token: cluster.token });
  const clusterEnvironment = { CALLSWITCH_URL: cluster.gatewayUrls.join(","), CALLSWITCH_TOKEN: cluster.token };
  const processes: TestProcess[] = [];
  after(async () => {
    for (const child of processes.toReversed()) await child.stop();
    await client.close();
    await cluster.stop();
  });

  function startProcess(command: [string, ...string[]], environment: NodeJS.ProcessEnv = {}): TestProcess {
    const child = new TestProcess(command, { ...clusterEnvironment, ...environment });
    processes.push(child);
    return child;
  }

  function startExample(name: string, commandArguments: string[] = [], environment?: NodeJS.ProcessEnv): TestProcess {
    return startProcess(
      [process.execPath, "--import=tsx", `examples/${name}/main.ts`, ...commandArguments],
      environment,
    );
  }

  return { cluster, client, startProcess, startExample };
}
