package io.callswitch.bench.consumers;

import io.callswitch.bench.measurement.ActionTagCodec;
import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.measurement.LatencyTimeline;
import io.callswitch.bench.measurement.MeasuredOnly;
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
        private final MeasuredOnly<Histogram> latencies = new MeasuredOnly<>(Latency::createHistogram);
        private final MeasuredOnly<Histogram> transferLatencies = new MeasuredOnly<>(Latency::createHistogram);
        private int consumerCount;
        private long deliveryCount;

        public Histogram getLatencies() {
            return latencies.getMeasured();
        }

        public Histogram getTransferLatencies() {
            return transferLatencies.getMeasured();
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
        group.deliveryCount += clock.countIfMeasured(nowMicros);
        long scheduledMicros = ActionTagCodec.getScheduledMicros(actionTag);
        if (actionTag == ActionTagCodec.ABSENT || scheduledMicros > nowMicros) {
            return;
        }
        long latencyMicros = nowMicros - scheduledMicros;
        if (live) {
            recentLiveLatencies.recordValue(latencyMicros);
            liveTimeline.recordAction(scheduledMicros, nowMicros);
        }
        group.latencies.selectByTime(clock, scheduledMicros).recordValue(latencyMicros);
        if (ActionTagCodec.isTransfer(actionTag)) {
            group.transferLatencies.selectByTime(clock, scheduledMicros).recordValue(latencyMicros);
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
            target.getLatencies().add(source.getLatencies());
            target.getTransferLatencies().add(source.getTransferLatencies());
            target.consumerCount += source.consumerCount;
            target.deliveryCount += source.deliveryCount;
        });
    }
}
