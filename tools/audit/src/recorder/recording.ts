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

export interface RecordingOptions {
  cluster: ClusterFile;
  seed: string;
  concurrentFlowCount: number;
  flows?: typeof FORMAT_4_FLOWS;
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

const SNAPSHOT_INTERVAL_MS = 15_000;
const MAX_FLOW_PAUSE_MS = 500;

/** Returns one consumer for each instance and partition. */
function createPartitionConsumers(cluster: ClusterFile, random: Random, addRecord: Recorder): Consumer[] {
  return PARTITIONED_SUBSCRIPTIONS.flatMap(({ filter, count, order }) => {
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
  const { cluster, stopSignal, flows = FORMAT_4_FLOWS } = options;
  const calls = new CallTracker();
  const random = new Random(options.seed);
  const lateRetries = new LateRetries(random);
  const addRecord: Recorder = (record) => {
    calls.addRecord(record);
    lateRetries.addRecord(record);
    options.addRecord(record);
  };
  const sender = new ActionSender(cluster, random, addRecord);
  const recordFailure = (error: unknown) => addRecord({ kind: "failure", detail: String(error) });

  async function queryGateway<Body>(path: string): Promise<Body | undefined> {
    const url = random.drawElement(getNodeUrls(cluster, "gateway")) + path;
    const reply = await sendRequest<Body>("GET", url, { token: cluster.token, timeoutMs: 5000 }).catch(() => undefined);
    return reply?.status === 200 ? reply.body : undefined;
  }

  async function runFlows(): Promise<void> {
    while (!stopSignal.aborted) {
      const driver = new CallDriver(sender, random);
      await random.drawElement(flows)(driver).catch(recordFailure);
      await sleep(random.drawInteger(MAX_FLOW_PAUSE_MS));
      const [callId] = driver.createdCallIds;
      const journal = callId && (await queryGateway<{ events: CallEvent[] }>(`/v1/calls/${callId}/events`));
      if (journal) addRecord({ kind: "journal", callId, offsets: journal.events.map((event) => event.offset) });
    }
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
  const subscribers = SUBSCRIPTION_PLANS.map((plan) => new Consumer(cluster, plan, random, addRecord));
  subscribers.push(...createPartitionConsumers(cluster, random, addRecord));
  const feedStopped = feedConsumer.consumeUntilStopped();
  const subscribersStopped = subscribers.map((subscriber) => subscriber.consumeUntilStopped().catch(recordFailure));

  const readSnapshot = (callId: string) => queryGateway<Snapshot>(`/v1/snapshot?call_ids=${callId}`);
  await Promise.all([
    recordSnapshots(),
    ...Array.from({ length: options.concurrentFlowCount }).flatMap(() => [
      runFlows(),
      lateRetries.resendUntilStopped(sender, stopSignal),
      runLongCall(new CallDriver(sender, random), { random, stopSignal, addRecord, readSnapshot }).catch(recordFailure),
    ]),
  ]);
  sender.close();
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
}
