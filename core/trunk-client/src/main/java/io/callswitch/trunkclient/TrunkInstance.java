package io.callswitch.trunkclient;

import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.DirectiveContext;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.protocol.proto.ProgressRequest;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** One process of a trunk: which legs precede it, and through which time its signals are confirmed. */
final class TrunkInstance {
    /** Every node asks for reports, and during an outage every leg may have unconfirmed signals. */
    private static final long SCAN_INTERVAL_MICROS = 50_000;

    /** A leg with an older unconfirmed signal is listed in the periodic reports. */
    private static final long MIN_DELAY_MICROS = 200_000;

    private final List<Integer> delayedLegHashes = new ArrayList<>();
    private final Scheduler scheduler;
    private final long instanceId;
    private final Collection<TrunkLeg> unconfirmedLegs;
    private final long startMicros;
    private long nextScanUptimeMicros;
    private long confirmedThroughUptimeMicros;

    private long othersConfirmedThroughUptimeMicros;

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

    ProgressReport.Builder createReport(ProgressRequest request, List<TrunkLeg> requestedLegs) {
        long uptimeMicros = getUptimeMicros();
        if (uptimeMicros >= nextScanUptimeMicros) {
            scanUnconfirmedLegs(uptimeMicros);
        }
        var report = ProgressReport.newBuilder()
                .setRequest(request)
                .setInstanceId(instanceId)
                .setUptimeMicros(uptimeMicros)
                .setSignalAgeMicros(uptimeMicros - confirmedThroughUptimeMicros);
        if (request.getLegIdsCount() == 0 && !delayedLegHashes.isEmpty()) {
            report.addAllDelayedLegHashes(delayedLegHashes)
                    .setOtherSignalAgeMicros(uptimeMicros - othersConfirmedThroughUptimeMicros);
        }
        for (TrunkLeg leg : requestedLegs) {
            report.putSignalAgeMicrosByLeg(leg.getLegId(), leg.getSignalAgeMicros(startMicros + uptimeMicros));
            report.putSentDigitCountByLeg(leg.getLegId(), leg.getSentDigitCount());
        }
        return report;
    }

    private void scanUnconfirmedLegs(long uptimeMicros) {
        long maxAgeMicros = 0;

        long maxOtherAgeMicros = 0;
        delayedLegHashes.clear();
        for (TrunkLeg leg : unconfirmedLegs) {
            long ageMicros = leg.getSignalAgeMicros(startMicros + uptimeMicros);
            maxAgeMicros = Math.max(maxAgeMicros, ageMicros);
            if (ageMicros > MIN_DELAY_MICROS && delayedLegHashes.size() < Trunks.MAX_DELAYED_LEG_COUNT) {
                delayedLegHashes.add(leg.getLegId().hashCode());
            } else {
                maxOtherAgeMicros = Math.max(maxOtherAgeMicros, ageMicros);
            }
        }
        confirmedThroughUptimeMicros = uptimeMicros - maxAgeMicros;

        othersConfirmedThroughUptimeMicros = uptimeMicros - maxOtherAgeMicros;
        nextScanUptimeMicros = uptimeMicros + SCAN_INTERVAL_MICROS;
    }

    private long getUptimeMicros() {
        return scheduler.getMonotonicMicros() - startMicros;
    }
}
