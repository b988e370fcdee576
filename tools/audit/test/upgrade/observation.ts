import type { CallEvent, Reply, Snapshot } from "../../src/client/model.js";
import { Application } from "../support/application.js";
import type { OpenFixture, RecordedRequest } from "./fixture.js";

const LAG_KEYS = ["lag_events", "lag_seconds"];

/**
 * Reads every kind of state from a fixture's cluster, and then continues and ends its calls. The result omits what
 * differs between two restarts of one release: elections, the offsets of unpublished events and the times of new ones.
 */
export async function observeCluster(fixture: OpenFixture) {
  const { cluster, manifest } = fixture;
  const api = new Application(cluster);
  const gateways = cluster.file.nodes.filter((node) => node.roles.includes("gateway")).map(({ id }) => api.useNode(id));
  const sendRequests = (requests: RecordedRequest[]) => mapInOrder(requests, (request) => resend(fixture, request));

  const interruptedReplies = await sendRequests(manifest.interruptedRequests);
  const timerEvents = await mapInOrder(Object.entries(manifest.timerEventTypes), async ([callId, type]) =>
    (await api.waitForJournal(callId, type)).map(summarizeEvent),
  );
  const offset = await api.waitForAllShards();
  return {
    interruptedReplies,
    timerEvents,
    retriedReplies: await sendRequests(manifest.requests),
    calls: await mapInOrder(manifest.stableCallIds, async (id) => omitKeys(await api.readCall(id), "epoch", "owner")),
    gateways: await mapInOrder(gateways, (gateway) => observeGateway(fixture, gateway, offset)),
    subscriptions: await observeSubscriptions(fixture, offset),
    tokens: await api.requireSuccess("GET", "/v1/tokens"),
    revokedTokenStatus: (
      await new Application(cluster, "switch-1", manifest.revokedToken).sendRequest("GET", "/v1/cluster")
    ).status,
    laterReplies: await sendRequests(manifest.laterRequests),
    allEvents: await endAllCalls(api, manifest.floorOffset),
  };
}

export function summarizeReply({ status, body }: Reply) {
  return { status, body: omitKeys(body, "detail") };
}

async function resend(fixture: OpenFixture, { application, path, body }: RecordedRequest) {
  return summarizeReply(await getApplication(fixture, application).sendRequest("POST", path, body));
}

function getApplication({ cluster, manifest }: OpenFixture, name: string): Application {
  return new Application(cluster, "gateway-1", manifest.tokensByApplication[name]);
}

async function observeGateway({ manifest }: OpenFixture, gateway: Application, offset: number) {
  const events = await readEvents(gateway, `/v1/events?after_offset=${manifest.floorOffset}`, offset);
  const { calls } = await gateway.requireSuccess<Snapshot>("GET", "/v1/snapshot");
  return {
    publishedEvents: events.filter((event) => event.offset <= manifest.publishedOffset),
    journals: await mapInOrder(manifest.stableCallIds, async (callId) => {
      // Retention has removed the first events of the oldest call.
      const afterSequence = events.find((event) => event.call_id === callId)!.sequence - 1;
      const path = `/v1/calls/${callId}/events?after_sequence=${afterSequence}`;
      const journal = await gateway.requireSuccess<{ events: CallEvent[] }>("GET", path);
      return { ...journal, events: journal.events.map((event) => omitKeys(event, "offset")) };
    }),
    snapshot: sortByCall(calls.filter((call) => manifest.stableCallIds.includes(call.call_id))),
  };
}

async function observeSubscriptions(fixture: OpenFixture, offset: number) {
  const { subscriptions } = await new Application(fixture.cluster).requireSuccess<{
    subscriptions: { name: string; application: string; partition_states?: object[] }[];
  }>("GET", "/v1/subscriptions?application=*");
  return mapInOrder(subscriptions, async (subscription) => {
    const path = getStreamPath(subscription.name);
    const events = await readEvents(getApplication(fixture, subscription.application), path, offset);
    return {
      ...omitKeys(subscription, ...LAG_KEYS),
      partition_states: subscription.partition_states?.map((state) => omitKeys(state, ...LAG_KEYS)),
      unacknowledgedOffsets: events
        .filter((event) => event.offset <= fixture.manifest.publishedOffset)
        .map((event) => event.offset),
    };
  });
}

/** Hangs up every live call, and returns all events of the calls that the fixture holds, and of their successors. */
async function endAllCalls(api: Application, floorOffset: number) {
  for (const { call_id: callId } of (await api.requireSuccess<Snapshot>("GET", "/v1/snapshot")).calls) {
    await api.runCommand(callId, { type: "hangup", request_id: "last" });
  }
  const events = await readEvents(api, `/v1/events?after_offset=${floorOffset}`, await api.waitForAllShards());
  return sortByCall(events.filter((event) => event.interaction_id?.startsWith("fixture-"))).map(summarizeEvent);
}

export function getStreamPath(subscriptionName: string): string {
  return `/v1/subscriptions/${subscriptionName}/events${subscriptionName === "partitioned" ? "?partition=0" : ""}`;
}

export async function readEvents(api: Application, path: string, throughOffset: number): Promise<CallEvent[]> {
  const stream = await api.openStream("sse", path);
  return stream.readThrough(throughOffset).finally(() => stream.close());
}

function summarizeEvent({ call_id, sequence, type, leg_id, request_id, data }: CallEvent) {
  const { reason, digit, digits, playback_id, recording_id, gather_id } = data;
  return { call_id, sequence, type, leg_id, request_id, reason, digit, digits, playback_id, recording_id, gather_id };
}

function sortByCall<Item extends { call_id: string }>(items: Item[]): Item[] {
  return items.sort((first, second) => first.call_id.localeCompare(second.call_id, "en"));
}

function omitKeys(object: object, ...keys: string[]): object {
  return Object.fromEntries(Object.entries(object).filter(([key]) => !keys.includes(key)));
}

async function mapInOrder<Item, Result>(items: Item[], mapItem: (item: Item) => Promise<Result>): Promise<Result[]> {
  const results = [];
  for (const item of items) results.push(await mapItem(item));
  return results;
}
