package io.callswitch.bench.consumers;

import io.callswitch.bench.measurement.ActionTagCodec;
import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.measurement.LatencyTimeline;
import io.callswitch.bench.measurement.RunClock;
import java.util.LinkedHashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The latencies that one consumer thread, or all together, observed. An action belongs to its scheduled time. */
public final class DeliveryStatistics {

    private final Map<String, Group> groups = new LinkedHashMap<>();
    private final LatencyTimeline liveTimeline = new LatencyTimeline();
    private final Histogram recentLiveLatencies = Latency.createHistogram();

    /** One consumer group's part of the measurement. */
    public static final class Group {
        private final Histogram latencies = Latency.createHistogram();
        private final Histogram transferLatencies = Latency.createHistogram();
        private int consumerCount;
        private long deliveryCount;

        public Histogram getLatencies() {
            return latencies;
        }

        public Histogram getTransferLatencies() {
            return transferLatencies;
        }

        public int getConsumerCount() {
            return consumerCount;
        }

        public long getDeliveryCount() {
            return deliveryCount;
        }
    }

    public Group getGroup(String name) {
        return groups.computeIfAbsent(name, _ -> new Group());
    }

    Group addConsumer(String groupName) {
        Group group = getGroup(groupName);
        group.consumerCount++;
        return group;
    }

    void recordDelivery(Group group, boolean live, long actionTag, long nowMicros, RunClock clock) {
        if (clock.isMeasured(nowMicros)) {
            group.deliveryCount++;
        }
        long scheduledMicros = ActionTagCodec.getScheduledMicros(actionTag);
        if (actionTag == ActionTagCodec.ABSENT || scheduledMicros > nowMicros) {
            return;
        }
        long latencyMicros = nowMicros - scheduledMicros;
        if (live) {
            recentLiveLatencies.recordValue(latencyMicros);
            liveTimeline.recordAction(scheduledMicros, nowMicros);
        }
        if (clock.isMeasured(scheduledMicros)) {
            group.latencies.recordValue(latencyMicros);
            if (ActionTagCodec.isTransfer(actionTag)) {
                group.transferLatencies.recordValue(latencyMicros);
            }
        }
    }

    /** Returns the deliveries to the groups that no fault pauses. */
    public LatencyTimeline getLiveTimeline() {
        return liveTimeline;
    }

    void moveRecentLatencies(Histogram target) {
        target.add(recentLiveLatencies);
        recentLiveLatencies.reset();
    }

    void addAll(DeliveryStatistics other) {
        liveTimeline.addAll(other.liveTimeline);
        other.groups.forEach((name, source) -> {
            Group target = getGroup(name);
            target.latencies.add(source.latencies);
            target.transferLatencies.add(source.transferLatencies);
            target.consumerCount += source.consumerCount;
            target.deliveryCount += source.deliveryCount;
        });
    }
}
