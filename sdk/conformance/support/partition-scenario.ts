import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import type * as api from "@callswitch/sdk";
import { waitUntil } from "@callswitch/testing";
import type { CheckedChannels } from "./checked-channels.js";
import type { CheckedHttp } from "./checked-http.js";

/** Joins calls of two partitions, and then moves one partition to a second instance. Then joins two more, with client barriers. */
export async function runPartitionScenario(http: CheckedHttp, channels: CheckedChannels): Promise<void> {
  const parameters = { name: "partitioned" };
  const connectInstance = (instance_id: string, headers = {}) =>
    Promise.all(
      [0, 1].map((partition) =>
        channels.openWebSocket("streamSubscription", {
          parameters: { ...parameters, ...headers, partition, instance_id, standby: true, balance: true },
        }),
      ),
    );
  const createCall = (partition: number) =>
    waitUntil(`a call is in partition ${partition}`, async () => {
      const body = { request_id: randomUUID(), type: "originate", trunk: "manual", to: "200" };
      const { call_id } = await http.sendRequest<{ call_id: string }>("createCall", { body });
      return parseInt(call_id.slice(1)) % 2 === partition ? call_id : undefined;
    });

  await http.sendRequest("createSubscription", { parameters, body: { partitions: 2 } });
  await http.sendRequest("createSubscription", {
    parameters,
    body: { partitions: 2, order: "call" },
    expectedStatus: 409,
  });
  await http.sendRequest("streamSubscription", { parameters, expectedStatus: 400 });
  const streams = await connectInstance("first");
  const { consumer_epoch } = await streams[1]!.waitForMessage<api.ReadyMessage>({ type: "ready" });
  const joined = await http.sendRequest<{ call_id: string }>("sendCommand", {
    parameters: { call_id: await createCall(0) },
    body: { request_id: randomUUID(), type: "bridge", other_call_id: await createCall(1) },
  });

  const { through_offset } = await streams[1]!.waitForMessage<api.AckRequestMessage>({ type: "ack_request" });
  await waitUntil("partition 0 waits for partition 1", async () => {
    const { partition_states } = await http.sendRequest<api.Subscription>("getSubscription", { parameters });
    return partition_states![0]!.awaited_partition === 1;
  });
  assert.ok(streams[0]!.serverMessages.every(({ call_id }) => call_id !== joined.call_id));
  await http.sendRequest("acknowledgeEvents", {
    parameters,
    body: { partition: 1, consumer_epoch, offset: through_offset },
  });
  await streams[0]!.waitForMessage({ call_id: joined.call_id });

  const standbys = await connectInstance("second");
  const released = await waitUntil("a release is requested", () =>
    streams.find(({ serverMessages }) => serverMessages.some(({ type }) => type === "release_request")),
  );
  released.connection.close();
  await standbys[streams.indexOf(released)]!.waitForMessage({ type: "ready" });
  await http.sendRequest("deleteSubscription", { parameters });

  // A standby of the deleted subscription could take a new one of the same name.
  parameters.name = "parallel";
  await http.sendRequest("createSubscription", { parameters, body: { partitions: 2 } });
  const [target, source] = await connectInstance("parallel", { "Callswitch-Barriers": "client" });
  const other_call_id = await createCall(1);
  const { call_id } = await http.sendRequest<{ call_id: string }>("sendCommand", {
    parameters: { call_id: await createCall(0) },
    body: { request_id: randomUUID(), type: "bridge", other_call_id },
  });
  await target!.waitForMessage({ call_id });
  assert.deepEqual(target!.serverMessages.findLast(({ type }) => type === "barriers")?.call_ids, [call_id]);
  const request = await source!.waitForMessage<api.AckRequestMessage>({ type: "ack_request" });
  assert.deepEqual(request.call_ids, [other_call_id]);
  await http.sendRequest("deleteSubscription", { parameters });
}
