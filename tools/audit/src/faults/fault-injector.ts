import { cp, rename, rm } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { sendRequest } from "../client/http.js";
import type { FaultRecord, Recorder } from "../history.js";
import type { Random } from "../recorder/random.js";
import { waitUntil } from "../wait.js";
import { dropPackets, type Host } from "./network.js";
import { LOST_NODE_TIMEOUT_MS, type SiteCluster, SITES, TRUNK_TIMEOUT_MS } from "./site-cluster.js";

/** What a fault permits or requires of the cluster. */
type Effects = Omit<FaultRecord, "kind" | "name" | "hostIds" | "startMs" | "endMs">;

interface Fault {
  drawHosts: () => Host[];
  /** Injects the fault and repairs it. */
  inject: (hosts: Host[]) => Promise<Effects | void>;
}

const DURATIONS_MS = [300, 700, 1500, 3000, 5000, 9000];
const SITE_LOSS_MS = 16_000;

/** Injects faults within the documented fault model, and records each. */
export class FaultInjector {
  readonly faults: Record<string, Fault>;

  constructor(
    private readonly cluster: SiteCluster,
    private readonly random: Random,
    private readonly addRecord: Recorder,
  ) {
    const drawNode = () => [random.drawElement(random.drawElement([cluster.switches, cluster.gateways]))];
    const drawTwoNodes = () => [...new Set([...drawNode(), ...drawNode()])];
    const drawSwitch = () => [random.drawElement(cluster.switches)];
    const drawInstance = () => [random.drawElement(cluster.instances)];
    const drawSite = (hosts = cluster.nodes) => {
      const site = random.drawElement(SITES);
      return hosts.filter((host) => host.site === site);
    };
    const drawWholeSite = () => drawSite(cluster.hosts);
    const define = (drawHosts: Fault["drawHosts"], inject: Fault["inject"]) => ({ drawHosts, inject });
    this.faults = {
      kill_nodes: define(drawTwoNodes, (hosts) => this.killHosts(hosts)),
      pause_nodes: define(drawTwoNodes, (hosts) => this.pauseHosts(hosts)),
      isolate_node: define(drawNode, (hosts) => this.isolateHosts(hosts)),
      cut_node_one_way: define(drawNode, (hosts) => this.cutOneWay(hosts)),
      drain_node: define(drawNode, (hosts) => this.drainHosts(hosts, `nodes/${hosts[0]!.id}`)),
      lose_switch: define(drawSwitch, (hosts) => this.killHosts(hosts, LOST_NODE_TIMEOUT_MS + 10_000)),
      empty_disk: define(drawNode, (hosts) => this.eraseDisks(hosts)),
      old_disk: define(drawNode, (hosts) => this.restoreOldDisk(hosts[0]!)),
      rebuild_sequencers: define(
        () => cluster.gateways,
        (hosts) => this.rebuildSequencers(hosts),
      ),
      kill_all: define(
        () => cluster.nodes,
        (hosts) => this.killHosts(hosts, 0),
      ),
      kill_site: define(drawWholeSite, (hosts) => this.killHosts(hosts, SITE_LOSS_MS)),
      pause_site: define(drawWholeSite, (hosts) => this.pauseHosts(hosts, SITE_LOSS_MS)),
      isolate_site: define(drawWholeSite, (hosts) => this.isolateHosts(hosts, SITE_LOSS_MS)),
      cut_site_one_way: define(drawWholeSite, (hosts) => this.cutOneWay(hosts, SITE_LOSS_MS)),
      flap_site: define(drawWholeSite, (hosts) => this.flapLinks(hosts)),
      cut_site_link: define(drawSite, (hosts) => this.cutSiteLink(hosts)),
      lose_packets: define(drawWholeSite, (hosts) => this.losePackets(hosts)),
      drain_site: define(drawSite, (hosts) => this.drainHosts(hosts, `sites/${hosts[0]!.site}`)),
      empty_site: define(drawSite, (hosts) => this.eraseDisks(hosts)),
      kill_trunk: define(drawInstance, (hosts) => this.killHosts(hosts)),
      restart_trunk: define(drawInstance, (hosts) => this.restartInstance(hosts)),
      pause_trunk: define(drawInstance, (hosts) => this.pauseHosts(hosts)),
      isolate_trunk: define(drawInstance, (hosts) => this.isolateHosts(hosts, 8000)),
      time_out_trunk: define(drawInstance, (hosts) => this.isolateHosts(hosts, TRUNK_TIMEOUT_MS + 5000)),
    };
  }

