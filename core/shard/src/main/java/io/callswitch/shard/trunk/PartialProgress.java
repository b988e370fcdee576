package io.callswitch.shard.trunk;

import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.shard.proto.TrunkProgress;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteOrder;
import java.nio.IntBuffer;

/** The progress of an instance's legs apart from those with delayed signals, so that an offline shard shortens no other estimate. */
final class PartialProgress {
    private IntSet delayedLegHashes = IntSet.of();
    private long startedAtMicros = Long.MAX_VALUE;
    private long confirmedThroughMicros;

    /** {@code progress} is what {@code report} shows for all legs. */
    void recordReport(TrunkProgress progress, ProgressReport report) {
        if (report.getRequest().getLegIdsCount() > 0) {
            return;
        }
        startedAtMicros = Math.min(startedAtMicros, progress.getStartedAtMicros());
        IntBuffer hashes = report.getDelayedLegHashes()
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asIntBuffer();
        if (!hashes.hasRemaining() || hashes.remaining() > Trunks.MAX_DELAYED_LEG_COUNT) {
            confirmedThroughMicros = 0;
            delayedLegHashes = IntSet.of();
            return;
        }
        confirmedThroughMicros =
                progress.getConfirmedThroughMicros() + report.getSignalAgeMicros() - report.getOtherSignalAgeMicros();
        delayedLegHashes = new IntOpenHashSet(hashes.remaining());
        while (hashes.hasRemaining()) {
            delayedLegHashes.add(hashes.get());
        }
    }

    /** Returns the time through which the signals of {@code leg} are saved, or 0. A collision of hashes only gives 0. */
    long getConfirmedThroughMicros(WireLeg leg) {
        return confirmedThroughMicros == 0
                        || (leg.getInstanceId() == InstanceKey.OLDEST && startedAtMicros > leg.getLastActivityMicros())
                        || delayedLegHashes.contains(leg.getLegId().hashCode())
                ? 0
                : confirmedThroughMicros;
    }
}
