package io.callswitch.bench.workload;

import static io.callswitch.server.config.InvalidKeyException.checkKey;
import static io.callswitch.server.config.InvalidKeyException.checkPresent;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A bound on one figure of a run's result. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Limit(
        Figure figure, @Nullable Double min, @Nullable Double max) {
    public Limit {
        checkPresent(figure, "figure");
        checkKey((min == null) != (max == null), "max", "a limit needs either min or max");
    }

    /** {@code docs/operators/workloads.md} defines each figure. */
    public enum Figure {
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
        COMMAND_RECOVERY_MS,
        CONSUMER_RECOVERY_MS,
        GATEWAY_GROWTH_MIB,

        CAPACITY_FRACTION;

        @JsonValue
        public String getName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public boolean allowsValue(double value) {
        return (min == null || value >= min) && (max == null || value <= max);
    }
}
