import type * as api from "@callswitch/sdk";
import type { CheckedHttp } from "./checked-http.js";

/** What another tenant could name. */
export interface TenantIds {
  tenant: string;
  trunk: string;
  subscription: string;
  number: string;
  /** A live call, a superseded one, an ended one and a conference. */
  callIds: string[];
  /** The leg of the live call, and one that has moved into the conference. */
  legIds: string[];
}

export interface TenantData extends TenantIds {
  token: string;
  tokenId: string;
  /** One live call in each shard. */
  spareCallIds: string[];
}

let tenantCount = 0;

/** Creates `tenant` with a token, a trunk, two subscriptions and calls in every state. */
export async function createTenantData(http: CheckedHttp, tenant: string): Promise<TenantData> {
  const [trunk, subscription, number] = [`trunk-of-${tenant}`, `only-${tenant}`, `1555123456${++tenantCount}`];
  await http.sendRequest("putTenant", { parameters: { tenant_id: tenant } });
  await http.sendRequest("addTrunk", { parameters: { trunk }, body: { tenant } });
  const { token, token_id } = await http.sendRequest<api.NewToken>("createToken", {
    body: { application: "crm", scopes: ["events", "commands", "trunk"], tenant },
  });
  for (const name of ["main", subscription])
    await http.sendRequest("createSubscription", { token, parameters: { name }, body: { start: "earliest" } });

  let requestCount = 0;
  const createCall = () =>
    http.sendRequest<api.CreateCallResult>("createCall", {
      token,
      body: {
        request_id: `creation-${++requestCount}`,
        type: "originate",
        trunk: "manual",
        from: number,
        to: "800",
        agent_id: "a1",
        queue: "sales",
        interaction_id: "shared",
        attributes: { note: `secret-${tenant}` },
      },
    });
  const sendCommand = (call_id: string, command: object) =>
    http.sendRequest<api.CommandResult>("sendCommand", {
      token,
      parameters: { call_id },
      body: { request_id: "shared-id", ...command },
    });

  const [live, superseded, other, ended] = [
    await createCall(),
    await createCall(),
    await createCall(),
    await createCall(),
  ];
  await sendCommand(live.call_id, { type: "start_recording" });
  await sendCommand(ended.call_id, { type: "hangup" });
  const { conference_id } = await sendCommand(superseded.call_id, { type: "conference", other_call_id: other.call_id });

  const { shard_count } = await http.sendRequest<{ shard_count: number }>("listOwnedShards", { token });
  const spareCallIdsByShard = new Map<number, string>();
  while (spareCallIdsByShard.size < shard_count) {
    const { call_id } = await createCall();
    spareCallIdsByShard.set(Number.parseInt(call_id.slice(1)), call_id);
  }
  return {
    tenant,
    trunk,
    subscription,
    number,
    callIds: [live.call_id, superseded.call_id, ended.call_id, conference_id!],
    legIds: [live.leg_id, superseded.leg_id],
    token,
    tokenId: token_id,
    spareCallIds: [...spareCallIdsByShard.values()],
  };
}
