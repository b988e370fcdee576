package io.callswitch.trunkclient;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.LegRecord;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.protocol.proto.ProgressRequest;
import io.callswitch.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.LinkedHashMap;
import java.util.Map;

/** Tells the switch nodes through which time this instance's signals are confirmed. */
final class ProgressReporter {
    private static final long REPORT_INTERVAL_MICROS = 200_000;
    private static final long REQUEST_LIFETIME_MICROS = 3_500_000;

    /** A scan's result only ages, so it is safe to reuse. The interval grows with the backlog, which keeps scans near 1% of the thread. */
    private static final long MIN_SCAN_INTERVAL_MICROS = 50_000;

    private static final long SCAN_INTERVAL_MICROS_PER_LEG = 5;

    /** A leg with an older unconfirmed signal is listed in the periodic reports. */
    private static final long MIN_DELAY_MICROS = 200_000;

    /** Two requests of one node are compared only if its clocks have kept this distance, which a restart or a step does not. */
    private static final long MAX_CLOCK_DRIFT_MICROS = 1_000;

    private final Scheduler scheduler;
    private final TrunkLinks links;
    private final LegTable legs;
    private final SignalSender sender;
    private final long startMicros;
    private final Map<String, RepeatedRequest> requestsByNodeId = new LinkedHashMap<>();
    private final ByteBuffer hashBuffer =
            ByteBuffer.allocate(Trunks.MAX_DELAYED_LEG_COUNT * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);

    private ByteString delayedLegHashes = ByteString.EMPTY;
    private long nextScanMicros = Long.MIN_VALUE;
    private long confirmedThroughMicros;
    private long othersConfirmedThroughMicros;

    ProgressReporter(Scheduler scheduler, TrunkLinks links, LegTable legs, SignalSender sender) {
        this.scheduler = scheduler;
        this.links = links;
        this.legs = legs;
        this.sender = sender;
        this.startMicros = scheduler.getMonotonicMicros();
        scheduler.scheduleRepeating(REPORT_INTERVAL_MICROS, this::repeatReports);
    }

    long getStartMicros() {
        return startMicros;
    }

    long getUptimeMicros() {
        return scheduler.getMonotonicMicros() - startMicros;
    }

    /** {@code nodeId} has sent or relayed the request. */
    void handleRequest(String nodeId, ProgressRequest request) {
        ProgressReport.Builder report = createReport(request);
        if (request.getRepeatedReports()) {
            report.setRequestAgeMicros(storeRequest(nodeId, request));
        }
        for (String legId : request.getLegIdsList()) {
            TrunkLeg leg = legs.findLeg(legId);
            if (request.getRecordsRequested()) {
                LegRecord legRecord = legs.findLegRecord(legId);
                if (legRecord != null) {
                    report.putRecordsByLeg(legId, legRecord);
                }
            } else if (leg != null) {
                sender.resendSignals(leg, nodeId);
                report.putSignalAgeMicrosByLeg(legId, leg.getSignalAgeMicros(scheduler.getMonotonicMicros()));
                report.putSentDigitCountByLeg(legId, leg.getSentDigitCount());
            }
        }
        links.obtainBatch(nodeId).addProgressReports(report);
    }

    /** Returns by how much {@code request} was slower than its predecessor. That delay would otherwise be in all of its reports. */
    private long storeRequest(String nodeId, ProgressRequest request) {
        long nowMicros = scheduler.getMonotonicMicros();
        RepeatedRequest previous = requestsByNodeId.get(nodeId);
        long delayMicros = 0;
        if (previous != null
                && Math.abs(request.getClockOffsetMicros() - previous.request().getClockOffsetMicros())
                        <= MAX_CLOCK_DRIFT_MICROS) {
            long nodeTimeMicros = previous.request().getTimeMicros() + nowMicros - previous.receivedAtMicros();
            delayMicros = Math.clamp(
                    nodeTimeMicros - request.getTimeMicros() - MAX_CLOCK_DRIFT_MICROS, 0, REQUEST_LIFETIME_MICROS);
        }
        requestsByNodeId.put(nodeId, new RepeatedRequest(request, nowMicros, delayMicros));
        return delayMicros;
    }

    private void repeatReports() {
        long nowMicros = scheduler.getMonotonicMicros();
        requestsByNodeId.values().removeIf(stored -> nowMicros - stored.receivedAtMicros() > REQUEST_LIFETIME_MICROS);
        requestsByNodeId.forEach((nodeId, stored) -> links.obtainBatch(nodeId)
                .addProgressReports(createReport(stored.request())
                        .setRequestAgeMicros(nowMicros - stored.receivedAtMicros() + stored.delayMicros())));
    }

    private ProgressReport.Builder createReport(ProgressRequest request) {
        long nowMicros = scheduler.getMonotonicMicros();
        if (nowMicros >= nextScanMicros) {
            scanUnconfirmedLegs(nowMicros);
        }
        var report = ProgressReport.newBuilder()
                .setRequest(request)
                .setInstanceId(links.getInstanceId())
                .setUptimeMicros(nowMicros - startMicros)
                .setSignalAgeMicros(nowMicros - confirmedThroughMicros);
        if (request.getLegIdsCount() == 0 && !delayedLegHashes.isEmpty()) {
            report.setDelayedLegHashes(delayedLegHashes)
                    .setOtherSignalAgeMicros(nowMicros - othersConfirmedThroughMicros);
        }
        return report;
    }

    /** If too many legs are delayed, as in an overload, the unlisted ones would be as far behind, so none is listed. */
    private void scanUnconfirmedLegs(long nowMicros) {
        long maxAgeMicros = 0;
        long maxOtherAgeMicros = 0;
        boolean overflowed = false;
        hashBuffer.clear();
        for (TrunkLeg leg : sender.getUnconfirmedLegs()) {
            long ageMicros = leg.getSignalAgeMicros(nowMicros);
            maxAgeMicros = Math.max(maxAgeMicros, ageMicros);
            if (ageMicros <= MIN_DELAY_MICROS) {
                maxOtherAgeMicros = Math.max(maxOtherAgeMicros, ageMicros);
            } else if (hashBuffer.hasRemaining()) {
                hashBuffer.putInt(leg.getLegId().hashCode());
            } else {
                overflowed = true;
            }
        }
        delayedLegHashes = overflowed ? ByteString.EMPTY : ByteString.copyFrom(hashBuffer.flip());
        confirmedThroughMicros = nowMicros - maxAgeMicros;
        othersConfirmedThroughMicros = nowMicros - maxOtherAgeMicros;
        nextScanMicros = nowMicros
                + Math.max(MIN_SCAN_INTERVAL_MICROS, sender.getUnconfirmedLegs().size() * SCAN_INTERVAL_MICROS_PER_LEG);
    }

    private record RepeatedRequest(ProgressRequest request, long receivedAtMicros, long delayMicros) {}
}