  async injectFault(name: string): Promise<void> {
    const { drawHosts, inject } = this.faults[name]!;
    const hosts = drawHosts();
    const hostIds = hosts.map((host) => host.id);
    const startMs = Date.now();
    console.error(new Date(startMs).toISOString(), name, hostIds.join());
    const effects = await inject(hosts).catch((error: unknown) =>
      this.addRecord({ kind: "failure", detail: `${name} of ${hostIds.join()}: ${String(error)}` }),
    );
    this.addRecord({ kind: "fault", name, hostIds, startMs, endMs: Date.now(), ...effects });
  }

  private drawDuration(): number {
    return this.random.drawElement(DURATIONS_MS);
  }

  private selectNodes(hosts: Host[]): Host[] {
    return hosts.filter((host) => this.cluster.nodes.includes(host));
  }

  private selectOthers(hosts: Host[]): Host[] {
    return this.cluster.hosts.filter((host) => !hosts.includes(host));
  }

  /** Waits while `hosts` are out of service, and returns what the other nodes must have done meanwhile. */
  private async waitForOutage(hosts: Host[], durationMs: number): Promise<Effects> {
    const startMs = Date.now();
    await sleep(durationMs);
    const failedUrls = this.selectNodes(hosts).map((host) => this.cluster.getNode(host).url);
    const isTolerated = new Set(hosts.map((host) => host.site)).size === 1;
    // TCP's retransmission timeout can prolong a cut by its own duration.
    const hasInstance = failedUrls.length < hosts.length;
    const losesLegs = hasInstance && 2 * durationMs > TRUNK_TIMEOUT_MS;
    return { outage: isTolerated ? { failedUrls, startMs, endMs: Date.now() } : undefined, losesLegs };
  }

  private async killHosts(hosts: Host[], durationMs = this.drawDuration()): Promise<Effects> {
    await this.cluster.stopProcesses(hosts, "SIGKILL");
    const { outage } = await this.waitForOutage(hosts, durationMs);
    this.cluster.startProcesses(hosts);
    await this.cluster.waitUntilReady(this.selectNodes(hosts));
    const endsInstance = this.selectNodes(hosts).length < hosts.length;
    return { outage, endsInstance, losesLegs: endsInstance };
  }

  private async pauseHosts(hosts: Host[], durationMs = this.drawDuration()): Promise<Effects> {
    this.cluster.sendSignal(hosts, "SIGSTOP");
    const effects = await this.waitForOutage(hosts, durationMs);
    this.cluster.sendSignal(hosts, "SIGCONT");
    return effects;
  }

  private async cutBothWays(left: Host[], right: Host[], lossPercent?: number): Promise<() => Promise<unknown>> {
    const repairs = await Promise.all([dropPackets(left, right, lossPercent), dropPackets(right, left, lossPercent)]);
    return () => Promise.all(repairs.map((repairLinks) => repairLinks()));
  }

  private async isolateHosts(hosts: Host[], durationMs = this.drawDuration()): Promise<Effects> {
    const repairLinks = await this.cutBothWays(hosts, this.selectOthers(hosts));
    return this.waitForOutage(hosts, durationMs).finally(repairLinks);
  }

