package io.callswitch.phones;

import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.DirectiveContext;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.protocol.proto.ProgressRequest;
import io.callswitch.runtime.Scheduler;
import java.util.Collection;
import java.util.List;

/** One process of a trunk: which legs precede it, and through which time its signals are confirmed. */
final class TrunkInstance {
    /** Every node asks for reports, and during an outage every leg may have unconfirmed signals. */
    private static final long SCAN_INTERVAL_MICROS = 50_000;

    private final Scheduler scheduler;
    private final long instanceId;
    private final Collection<TrunkLeg> unconfirmedLegs;
    private final long startMicros;
    private long nextScanUptimeMicros;
    private long confirmedThroughUptimeMicros;
    private long allConfirmedThroughUptimeMicros;

    TrunkInstance(Scheduler scheduler, long instanceId, Collection<TrunkLeg> unconfirmedLegs) {
        this.scheduler = scheduler;
        this.instanceId = instanceId;
        this.unconfirmedLegs = unconfirmedLegs;
        this.startMicros = scheduler.getMonotonicMicros();
    }

    /** Returns whether a leg that has no phone in this process had one in an earlier process. */
    boolean isLegOfEarlierInstance(Directive directive, DirectiveContext context) {
        if (directive.getLastSignalSequence() > 0) {
            return true;
        }
        boolean pastSetUp = switch (directive.getState()) {
            case CONNECT, HOLD -> true;
            case RING -> directive.getInbound();
            default -> false;
        };
        long createdAtMicros = directive.getCreatedAtMicros();
        return pastSetUp
                && createdAtMicros < context.getTimeMicros() - getUptimeMicros()
                && (context.getInstanceId() != instanceId || createdAtMicros <= context.getPreviousContactEndMicros());
    }

    ProgressReport createReport(ProgressRequest request, List<TrunkLeg> requestedLegs) {
        long uptimeMicros = getUptimeMicros();
        long wallMicros = scheduler.getWallMicros();
        if (uptimeMicros >= nextScanUptimeMicros) {
            long oldestMicros = wallMicros;
            long oldestOfAnyTypeMicros = wallMicros;
            for (TrunkLeg leg : unconfirmedLegs) {
                oldestMicros = leg.getConfirmedThroughMicros(oldestMicros);
                oldestOfAnyTypeMicros = leg.getOldestUnconfirmedMicros(oldestOfAnyTypeMicros);
            }
            allConfirmedThroughUptimeMicros = uptimeMicros - (wallMicros - oldestOfAnyTypeMicros);
            confirmedThroughUptimeMicros = uptimeMicros - (wallMicros - oldestMicros);
            nextScanUptimeMicros = uptimeMicros + SCAN_INTERVAL_MICROS;
        }
        var report = ProgressReport.newBuilder()
                .setRequest(request)
                .setInstanceId(instanceId)
                .setUptimeMicros(uptimeMicros)
                .setAnySignalAgeMicros(uptimeMicros - allConfirmedThroughUptimeMicros)
                .setSignalAgeMicros(uptimeMicros - confirmedThroughUptimeMicros);
        for (TrunkLeg leg : requestedLegs) {
            report.putSignalAgeMicrosByLeg(leg.getLegId(), wallMicros - leg.getConfirmedThroughMicros(wallMicros));
            report.putAnySignalAgeMicrosByLeg(leg.getLegId(), wallMicros - leg.getOldestUnconfirmedMicros(wallMicros));
            report.putSentDigitCountByLeg(leg.getLegId(), leg.getSentDigitCount());
            report.putDigitAgeMicrosByLeg(leg.getLegId(), leg.getDigitAgeMicros(wallMicros));
        }
        return report.build();
    }

    private long getUptimeMicros() {
        return scheduler.getMonotonicMicros() - startMicros;
    }
}
