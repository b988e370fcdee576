package io.callswitch.checker;

import java.util.List;

/**
 * What filters and acknowledgments read of an event.
 *
 * @param subjects the event's own call, then the sources and targets of a join or split
 */
record EventSummary(
        long offset,
        String callId,
        long sequence,
        String type,
        String tenant,
        List<Subject> subjects,
        List<Event.RelatedCall> sources,
        List<Event.RelatedCall> targets) {
    record Subject(Lineage lineage, List<String> agentIds, String queue) {}
}
