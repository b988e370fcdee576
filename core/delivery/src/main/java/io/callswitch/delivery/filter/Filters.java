package io.callswitch.delivery.filter;

import io.callswitch.calls.json.EnumNames;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Validates the filters that users send. */
public final class Filters {
    public static final int MAX_VALUE_COUNT = 1000;
    public static final int MAX_VALUE_LENGTH = 256;

    private Filters() {}

    /** Returns whether {@code filter} matches every event of its tenant. */
    public static boolean matchesWholeTenant(Filter filter) {
        return filter.getTypesCount() == 0 && countValues(filter) == 0;
    }

    /** Counts the values of the fields that take any text. */
    public static long countValues(Filter filter) {
        return (long) filter.getAgentIdsCount()
                + filter.getQueuesCount()
                + filter.getCallIdsCount()
                + filter.getInteractionIdsCount();
    }

    /** Returns whether matching {@code filter} depends on earlier joins and splits. */
    public static boolean followsLineage(Filter filter) {
        return filter.getCallIdsCount() > 0 || filter.getInteractionIdsCount() > 0;
    }

    /**
     * Sorts each field and removes its duplicates, so that equivalent filters are equal. A conference id becomes the id
     * of its first call, from which all its later calls descend.
     *
     * @throws ProblemException if a value is invalid or there are too many
     */
    public static Filter normalizeFilter(Filter filter) {
        for (String type : filter.getTypesList()) {
            if (EnumNames.EVENT_TYPES.findConstant(type) == null) {
                throw new ProblemException(
                        ErrorCode.INVALID_REQUEST,
                        "\"%s\" is not an event type. The types are %s."
                                .formatted(type, String.join(", ", EnumNames.EVENT_TYPES.getNames())));
            }
        }
        return Filter.newBuilder()
                .addAllTypes(normalizeValues("types", filter.getTypesList()))
                .addAllAgentIds(normalizeValues("agent_ids", filter.getAgentIdsList()))
                .addAllQueues(normalizeValues("queues", filter.getQueuesList()))
                .addAllCallIds(normalizeValues(
                        "call_ids",
                        filter.getCallIdsList().stream()
                                .map(CallIds::resolveFirstCallId)
                                .toList()))
                .addAllInteractionIds(normalizeValues("interaction_ids", filter.getInteractionIdsList()))
                .build();
    }

    private static Set<String> normalizeValues(String field, List<String> values) {
        if (values.size() > MAX_VALUE_COUNT) {
            throw new ProblemException(
                    ErrorCode.INVALID_REQUEST,
                    "The filter field \"%s\" has %d values; the limit is %d."
                            .formatted(field, values.size(), MAX_VALUE_COUNT));
        }
        for (String value : values) {
            if (value.isEmpty() || value.codePointCount(0, value.length()) > MAX_VALUE_LENGTH) {
                throw new ProblemException(
                        ErrorCode.INVALID_REQUEST,
                        "Each value of the filter field \"%s\" must have 1 to %d characters."
                                .formatted(field, MAX_VALUE_LENGTH));
            }
        }
        return new TreeSet<>(values);
    }
}
