package io.callswitch.bench.consumers;

import io.callswitch.bench.measurement.ActionTagCodec;
import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.measurement.LatencyTimeline;
import io.callswitch.bench.measurement.MeasuredOnly;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.workload.Site;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The latencies that one consumer thread, or all together, observed. An action belongs to its scheduled time. */
public final class DeliveryStatistics {

    private final Map<GroupKey, Group> groups = new LinkedHashMap<>();
    /** Only {@link #addAll} fills it. */
    private final LatencyTimeline liveTimeline = new LatencyTimeline();

    private final Histogram recentLiveLatencies = Latency.createHistogram();

    private record GroupKey(String name, String site) {}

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

        public int getConsumerCount() {
            return consumerCount;
        }

        public long getDeliveryCount() {
            return deliveryCount;
        }
    }

    /** Returns the part of a group that is in {@code site}. */
    public Group getGroup(String name, String site) {
        return groups.computeIfAbsent(new GroupKey(name, site), _ -> new Group());
    }

    /** Returns the deliveries to a group in all sites. */
    public LatencyTimeline collectTimeline(String groupName) {
        var total = new LatencyTimeline();
        groups.forEach((key, group) -> {
            if (key.name().equals(groupName)) {
                total.addAll(group.timeline);
            }
        });
        return total;
    }

    /** Returns the deliveries to each live group by site, or nothing for a workload without sites. */
    public Map<String, List<LatencyTimeline>> getLiveTimelinesBySite() {
        Map<String, List<LatencyTimeline>> timelines = new LinkedHashMap<>();
        groups.forEach((key, group) -> {
            if (group.live && !key.site().equals(Site.UNNAMED)) {
                timelines.computeIfAbsent(key.site(), _ -> new ArrayList<>()).add(group.timeline);
            }
        });
        return timelines;
    }

    /** Only the thread that collects the statistics may call it. The consumer's thread does not read {@code groups}. */
    Group addConsumer(String groupName, String site, boolean live) {
        Group group = getGroup(groupName, site);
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
        other.groups.forEach((key, source) -> {
            Group target = getGroup(key.name(), key.site());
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
