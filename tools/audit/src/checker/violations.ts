export type Rule =
  | "offset_order"
  | "call_sequence"
  | "causal_order"
  | "single_owner"
  | "one_hangup"
  | "bill_time"
  | "bill_correction"
  | "masking"
  | "tenant_isolation"
  | "phone_record"
  | "one_closing_event"
  | "signal_once"
  | "confirmed_is_saved"
  | "command_once"
  | "same_outcome"
  | "no_effect"
  | "address"
  | "kept_leg"
  | "fallback_once"
  | "error_contract"
  | "linearizable_read"
  | "call_state"
  | "exact_delivery"
  | "partition_order"
  | "cursor"
  | "snapshot"
  | "journal"
  | "trunk_bill"
  | "trunk_leg"
  | "pipeline"
  | "availability"
  | "minority"
  | "subscription_change"
  | "redaction"
  | "feed_copy"
  | "progress";

const MAX_EXAMPLES_PER_RULE = 5;

export class Violations {
  readonly counts: Partial<Record<Rule, number>> = {};
  readonly examples: string[] = [];

  add(rule: Rule, detail: string): void {
    const count = (this.counts[rule] = (this.counts[rule] ?? 0) + 1);
    if (count <= MAX_EXAMPLES_PER_RULE) this.examples.push(`${rule}: ${detail}`);
  }
}
