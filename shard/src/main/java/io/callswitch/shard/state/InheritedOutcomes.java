package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.CallIds;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the recent successes of a call's ancestors. Inside a shard a call only points to its sources, so a join or split
 * copies nothing. An ancestor is retained for as long as any of its outcomes is inherited.
 */
public final class InheritedOutcomes {
    private static final int MAX_UNFILTERED_LINEAGE_SIZE = 8;

    private final int shard;
    private final CallTable calls;
    private final long retentionMicros;

    /**
     * A hash of every recent success of the shard's closed calls, so that a new command need not visit any ancestor.
     * Only an owner that meets a long lineage builds it.
     */
    private @Nullable IntSet filter;

    private long filterCreatedAtMicros;
    private long clockMicros;

    InheritedOutcomes(int shard, CallTable calls, long retentionMicros) {
        this.shard = shard;
        this.calls = calls;
        this.retentionMicros = retentionMicros;
    }

    /**
     * Returns the recent success of the same command in an ancestor of {@code call}, or under its conference id.
     *
     * @param addressesConference whether the command addresses the call's conference, so that the call's own outcomes
     *     count as inherited too
     */
    public @Nullable Outcome findSuccess(CallRecord call, long key, int fingerprint, boolean addressesConference) {
        Outcome outcome = addressesConference
                ? findInCall(call, key, fingerprint)
                : call.getImportedOutcomes().findSuccess(key, fingerprint, getMinTimeSeconds());
        if (outcome != null
                || call.getFirstParent() == 0
                || (filter != null && !filter.contains(hashCommand(key, fingerprint)))) {
            return outcome;
        }
        List<CallRecord> lineage = collectLineage(call);
        if (filter == null && lineage.size() > MAX_UNFILTERED_LINEAGE_SIZE) {
            filter = new IntOpenHashSet();
            filterCreatedAtMicros = clockMicros;
            calls.getClosedCalls().forEachCall(this::addAncestor);
        }
        for (int index = 1; outcome == null && index < lineage.size(); index++) {
            outcome = findInCall(lineage.get(index), key, fingerprint);
        }
        return outcome;
    }

    /** Returns the recent successes of {@code source} and its ancestors, for a successor in another shard. */
    public OutcomeLog exportOutcomes(CallRecord source) {
        var collector = new DistinctOutcomes();
        forEachSuccess(source, collector::addOutcome);
        return collector.log;
    }

    /**
     * Removes from a large import what {@code addressed} inherits already. Without this, parties that move back and
     * forth between two conferences would store each outcome once for each move.
     */
    public ByteString removeKnownOutcomes(CallRecord addressed, ByteString imported) {
        if (imported.size() <= OutcomeLog.MAX_SCANNED_BYTES) {
            return imported;
        }
        var collector = new DistinctOutcomes();
        forEachSuccess(addressed, collector.seen::add);
        OutcomeLog.decodeLog(imported).forEachSuccess(0, collector::addOutcome);
        return collector.log.encodeLog();
    }

    void advanceClock(long newClockMicros) {
        clockMicros = newClockMicros;
        if (clockMicros - filterCreatedAtMicros > retentionMicros) {
            filter = null;
        }
    }

    /** Registers a call that was superseded. */
    void addAncestor(CallRecord call) {
        IntSet hashes = filter;
        if (hashes != null) {
            for (OutcomeLog log : List.of(call.getOutcomes(), call.getImportedOutcomes())) {
                log.forEachSuccess(
                        getMinTimeSeconds(), outcome -> hashes.add(hashCommand(outcome.key(), outcome.fingerprint())));
            }
        }
    }

    private @Nullable Outcome findInCall(CallRecord call, long key, int fingerprint) {
        Outcome outcome = call.getOutcomes().findSuccess(key, fingerprint, getMinTimeSeconds());
        return outcome != null
                ? outcome.withCallId(CallIds.formatCallId(shard, call.getNumber()))
                : call.getImportedOutcomes().findSuccess(key, fingerprint, getMinTimeSeconds());
    }

    private void forEachSuccess(CallRecord call, Consumer<Outcome> consumer) {
        for (CallRecord member : collectLineage(call)) {
            String callId = CallIds.formatCallId(shard, member.getNumber());
            member.getOutcomes()
                    .forEachSuccess(getMinTimeSeconds(), outcome -> consumer.accept(outcome.withCallId(callId)));
            member.getImportedOutcomes().forEachSuccess(getMinTimeSeconds(), consumer);
        }
    }

    /** Returns {@code call} and its retained ancestors. A parent expires before its children. */
    private List<CallRecord> collectLineage(CallRecord call) {
        var lineage = new ArrayList<>(List.of(call));
        var visited = new LongOpenHashSet(4);
        for (int index = 0; index < lineage.size(); index++) {
            CallRecord member = lineage.get(index);
            for (long number : new long[] {member.getFirstParent(), member.getSecondParent()}) {
                CallRecord parent = number != 0 && visited.add(number) ? calls.findCall(number) : null;
                if (parent != null) {
                    lineage.add(parent);
                }
            }
        }
        return lineage;
    }

    private long getMinTimeSeconds() {
        return Outcome.toSeconds(clockMicros - retentionMicros);
    }

    private static int hashCommand(long key, int fingerprint) {
        return (int) key ^ fingerprint;
    }

    private static final class DistinctOutcomes {
        final Set<Outcome> seen = new HashSet<>();
        OutcomeLog log = OutcomeLog.EMPTY;

        void addOutcome(Outcome outcome) {
            if (seen.add(outcome)) {
                log = log.appendOutcome(outcome);
            }
        }
    }
}
