import type { CallEvent, CallLabels, Filter } from "../client/model.js";
import { getTenant } from "./tenant-rules.js";

/** Returns the documented filter as a predicate, which must be given every event in offset order. */
export function createMatcher(filter: Filter): (event: CallEvent) => boolean {
  const followedByCall = new Set(filter.call_ids);
  const followedByInteraction = new Set<string>();
  const matchesCall = (call: CallLabels) => followedByCall.has(call.call_id);
  const matchesInteraction = (call: CallLabels) =>
    followedByInteraction.has(call.call_id) || !!filter.interaction_ids?.includes(call.interaction_id ?? "");
  const matchesLabels = (call: CallLabels) =>
    (!filter.call_ids || matchesCall(call)) &&
    (!filter.interaction_ids || matchesInteraction(call)) &&
    (!filter.queues || filter.queues.includes(call.queue ?? "")) &&
    (!filter.agent_ids || filter.agent_ids.some((agentId) => call.agent_ids?.includes(agentId)));

  return (event) => {
    if (filter.tenant !== undefined && filter.tenant !== getTenant(event)) return false;
    const { sources = [], targets = [] } = event.data;
    for (const target of targets) {
      if (sources.some(matchesCall)) followedByCall.add(target.call_id);
      if (sources.some(matchesInteraction)) followedByInteraction.add(target.call_id);
    }
    if (filter.types && !filter.types.includes(event.type)) return false;
    if (event.type === "bill.corrected" && matchesLabels({ ...event, call_id: String(event.data.source_call_id) }))
      return true;
    if (event.other_queue && matchesLabels({ ...event, queue: event.other_queue })) return true;
    return sources.length === 0 ? matchesLabels(event) : [...sources, ...targets].some(matchesLabels);
  };
}
