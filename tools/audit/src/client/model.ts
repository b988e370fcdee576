/** The JSON documents of the public API, with the fields that the audit reads. */

export interface ClusterNode {
  id: string;
  roles: string[];
  url: string;
  pid: number;
  data_dir: string;
  command: string[];
}

export interface ClusterFile {
  token: string;
  nodes: ClusterNode[];
}

export interface Filter {
  types?: string[];
  agent_ids?: string[];
  queues?: string[];
  call_ids?: string[];
  interaction_ids?: string[];
  /** The reader's tenant, which its token determines. Absent for a reader of all tenants. */
  tenant?: string;
}

export interface Partition {
  subscriptionName: string;
  index: number;
  count: number;
  order: "causal" | "call";
}

export interface CallLabels {
  call_id: string;
  interaction_id?: string;
  agent_ids?: string[];
  queue?: string;
}

export interface CallEvent extends CallLabels {
  offset: number;
  sequence: number;
  epoch: number;
  owner: string;
  type: string;
  time: string;
  tenant?: string;
  other_queue?: string;
  leg_id?: string;
  request_id?: string;
  application?: string;
  signal_sequence?: number;
  data: {
    sources?: (CallLabels & { last_sequence: number })[];
    targets?: (CallLabels & { leg_ids: string[] })[];
    [field: string]: unknown;
  };
}

export interface Control {
  type: string;
  consumer_epoch?: number;
  after_offset?: number;
  scanned_offset?: number;
  acked_offset?: number;
  status?: number;
  code?: string;
}

export interface Command {
  type: string;
  request_id?: string;
  [field: string]: unknown;
}

export interface Signal {
  type: string;
  leg_id: string;
  signal_sequence: number;
  [field: string]: unknown;
}

/** A command's result, a call or a problem document. The status tells which fields are present. */
export interface CallReply {
  call_id: string;
  sequence: number;
  leg_id: string;
  conference_id: string;
  successors: string[];
  outcome?: string;
  code?: string;
  [field: string]: unknown;
}

export interface Reply<Body = CallReply> {
  status: number;
  body: Body;
}

/** A line of the phone simulator's `record_file`. A time is 0 if the phone did not send that signal. */
export interface PhoneRecord {
  leg_id: string;
  answered_at_micros: number;
  hung_up_at_micros: number;
  released_at_micros: number;
}

export interface Snapshot {
  offset: number;
  calls: CallReply[];
}

export function getNodeUrls(cluster: ClusterFile, role?: string): string[] {
  return cluster.nodes.filter((node) => role === undefined || node.roles.includes(role)).map((node) => node.url);
}

/** Whether every retry of the request must return this reply. */
export function isFinal(reply: Reply): boolean {
  return reply.status === 200 || reply.body.outcome === "rejected";
}
