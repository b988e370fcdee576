package io.callswitch.bench.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One injected fault. {@code docs/operators/workloads.md} defines each field, and says when it is absent. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record FaultResult(
        String type,
        String target,
        long callCount,
        double startSeconds,
        double durationMs,
        double recoveryMs,
        double stallMs,
        @Nullable Double otherCallsStallMs,
        long reconnectCount,
        double reconnectMs,
        @Nullable Double sustainedP99Ms,
        @Nullable Double recoveredP99Ms,
        double commandP99Ms,
        double commandRecoveryMs,
        double consumerRecoveryMs,
        long electionCount,
        long handoffCount,
        double gatewayGrowthMib,
        List<SiteEffect> sites,
        @Nullable Double offlineMs,
        @Nullable Surge surge,
        double catchUpMs,
        @Nullable Double liveP99Ms,
        List<CatchUp> groups) {
    public FaultResult {
        // A result of release 0.3.0 lacks this field.
        groups = Objects.requireNonNullElse(groups, List.of());
    }

    /** How long a group that the fault paused or connected was behind, and how many actions it received a second meanwhile. */
    public record CatchUp(String name, double durationMs, double actionsPerSecond) {}

    /** What the consumers of one site saw: until the repair, from 3 s into the fault until the repair, and afterwards. */
    public record SiteEffect(
            String name, double onsetStallMs, @Nullable Double sustainedP99Ms, double returnStallMs) {}

    /** The event rates of a surge: the mean that was offered, and the highest and lowest that were delivered. */
    public record Surge(double offeredEventsPerSecond, double capacityEventsPerSecond, double lowestEventsPerSecond) {}
}
