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
    /** Only {@link #addAll} fills it. */
    private final LatencyTimeline liveTimeline = new LatencyTimeline();

    private final Histogram recentLiveLatencies = Latency.createHistogram();

    /** One consumer group's part of the measurement. */
    public static final class Group {
        private final MeasuredOnly<Histogram> latencies = new MeasuredOnly<>(Latency::createHistogram);
        private final MeasuredOnly<Histogram> transferLatencies = new MeasuredOnly<>(Latency::createHistogram);
        private final LatencyTimeline timeline = new LatencyTimeline();
        private boolean live;
        private int consumerCount;
        private long deliveryCount;

        public Histogram getLatencies() {
            return latencies.getMeasured();
        }

        public Histogram getTransferLatencies() {
            return transferLatencies.getMeasured();
        }

        public LatencyTimeline getTimeline() {
            return timeline;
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

    /** Only the thread that collects the statistics may call it. The consumer's thread does not read {@code groups}. */
    Group addConsumer(String groupName, boolean live) {
        Group group = getGroup(groupName);
        group.consumerCount++;
        group.live = live;
        return group;
    }

    void recordDelivery(Group group, long actionTag, long nowMicros, RunClock clock) {
        group.deliveryCount += clock.countIfMeasured(nowMicros);
        long scheduledMicros = ActionTagCodec.getScheduledMicros(actionTag);
        if (actionTag == ActionTagCodec.ABSENT || scheduledMicros > nowMicros) {
            return;
        }
        long latencyMicros = nowMicros - scheduledMicros;
        if (group.live) {
            recentLiveLatencies.recordValue(latencyMicros);
        }
        group.timeline.recordAction(scheduledMicros, nowMicros);
        group.latencies.selectByTime(clock, scheduledMicros).recordValue(latencyMicros);
        if (ActionTagCodec.isTransfer(actionTag)) {
            group.transferLatencies.selectByTime(clock, scheduledMicros).recordValue(latencyMicros);
        }
    }

    /** Returns the deliveries to the live groups. */
    public LatencyTimeline getLiveTimeline() {
        return liveTimeline;
    }

    /** Returns the highest p99 of any live group, for the actions scheduled in the given seconds. */
    public double findWorstLiveP99(int firstSecond, int lastSecond) {
        return groups.values().stream()
                .filter(group -> group.live)
                .mapToDouble(group ->
                        group.timeline.getLatency(firstSecond, lastSecond).p99())
                .max()
                .orElse(0);
    }

    void moveRecentLatencies(Histogram target) {
        target.add(recentLiveLatencies);
        recentLiveLatencies.reset();
    }

    void addAll(DeliveryStatistics other) {
        other.groups.forEach((name, source) -> {
            Group target = getGroup(name);
            target.getLatencies().add(source.getLatencies());
            target.getTransferLatencies().add(source.getTransferLatencies());
            target.timeline.addAll(source.timeline);
            target.live = source.live;
            if (source.live) {
                liveTimeline.addAll(source.timeline);
            }
            target.consumerCount += source.consumerCount;
            target.deliveryCount += source.deliveryCount;
        });
    }
}
