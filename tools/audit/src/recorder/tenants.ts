import { randomUUID } from "node:crypto";
import { sendRequest } from "../client/http.js";
import { type CallReply, type ClusterFile, getNodeUrls } from "../client/model.js";
import type { Action } from "../history.js";
import { waitUntil } from "../wait.js";
import type { Random } from "./random.js";

function requireSuccess(method: string, url: string, token: string, body?: object) {
  return waitUntil(`${method} ${url}`, async () => {
    const reply = await sendRequest<{ token: string }>(method, url, { token, body }).catch(() => undefined);
    return reply?.status === 200 && reply.body;
  });
}

/** Returns a new token of the application `audit`, once every node accepts it. */
export async function createToken(cluster: ClusterFile, definition: object): Promise<string> {
  const urls = getNodeUrls(cluster);
  const body = { application: "audit", ...definition };
  const { token } = await requireSuccess("POST", `${urls[0]}/v1/tokens`, cluster.token, body);
  for (const url of urls) await requireSuccess("GET", `${url}/v1/cluster`, token);
  return token;
}

/** Returns a token for each of `tenants`, which it creates. */
export async function createTenants(cluster: ClusterFile, tenants: string[]): Promise<Map<string, string>> {
  const tokens = new Map<string, string>();
  for (const tenant of tenants) {
    if (tenant !== "*")
      await requireSuccess("PUT", `${getNodeUrls(cluster)[0]}/v1/tenants/${tenant}`, cluster.token, {});
    tokens.set(tenant, await createToken(cluster, { tenant, scopes: ["commands", "events", "trunk"] }));
  }
  return tokens;
}

/** Draws a request of `tenant` that names `foreignCall`. Only a join also names `ownCall`. */
export function drawForeignAction(random: Random, tenant: string, foreignCall: CallReply, ownCall: CallReply): Action {
  const { call_id: callId, leg_id: legId } = foreignCall;
  const request_id = randomUUID();
  const actions: Action[] = [
    { kind: "read", callId },
    { kind: "signal", callId, signal: { type: "hangup", leg_id: legId, signal_sequence: 2 } },
    { kind: "command", callId, command: { type: "hangup", request_id } },
    { kind: "command", callId, command: { type: "hangup", request_id, follow_successors: true } },
    { kind: "command", legId, command: { type: "hangup", request_id } },
    { kind: "command", callId: ownCall.call_id, command: { type: "bridge", request_id, other_call_id: callId } },
  ];
  return { ...random.drawElement(actions), tenant };
}