  private async cutOneWay(hosts: Host[], durationMs = this.drawDuration()): Promise<Effects> {
    const others = this.selectOthers(hosts);
    const repairLinks = await (this.random.drawInteger(2) ? dropPackets(hosts, others) : dropPackets(others, hosts));
    return this.waitForOutage(hosts, durationMs).finally(repairLinks);
  }

  private async flapLinks(hosts: Host[]): Promise<void> {
    for (let count = 0; count < 5; count++) {
      await this.isolateHosts(hosts, 500 + this.random.drawInteger(2000));
      await sleep(500 + this.random.drawInteger(2000));
    }
  }

  /** The third site can relay, so every node must serve. */
  private async cutSiteLink(hosts: Host[]): Promise<Effects> {
    const otherSite = this.random.drawElement(SITES.filter((site) => site !== hosts[0]!.site));
    const otherHosts = this.cluster.nodes.filter((node) => node.site === otherSite);
    const repairLinks = await this.cutBothWays(hosts, otherHosts);
    const startMs = Date.now();
    await sleep(SITE_LOSS_MS);
    const outage = { failedUrls: [], startMs, endMs: Date.now() };
    await repairLinks();
    return { outage };
  }

  private async losePackets(hosts: Host[]): Promise<void> {
    const repairLinks = await this.cutBothWays(hosts, this.selectOthers(hosts), 5);
    await sleep(8000).finally(repairLinks);
  }

  private async drainHosts(hosts: Host[], path: string): Promise<void> {
    await this.postUntilSuccess(`/v1/${path}/drain`);
    await this.cluster.stopProcesses(hosts, "SIGTERM");
    this.cluster.startProcesses(hosts);
    await this.cluster.waitUntilReady(hosts);
    await this.postUntilSuccess(`/v1/${path}/undrain`);
  }

  private async postUntilSuccess(path: string): Promise<void> {
    await waitUntil(`POST ${path}`, async () => {
      const { url } = this.random.drawElement(this.cluster.file.nodes);
      const reply = await sendRequest("POST", url + path, { token: this.cluster.file.token }).catch(() => undefined);
      return reply?.status === 200;
    });
  }

  private async changeDisks(hosts: Host[], changeDirectory: (path: string) => Promise<void>): Promise<void> {
    await this.cluster.stopProcesses(hosts, "SIGKILL");
    await Promise.all(hosts.map((host) => changeDirectory(this.cluster.getNode(host).data_dir)));
    this.cluster.startProcesses(hosts);
    await this.cluster.waitUntilReady(hosts);
  }

  /** Follows the manual, which permits the loss of another disk once every node is `online`. */
  private async waitUntilOnline(): Promise<void> {
    await waitUntil("every node to be online", async () => {
      const { token, nodes } = this.cluster.file;
      const replies = await Promise.all(
        nodes.map(({ url }) =>
          sendRequest<{ nodes?: { status: string }[] }>("GET", `${url}/v1/cluster`, { token }).catch(() => undefined),
        ),
      );
      return replies.every((reply) => reply?.body.nodes?.every(({ status }) => status === "online"));
    });
  }

  private async eraseDisks(hosts: Host[]): Promise<void> {
    await this.waitUntilOnline();
    await this.changeDisks(hosts, (path) => rm(path, { recursive: true }));
  }

  private async restoreOldDisk(host: Host): Promise<void> {
    await this.changeDisks([host], (path) => cp(path, `${path}.old`, { recursive: true }));
    await sleep(5000);
    await this.waitUntilOnline();
    await this.changeDisks([host], (path) => rm(path, { recursive: true }).then(() => rename(`${path}.old`, path)));
  }

  /** Replaces every copy of the feed in turn, so each event survives only through copies. */
  private async rebuildSequencers(hosts: Host[]): Promise<void> {
    for (const host of hosts) await this.eraseDisks([host]);
  }

  private async restartInstance(hosts: Host[]): Promise<Effects> {
    await this.cluster.stopProcesses(hosts, "SIGTERM");
    this.cluster.startProcesses(hosts);
    return { endsInstance: true };
  }
}
