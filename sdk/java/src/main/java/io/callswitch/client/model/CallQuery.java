package io.callswitch.client.model;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/**
 * A search of the call history. A call must match every condition.
 *
 * @param parameters the query parameters of {@code GET /v1/calls}
 */
public record CallQuery(Map<String, String> parameters) {
    public static final CallQuery ALL = new CallQuery(Map.of());

    public CallQuery {
        parameters = Map.copyOf(parameters);
    }

    /** Matches any number of the call or of its legs, however it is punctuated. */
    public CallQuery withNumber(String number) {
        return withParameter("number", number);
    }

    public CallQuery withAgentId(String agentId) {
        return withParameter("agent_id", agentId);
    }

    public CallQuery withQueue(String queue) {
        return withParameter("queue", queue);
    }

    public CallQuery withInteractionId(String interactionId) {
        return withParameter("interaction_id", interactionId);
    }

    /** Matches the calls that started at or after {@code time}. */
    public CallQuery withFromTime(Instant time) {
        return withParameter("from_time", time.toString());
    }

    /** Matches the calls that started before {@code time}. */
    public CallQuery withToTime(Instant time) {
        return withParameter("to_time", time.toString());
    }

    /** Sets the most calls of a page, from 1 to 1,000. The default is 100. */
    public CallQuery withLimit(int limit) {
        return withParameter("limit", Integer.toString(limit));
    }

    /** Continues after the page whose {@link CallPage#nextAfter} is {@code cursor}. */
    public CallQuery withAfter(String cursor) {
        return withParameter("after", cursor);
    }

    private CallQuery withParameter(String name, String value) {
        Map<String, String> changed = new HashMap<>(parameters);
        changed.put(name, value);
        return new CallQuery(changed);
    }
}
