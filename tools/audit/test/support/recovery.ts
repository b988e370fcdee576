import { rmSync } from "node:fs";
import { sendRequest } from "../../src/client/http.js";
import { waitUntil } from "../../src/wait.js";
import { type Cluster, runCli } from "./cluster.js";

/**
 * Waits until every replica on the nodes is idle, and so has saved its group's commit index. A reply shows only that a
 * majority holds an entry, and a seed keeps only the entries that it knows to be committed.
 */
export async function waitUntilReplicated(cluster: Cluster, nodeIds: string[]): Promise<void> {
  async function isIdle(nodeId: string): Promise<boolean> {
    const headers = { authorization: `Bearer ${cluster.file.token}` };
    const metrics = await (await fetch(`${cluster.getNode(nodeId).url}/metrics`, { headers })).text();
    return /^callswitch_replication_active_groups 0(\.0)?$/m.test(metrics);
  }
  // In the first pass, a follower may be idle only because its leader's last message has not arrived yet.
  for (const role of ["leaders", "followers"]) {
    await waitUntil(`idle ${role}`, async () => (await Promise.all(nodeIds.map(isIdle))).every(Boolean));
  }
}

export async function eraseDisks(cluster: Cluster, nodeIds: string[]): Promise<void> {
  const nodes = nodeIds.map((nodeId) => cluster.getNode(nodeId));
  await Promise.all(nodes.map((node) => cluster.killNode(node)));
  for (const node of nodes) rmSync(node.data_dir, { recursive: true });
}

/** Starts the nodes, runs `checkOffline` once `recover` has a plan, and accepts that plan. */
export async function recoverNodes(
  cluster: Cluster,
  nodeIds: string[],
  checkOffline?: () => Promise<void>,
): Promise<void> {
  const runRecover = (...options: string[]) => runCli("recover", "--cluster", cluster.directory, ...options);
  async function acceptPlan(): Promise<void> {
    for (const nodeId of nodeIds) {
      await waitUntil(`${nodeId} to listen`, () =>
        sendRequest("GET", `${cluster.getNode(nodeId).url}/healthz`, {}).catch(() => undefined),
      );
    }
    const planId = await waitUntil("a recovery plan", async () => {
      const output = await runRecover().catch((error: { stderr: string }) => error.stderr);
      return /--plan (\w+)/.exec(output)?.[1];
    });
    await checkOffline?.();
    await runRecover("--yes", "--plan", planId);
  }
  await Promise.all([acceptPlan(), ...nodeIds.map((nodeId) => cluster.restartNode(cluster.getNode(nodeId)))]);
}
