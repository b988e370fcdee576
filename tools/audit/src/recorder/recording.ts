import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { sendRequest } from "../client/http.js";
import {
  type CallEvent,
  type ClusterFile,
  type Filter,
  getNodeUrls,
  type Partition,
  type Snapshot,
} from "../client/model.js";
import { INTERACTION_PREFIX, type Recorder } from "../history.js";
import { waitUntil } from "../wait.js";
import { ActionSender } from "./action-sender.js";
import { CallDriver } from "./call-driver.js";
import { FORMAT_4_FLOWS } from "./call-flows.js";
import { CallTracker } from "./call-tracker.js";
import { Consumer, type ConsumerPlan, ConsumerProgress } from "./consumer.js";
import { LateRetries } from "./late-retries.js";
import { runLongCall } from "./long-call.js";
import { Random } from "./random.js";
import { ChangingSubscription } from "./changing-subscription.js";
import { readCopy } from "./feed-copy.js";
import { runFloods } from "./flood.js";
import { runTrunkFlow } from "./trunk-flows.js";
import { createTenants, createToken, drawForeignAction } from "./tenants.js";

export interface RecordingOptions {
  cluster: ClusterFile;
  seed: string;
  concurrentFlowCount: number;
  flows?: typeof FORMAT_4_FLOWS;
  /**
   * Divides the flows and subscriptions among `default` and two tenants that the recording creates.
   * It also adds a redacted reader, an absent one and a changing subscription.
   */
  hasTenants?: boolean;
  /** A shared trunk of the phone simulator. The caller adds its phones' records to the history. */
  trunk?: string;
  /** The number of pipelined commands that one tenant sends at once, about every 15 s. */
  floodSize?: number;
  /** Whether each gateway must return the whole feed at the end. */
  readsCopies?: boolean;
  /** No call flow starts after this signal. */
  stopSignal: AbortSignal;
  addRecord: Recorder;
}

const SUBSCRIPTION_PLANS: ConsumerPlan[] = [
  {},
  { types: ["leg.hangup", "call.joined"] },
  { queues: ["audit-queue-0", "audit-queue-1"] },
  { agent_ids: ["audit-agent-0"] },
  { interaction_ids: [`${INTERACTION_PREFIX}1`, `${INTERACTION_PREFIX}2`] },
  { agent_ids: ["audit-agent-1", "audit-agent-2"], queues: ["audit-queue-2"] },
].map((filter, index) => ({
  transport: index % 2 === 0 ? "websocket" : "sse",
  subscription: { filter, resumesFromCursor: index >= 3 },
}));

const PARTITIONED_SUBSCRIPTIONS: ({ filter: Filter } & Pick<Partition, "count" | "order">)[] = [
  { filter: {}, count: 4, order: "causal" },
  { filter: { types: ["call.created", "leg.hangup"] }, count: 3, order: "causal" },
  { filter: { queues: ["audit-queue-0"] }, count: 2, order: "call" },
];
const INSTANCE_TRANSPORTS = ["websocket", "sse", "websocket"] as const;

const TENANTS = ["default", "audit-1", "audit-2"];

/** Returns the cluster with the token of subscription number `index`, and its filter with that token's tenant. */
type ReaderSelector = (index: number, filter: Filter) => { cluster: ClusterFile; filter: Filter };

const SNAPSHOT_INTERVAL_MS = 15_000;
const MAX_FLOW_PAUSE_MS = 500;
const FOREIGN_ACTION_INTERVAL_MS = 20;
const MAX_ABSENCE_MS = 60_000;
const TRUNK_FLOWS_PER_FLOW = 4;

