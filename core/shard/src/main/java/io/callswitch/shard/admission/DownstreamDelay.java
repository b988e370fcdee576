package io.callswitch.shard.admission;

import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Role;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.LatencyHistogram;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.proto.LoadReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Tells the owners how long events queue in the feed and in the gateways. A gateway whose events are late reports that to the feed's leader, which
 * passes the delay of a majority of the gateways to the switch nodes. A minority is late for reasons of its own, and its streams move.
 * A healthy cluster sends no report, and a congested one sends one to or from each node in an interval.
 */
public final class DownstreamDelay {
    static final Channel<LoadReport> CHANNEL = new Channel<>(Channel.Id.ADMISSION, LoadReport.parser());

    private static final long INTERVAL_MICROS = 50_000;
    private static final long REPORT_LIFETIME_MICROS = 4 * INTERVAL_MICROS;
    private static final long MIN_REPORTED_MICROS = 10_000;
    private static final long MIN_CLOCK_STEP_MICROS = 20_000;

    private final Scheduler scheduler;
    private final Network network;
    private final Replication replication;
    private final ClusterView cluster;
    private final Map<String, Report> reportsByGatewayId = new HashMap<>();
    private long nextRelayMicros = Long.MIN_VALUE;
    private long localDelayMicros;
    private volatile Report clusterReport = Report.NONE;

    /** {@code feedDelayMicros} is the part of {@code delayMicros} that precedes the gateways. */
    record Report(long delayMicros, long feedDelayMicros, long expiryMicros) {
        static final Report NONE = new Report(0, 0, Long.MIN_VALUE);
    }

    DownstreamDelay(Environment environment, Replication replication, ClusterView cluster) {
        this.scheduler = environment.scheduler();
        this.network = environment.network();
        this.replication = replication;
        this.cluster = cluster;
    }

    /**
     * Starts the reports of a gateway.
     *
     * @param arrivalAges the ages of events when they reach the gateway, by its wall clock
     * @param deliveryLagMicros is called once an interval, and returns how long ago the events arrived that the live streams get now
     */
    public void startReports(LatencyHistogram arrivalAges, LongSupplier deliveryLagMicros) {
        var meter = new ArrivalMeter(arrivalAges);
        scheduler.scheduleRepeating(INTERVAL_MICROS, () -> {
            long feedDelayMicros = meter.measureDelayMicros();
            localDelayMicros = feedDelayMicros + deliveryLagMicros.getAsLong();
            String leaderId = replication.getLeaderId(Groups.FEED);
            if (localDelayMicros >= MIN_REPORTED_MICROS && leaderId != null) {
                network.send(
                        leaderId,
                        CHANNEL,
                        LoadReport.newBuilder()
                                .setGatewayDelayMicros(localDelayMicros)
                                .setFeedDelayMicros(feedDelayMicros)
                                .build());
            }
        });
    }

    long getLocalDelayMicros() {
        return localDelayMicros;
    }

    /** Any thread may call this. The delays are 0 while the feed has no leader or no event arrives, so an outage limits nothing. */
    Report getClusterReport() {
        Report report = clusterReport;
        return scheduler.getMonotonicMicros() < report.expiryMicros() ? report : Report.NONE;
    }

    void handleReport(String senderId, LoadReport report) {
        long nowMicros = scheduler.getMonotonicMicros();
        if (report.getClusterDelayMicros() > 0) {
            clusterReport = new Report(
                    report.getClusterDelayMicros(), report.getFeedDelayMicros(), nowMicros + REPORT_LIFETIME_MICROS);
        }
        if (report.getGatewayDelayMicros() > 0) {
            reportsByGatewayId.put(
                    senderId,
                    new Report(
                            report.getGatewayDelayMicros(),
                            report.getFeedDelayMicros(),
                            nowMicros + REPORT_LIFETIME_MICROS / 2));
            if (nowMicros >= nextRelayMicros) {
                nextRelayMicros = nowMicros + INTERVAL_MICROS;
                // The gateways' intervals are aligned, so the other reports are about to arrive.
                scheduler.schedule(INTERVAL_MICROS / 10, this::relayDelay);
            }
        }
    }

    private void relayDelay() {
        long nowMicros = scheduler.getMonotonicMicros();
        nextRelayMicros = nowMicros + INTERVAL_MICROS / 2;
        reportsByGatewayId.values().removeIf(report -> report.expiryMicros() <= nowMicros);
        LoadReport report = LoadReport.newBuilder()
                .setClusterDelayMicros(findMajorityValue(Report::delayMicros))
                .setFeedDelayMicros(findMajorityValue(Report::feedDelayMicros))
                .build();
        if (report.getClusterDelayMicros() > 0) {
            listReachableNodes(Role.SWITCH).forEach(nodeId -> network.send(nodeId, CHANNEL, report));
        }
    }

    /** Returns the highest value that a majority of the gateways reach. One with no report has 0. */
    private long findMajorityValue(Function<Report, Long> getValue) {
        return reportsByGatewayId.values().stream()
                .map(getValue)
                .sorted(Comparator.reverseOrder())
                .skip(listReachableNodes(Role.GATEWAY).size() / 2)
                .findFirst()
                .orElse(0L);
    }

    private List<String> listReachableNodes(Role role) {
        return cluster.getNodes().stream()
                .filter(node -> node.getRolesList().contains(role))
                .map(ClusterNode::getId)
                .filter(network::isWritable)
                .toList();
    }

    /** Derives the queueing before a gateway from the mean age of each interval's events. */
    private final class ArrivalMeter {
        private final LatencyHistogram ages;
        private final ExcessDelay excess = new ExcessDelay();
        private long eventCount;
        private double sumSeconds;
        private long clockOffsetMicros = getClockOffsetMicros();

        ArrivalMeter(LatencyHistogram ages) {
            this.ages = ages;
        }

        long measureDelayMicros() {
            long newCount = ages.getTotalCount() - eventCount;
            double newSeconds = ages.getSumSeconds() - sumSeconds;
            long stepMicros = getClockOffsetMicros() - clockOffsetMicros;
            eventCount += newCount;
            sumSeconds += newSeconds;
            clockOffsetMicros += stepMicros;
            if (Math.abs(stepMicros) > MIN_CLOCK_STEP_MICROS) {
                excess.clearMinimum();
                return 0;
            }
            excess.ageMinimum(INTERVAL_MICROS);
            return newCount == 0 ? 0 : excess.addSample((long) (newSeconds * 1e6 / newCount));
        }

        private long getClockOffsetMicros() {
            return scheduler.getWallMicros() - scheduler.getMonotonicMicros();
        }
    }
}
