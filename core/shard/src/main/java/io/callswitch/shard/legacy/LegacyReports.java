package io.callswitch.shard.legacy;

import io.callswitch.protocol.proto.ProgressReport;

/** A trunk of release 0.3.0 reports one age for its billed signals, and another for all signals. */
public final class LegacyReports {
    private LegacyReports() {}

    /** Returns {@code report} with ages that cover signals of every type. */
    public static ProgressReport upgradeReport(ProgressReport report) {
        if (report.getAnySignalAgeMicros() <= report.getSignalAgeMicros()
                && report.getAnySignalAgeMicrosByLegCount() == 0) {
            return report;
        }
        return report.toBuilder()
                .setSignalAgeMicros(report.getAnySignalAgeMicros())
                .putAllSignalAgeMicrosByLeg(report.getAnySignalAgeMicrosByLegMap())
                .clearDelayedLegHashes()
                .build();
    }
}