/** Returns one consumer for each instance and partition. */
function createPartitionConsumers(selectReader: ReaderSelector, random: Random, addRecord: Recorder): Consumer[] {
  return PARTITIONED_SUBSCRIPTIONS.flatMap(({ filter: conditions, count, order }, subscriptionIndex) => {
    const { cluster, filter } = selectReader(subscriptionIndex, conditions);
    const subscriptionName = `audit-${randomUUID()}`;
    return Array.from({ length: count }, () => new ConsumerProgress()).flatMap((progress, index) => {
      const subscription = { filter, resumesFromCursor: true, partition: { subscriptionName, index, count, order } };
      return INSTANCE_TRANSPORTS.map((transport, instanceIndex) => {
        const plan = { transport, subscription, instanceId: `instance-${instanceIndex}` };
        return new Consumer(cluster, plan, random, addRecord, progress);
      });
    });
  });
}

/** Runs call flows, consumers and queries until `stopSignal`, and then until every consumer has caught up. */
export async function recordHistory(options: RecordingOptions): Promise<void> {
  const { stopSignal, flows = FORMAT_4_FLOWS, hasTenants = false, trunk, floodSize } = options;
  const tokens = await createTenants(options.cluster, hasTenants ? [...TENANTS, "*"] : []);
  const selectCluster = (tenant = "*") => ({ ...options.cluster, token: tokens.get(tenant) ?? options.cluster.token });
  const selectReader: ReaderSelector = (index, filter) => {
    // One index past the tenants selects the token for all of them.
    const tenant = hasTenants ? TENANTS[(index + 1) % (TENANTS.length + 1)] : undefined;
    return { cluster: selectCluster(tenant), filter: { ...filter, tenant } };
  };
  const cluster = selectCluster();
  const calls = new CallTracker();
  const random = new Random(options.seed);
  const lateRetries = new LateRetries(random);
  const addRecord: Recorder = (record) => {
    calls.addRecord(record);
    lateRetries.addRecord(record);
    options.addRecord(record);
  };
  const sender = new ActionSender(cluster, random, addRecord, tokens);
  const drawTenant = () => (hasTenants ? random.drawElement(TENANTS) : undefined);
  const recordFailure = (error: unknown) => addRecord({ kind: "failure", detail: String(error) });

  async function queryGateway<Body>(path: string, tenant?: string): Promise<Body | undefined> {
    const url = random.drawElement(getNodeUrls(cluster, "gateway")) + path;
    const reply = await sendRequest<Body>("GET", url, { token: selectCluster(tenant).token, timeoutMs: 5000 }).catch(
      () => undefined,
    );
    return reply?.status === 200 ? reply.body : undefined;
  }

  async function runFlows(): Promise<void> {
    while (!stopSignal.aborted) {
      const tenant = drawTenant();
      const driver = new CallDriver(sender, random, tenant);
      await random.drawElement(flows)(driver).catch(recordFailure);
      await sleep(random.drawInteger(MAX_FLOW_PAUSE_MS));
      const [callId] = driver.createdCallIds;
      const journal = callId && (await queryGateway<{ events: CallEvent[] }>(`/v1/calls/${callId}/events`, tenant));
      if (journal) addRecord({ kind: "journal", callId, offsets: journal.events.map((event) => event.offset) });
    }
  }

  async function runTrunkFlows(trunk: string): Promise<void> {
    while (!stopSignal.aborted)
      await runTrunkFlow(new CallDriver(sender, random, drawTenant()), trunk, random).catch(recordFailure);
  }

  /** Each tenant has one call, which the others try to read, signal, end and join. */
  async function sendForeignActions(): Promise<void> {
    const drivers = TENANTS.map((tenant) => new CallDriver(sender, random, tenant));
    const ownCalls = await Promise.all(drivers.map((driver) => driver.createAnsweredCall()));
    for (let index = 0; !stopSignal.aborted; index = (index + 1) % TENANTS.length) {
      const foreignCall = random.drawElement(ownCalls.toSpliced(index, 1));
      await sender.sendForeignAction(drawForeignAction(random, TENANTS[index]!, foreignCall, ownCalls[index]!));
      await sleep(FOREIGN_ACTION_INTERVAL_MS);
    }
    await Promise.all(drivers.map((driver, index) => driver.runCommand(ownCalls[index]!.call_id, { type: "hangup" })));
  }

  let snapshotOffset = 0;
  async function recordSnapshots(): Promise<void> {
    while (!stopSignal.aborted) {
      const snapshot = await queryGateway<Snapshot>("/v1/snapshot");
      if (snapshot) {
        const sequenceSum = snapshot.calls.reduce((sum, call) => sum + call.sequence, 0);
        addRecord({ kind: "snapshot", offset: snapshot.offset, sequenceSum });
        snapshotOffset = Math.max(snapshotOffset, snapshot.offset);
      }
      await sleep(SNAPSHOT_INTERVAL_MS, undefined, { signal: stopSignal }).catch(() => undefined);
    }
  }

  const feedConsumer = new Consumer(cluster, { transport: "sse" }, random, addRecord);
  const subscribers = SUBSCRIPTION_PLANS.map(({ transport, subscription }, index) => {
    const reader = selectReader(index, subscription!.filter);
    const plan = { transport, subscription: { ...subscription!, filter: reader.filter } };
    return new Consumer(reader.cluster, plan, random, addRecord);
  });
  subscribers.push(...createPartitionConsumers(selectReader, random, addRecord));
  const changingSubscription = hasTenants ? new ChangingSubscription(cluster, random, addRecord) : undefined;
  if (changingSubscription) {
    const tenant = TENANTS[1];
    const token = await createToken(options.cluster, { tenant, scopes: ["events"], redact: ["numbers", "content"] });
    const redacted = { filter: { tenant }, resumesFromCursor: false, isRedacted: true };
    const absent = { filter: {}, resumesFromCursor: true };
    subscribers.push(
      ...changingSubscription.consumers,
      new Consumer({ ...cluster, token }, { transport: "websocket", subscription: redacted }, random, addRecord),
      new Consumer(
        cluster,
        { transport: "sse", subscription: absent, maxAbsenceMs: MAX_ABSENCE_MS },
        random,
        addRecord,
      ),
    );
  }
  const feedStopped = feedConsumer.consumeUntilStopped();
  const subscribersStopped = subscribers.map((subscriber) => subscriber.consumeUntilStopped().catch(recordFailure));

  const readSnapshot = (callId: string) => queryGateway<Snapshot>(`/v1/snapshot?call_ids=${callId}`);
  await Promise.all([
    recordSnapshots(),
    hasTenants && sendForeignActions().catch(recordFailure),
    changingSubscription?.changeUntilStopped(feedConsumer.progress, stopSignal).catch(recordFailure),
    floodSize &&
      runFloods(new CallDriver(sender, random, drawTenant()), floodSize, random, stopSignal).catch(recordFailure),
    ...Array.from({ length: TRUNK_FLOWS_PER_FLOW * options.concurrentFlowCount }, () => trunk && runTrunkFlows(trunk)),
    ...Array.from({ length: options.concurrentFlowCount }).flatMap(() => [
      runFlows(),
      lateRetries.resendUntilStopped(sender, stopSignal),
      runLongCall(new CallDriver(sender, random, drawTenant()), { random, stopSignal, addRecord, readSnapshot }).catch(
        recordFailure,
      ),
    ]),
  ]);
  sender.close();
  for (const subscriber of subscribers) subscriber.endAbsences();
  await waitUntil(
    "the end of every call",
    () => feedConsumer.progress.position >= snapshotOffset && !calls.hasOpenCalls(),
  ).catch(recordFailure);
  feedConsumer.stop();
  await feedStopped;
  // A causal partition needs the acknowledgments of the others, so all consumers stop together.
  const endOffset = feedConsumer.progress.position;
  await waitUntil(`every consumer to reach offset ${endOffset}`, () =>
    subscribers.every((subscriber) => subscriber.progress.position >= endOffset),
  ).catch(recordFailure);
  for (const subscriber of subscribers) subscriber.stop();
  await Promise.all(subscribersStopped);
  for (const url of options.readsCopies ? getNodeUrls(cluster, "gateway") : [])
    await readCopy(url, cluster.token, endOffset).then(addRecord, recordFailure);
}
