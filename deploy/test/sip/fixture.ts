import { writeFileSync } from "node:fs";
import { join } from "node:path";
import type { CallEvent } from "@callswitch/sdk";
import { reservePorts, waitUntil } from "@callswitch/testing";
import { startFixture, type TestProcess } from "../../../examples/support/test-fixture.js";
import { runCommand } from "../support.js";

export const TRUNK = "carrier";
export type EventOfType<T extends CallEvent["type"]> = CallEvent & { type: T };

/** Starts a cluster with the trunk `TRUNK`, and records all of its events. */
export async function startSipFixture(switchCount: number) {
  const fixture = await startFixture({ switchCount });
  const { cluster, client } = fixture;
  const runCli = (...cliArguments: string[]) =>
    runCommand(["./callswitch", ...cliArguments, `--cluster=${join(cluster.directory, "cluster.json")}`]);
  runCli("add-trunk", TRUNK);
  const { token } = await client.sendRequest<{ token: string }>("POST", "/v1/tokens", {
    application: "sip",
    scopes: ["trunk", "commands"],
  });
  const { basePort } = await reservePorts();
  let usedPortCount = 0;

  const eventsByLegId = new Map<string, CallEvent[]>();
  const listeners: ((event: CallEvent) => void)[] = [];
  client.consumeEvents(
    (event) => {
      const legId = ("leg_id" in event && event.leg_id) || "";
      if (!eventsByLegId.has(legId)) eventsByLegId.set(legId, []);
      eventsByLegId.get(legId)!.push(event);
      listeners.forEach((listener) => listener(event));
    },
    { start: "earliest" },
  );

  /** Returns the first of `count` consecutive loopback ports. The first is even, as RTP needs. */
  function allocatePorts(count = 2): number {
    usedPortCount += count;
    return basePort + usedPortCount - count;
  }

  async function startAdapter(port: number, config: object, javaOptions = "-Xmx256m -XX:TieredStopAtLevel=1") {
    const configFile = join(cluster.directory, `sip-${port}.yaml`);
    writeFileSync(configFile, JSON.stringify({ listen: `127.0.0.1:${port}`, drain_timeout: "5s", ...config }));
    const trunkFile = join(cluster.directory, "trunks", TRUNK, "trunk.yaml");
    const adapter: TestProcess = fixture.startProcess(
      ["./callswitch", "sip", `--trunk-config=${trunkFile}`, `--config=${configFile}`],
      { CALLSWITCH_JAVA_OPTS: javaOptions, CALLSWITCH_TOKEN: token },
    );
    await adapter.waitForOutput(/Listening for SIP/);
    return adapter;
  }

  function listEvents<T extends CallEvent["type"]>(legId: string, type: T): EventOfType<T>[] {
    return (eventsByLegId.get(legId) ?? []).filter((event): event is EventOfType<T> => event.type === type);
  }

  function waitForEvent<T extends CallEvent["type"]>(legId: string, type: T): Promise<EventOfType<T>> {
    return waitUntil(`leg ${legId} has ${type}`, () => listEvents(legId, type)[0]);
  }

  function listCreations(to: string) {
    return [...eventsByLegId.keys()]
      .flatMap((legId) => listEvents(legId, "call.created"))
      .filter((event) => event.data.to === to);
  }

  /** Waits for the first call to the number `to`. */
  async function waitForCall(to: string) {
    const { call_id, leg_id, data } = await waitUntil(`a call to ${to} exists`, () => listCreations(to)[0]);
    return { call_id, leg_id: leg_id!, data };
  }

  return { ...fixture, listeners, allocatePorts, startAdapter, listEvents, waitForEvent, listCreations, waitForCall };
}
