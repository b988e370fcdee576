package io.callswitch.bench.traffic;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.measurement.LatencyTimeline;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;

/** What one generator thread, or all together, sent during the measurement. Failures count during the whole run. */
public final class ActionStatistics {
    private static final int MAX_FAILURE_EXAMPLES = 5;

    private final Histogram schedulingDelays = Latency.createHistogram();
    private final Histogram commandLatencies = Latency.createHistogram();
    private final Histogram refusalLatencies = Latency.createHistogram();
    private final LatencyTimeline commandTimeline = new LatencyTimeline();
    private final List<String> failureExamples = new ArrayList<>();
    private long transferCount;
    private long otherTenantRefusalCount;
    private long failureCount;
    private long redundantHangupCount;
    private long lostActionCount;
    private long skippedActivityCount;

    void recordAction(long schedulingDelayMicros, boolean transfer) {
        schedulingDelays.recordValue(Math.max(0, schedulingDelayMicros));
        transferCount += transfer ? 1 : 0;
    }

    void recordConfirmation(long scheduledMicros, long nowMicros) {
        commandLatencies.recordValue(nowMicros - scheduledMicros);
        commandTimeline.recordAction(scheduledMicros, nowMicros);
    }

    void recordRefusal(long scheduledMicros, long nowMicros, boolean ofFlowTenant) {
        otherTenantRefusalCount += ofFlowTenant ? 0 : 1;
        refusalLatencies.recordValue(nowMicros - scheduledMicros);
        commandTimeline.recordLateAction(nowMicros);
    }

    void recordRedundantHangup() {
        redundantHangupCount++;
    }

    /** Counts actions of sessions whose legs were lost with a killed trunk instance. */
    void recordLostActions(long count) {
        lostActionCount += count;
    }

    void recordLostCommand(boolean transfer) {
        lostActionCount++;
        transferCount -= transfer ? 1 : 0;
    }

    void recordSkippedActivity() {
        skippedActivityCount++;
    }

    void recordFailure(String description) {
        if (failureCount++ < MAX_FAILURE_EXAMPLES) {
            failureExamples.add(description);
        }
    }

    void addAll(ActionStatistics other) {
        schedulingDelays.add(other.schedulingDelays);
        commandLatencies.add(other.commandLatencies);
        refusalLatencies.add(other.refusalLatencies);
        commandTimeline.addAll(other.commandTimeline);
        failureExamples.addAll(other.failureExamples);
        transferCount += other.transferCount;
        redundantHangupCount += other.redundantHangupCount;
        lostActionCount += other.lostActionCount;
        otherTenantRefusalCount += other.otherTenantRefusalCount;
        failureCount += other.failureCount;
        skippedActivityCount += other.skippedActivityCount;
    }

    /** Counts the actions that must have an event, which a refused call, the hangup of an ended call and a lost action do not. */
    public long getActionCount() {
        return schedulingDelays.getTotalCount()
                - redundantHangupCount
                - lostActionCount
                - refusalLatencies.getTotalCount();
    }

    public long getTransferCount() {
        return transferCount;
    }

    /** Counts the refused calls of the flows that name no tenant of their own. */
    public long getOtherTenantRefusalCount() {
        return otherTenantRefusalCount;
    }

    public long getFailureCount() {
        return failureCount;
    }

    public long getSkippedActivityCount() {
        return skippedActivityCount;
    }

    public List<String> getFailureExamples() {
        return List.copyOf(failureExamples);
    }

    public Histogram getSchedulingDelays() {
        return schedulingDelays;
    }

    public Histogram getRefusalLatencies() {
        return refusalLatencies;
    }

    public LatencyTimeline getCommandTimeline() {
        return commandTimeline;
    }

    public Histogram getCommandLatencies() {
        return commandLatencies;
    }
}
