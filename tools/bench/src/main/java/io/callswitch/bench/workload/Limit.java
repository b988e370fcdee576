package io.callswitch.bench.workload;

import static io.callswitch.config.InvalidKeyException.checkKey;
import static io.callswitch.config.InvalidKeyException.checkPresent;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bound on one figure of a run's result.
 *
 * @param fault unless null, only the faults of this type are judged
 * @param group unless null, only this consumer group is judged
 * @param relativeTo unless null, the figure is divided by that of this consumer group
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Limit(
        Figure figure,
        @Nullable Double min,
        @Nullable Double max,
        Fault.@Nullable Type fault,
        @Nullable String group,
        @Nullable String relativeTo) {
    public Limit {
        checkPresent(figure, "figure");
        checkKey((min == null) != (max == null), "max", "a limit needs either min or max");
        checkKey(
                group != null || !(figure == Figure.CATCH_UP_RATE || figure == Figure.DELIVERY_FRACTION),
                "group",
                "is required for the figure " + figure.getName());
        checkKey(group == null || figure.appliesToGroup(), "group", "does not apply to the figure " + figure.getName());
        checkKey(relativeTo == null || group != null, "relative_to", "needs a group");
    }

    /** {@code docs/operators/workloads.md} defines each figure. */
    public enum Figure {
        P50_MS,
        P99_MS,
        TRANSFER_P99_MS,
        STALL_MS,
        ELECTION_COUNT,
        HANDOFF_COUNT,
        DRAIN_MS,
        OFFLINE_MS,
        RECONNECT_MS,
        SUSTAINED_P99_MS,
        RECOVERED_P99_MS,
        COMMAND_P99_MS,
        RECOVERY_MS,
        COMMAND_RECOVERY_MS,
        CONSUMER_RECOVERY_MS,
        GATEWAY_GROWTH_MIB,
        SITE_LOSS_STALL_MS,
        SITE_DRAIN_STALL_MS,
        SITE_RETURN_STALL_MS,
        CROSS_SITE_BYTES_PER_EVENT,

        CAPACITY_FRACTION,
        OTHER_TENANT_REFUSAL_COUNT,
        CATCH_UP_MS,
        CATCH_UP_RATE,
        LIVE_P99_MS,
        DELIVERY_FRACTION;

        boolean appliesToGroup() {
            return this == P99_MS || this == CATCH_UP_MS || this == CATCH_UP_RATE || this == DELIVERY_FRACTION;
        }

        @JsonValue
        public String getName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Returns the figure, with the fault type and the groups that select it. */
    public String formatLabel() {
        return figure.getName()
                + (fault == null ? "" : " at " + fault.getName())
                + (group == null ? "" : " of " + group)
                + (relativeTo == null ? "" : " / " + relativeTo);
    }

    void checkGroups(Set<String> groupNames) {
        Stream.of(group, relativeTo)
                .filter(Objects::nonNull)
                .forEach(name -> checkKey(
                        groupNames.contains(name),
                        "limits",
                        "names the consumer group " + name + ", but the groups are " + groupNames));
    }

    public boolean allowsValue(double value) {
        return (min == null || value >= min) && (max == null || value <= max);
    }
}
