package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.shard.state.OutcomeLog.Entry;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Passes the latest outcomes of a lineage to each successor. No operation reads more than a source's own outcomes and a constant number of other outcomes or calls, whatever the lineage's length.
 */
public final class InheritedOutcomes {
    /** What each source passes on. {@link AncestorIds} and {@link DroppedIds} keep the earlier commands from running again. */
    static final int MAX_OUTCOME_COUNT = 160;

    /** A call inherits from two sources, and each outcome closed at most two ancestors. */
    private static final int MAX_ANCESTOR_COUNT = 4 * MAX_OUTCOME_COUNT;

    private static final int USUAL_CALL_ID_BYTES = 32;

    private final int shard;
    private final CallTable calls;
    private final ShardClock clock;

    InheritedOutcomes(int shard, CallTable calls, ShardClock clock) {
        this.clock = clock;
        this.shard = shard;
        this.calls = calls;
    }

    /**
     * Returns the outcome of the same command in an ancestor of {@code call}, or under its conference id.
     *
     * @param addressesConference whether the command addresses the call's conference, so that the call's own outcomes
     *     count as inherited too
     */
    public @Nullable Outcome findOutcome(CallRecord call, long key, int fingerprint, boolean addressesConference) {
        Outcome outcome = addressesConference
                ? findInCall(call, key, fingerprint)
                : call.getImportedOutcomes().findInheritableOutcome(key, fingerprint);
        Inheritance inheritance = call.getInheritance();
        if (inheritance.hasOutcomes()) {
            return Outcome.preferSuccess(outcome, inheritance.outcomes().findInheritableOutcome(key, fingerprint));
        }
        if (call.getFirstParent() != 0
                && (inheritance.hashes().isEmpty() || inheritance.containsHash(key, fingerprint))) {
            for (CallRecord ancestor : listAncestors(call)) {
                outcome = Outcome.preferSuccess(outcome, findInCall(ancestor, key, fingerprint));
            }
        }
        return outcome;
    }

    /** Returns the id of the ancestor of {@code call} that stores the outcome of a command whose request id is no UUIDv7. */
    public @Nullable String findAncestorId(CallRecord call, long key, int fingerprint) {
        return call.getInheritance().ancestorIds().findCallId(key, fingerprint);
    }

    /** Returns whether {@link #findAncestorId} may miss an outcome that is still stored at {@code clockMicros}. */
    public boolean mayLackAncestorIds(CallRecord call, boolean addressesConference, long clockMicros) {
        return call.getInheritance()
                .ancestorIds()
                .hasOverflowed(addressesConference, clock.getOutcomeCutoffMicros(clockMicros));
    }

    /** Returns the encoded inheritance that {@code source} passes to a successor in another shard. */
    public ByteString exportInheritance(CallRecord source) {
        var droppedIds = new DroppedIds();
        return new Inheritance(
                        collectLatest(source, droppedIds),
                        droppedIds,
                        AncestorIds.mergeAll(listAbsorbedAncestorIds(source, true), clock))
                .encodeInheritance()
                .concat(AddressTransfers.exportAddresses(source));
    }

    /**
     * Computes what the successors of a join or split receive, while its sources are still active.
     *
     * @param secondParent the number of the second source in this shard, or 0
     * @param exported the result of {@link #exportInheritance} for a source in another shard, or empty
     * @param passesAncestorIds whether the sources in this shard are added to the {@link AncestorIds}
     */
    CallOrigin createOrigin(long firstParent, long secondParent, ByteString exported, boolean passesAncestorIds) {
        var droppedIds = new DroppedIds();
        List<Entry> first = collectLatest(calls.getCall(firstParent), droppedIds);
        Inheritance remote = Inheritance.decodeInheritance(exported);
        droppedIds.addAll(remote.droppedIds());
        List<Entry> second = secondParent == 0
                ? remote.outcomes().listOutcomes()
                : collectLatest(calls.getCall(secondParent), droppedIds);
        var identities = new LongOpenHashSet(first.size() + second.size());
        removeRepeats(first, identities);
        removeRepeats(second, identities);
        var ancestorIds = new ArrayList<>(listAncestorIds(calls.getCall(firstParent), passesAncestorIds));
        ancestorIds.addAll(
                secondParent == 0
                        ? List.of(remote.ancestorIds())
                        : listAbsorbedAncestorIds(calls.getCall(secondParent), passesAncestorIds));
        return new CallOrigin(
                firstParent,
                secondParent,
                secondParent == 0 ? OutcomeLog.packOutcomes(second) : OutcomeLog.EMPTY,
                new Inheritance(
                        mergeByTime(first, second, Outcome.toSeconds(clock.getClockMicros())),
                        droppedIds,
                        AncestorIds.mergeAll(ancestorIds, clock)));
    }

    /** {@code source} is the second source of a join, whose conference id ends with it. */
    private List<AncestorIds> listAbsorbedAncestorIds(CallRecord source, boolean includesSource) {
        List<AncestorIds> parts = listAncestorIds(source, includesSource);
        return source.wrapState().getConferenceId().isEmpty()
                ? parts
                : parts.stream().map(AncestorIds::convertToCallCommands).toList();
    }

    private List<AncestorIds> listAncestorIds(CallRecord source, boolean includesSource) {
        return List.of(
                includesSource
                        ? AncestorIds.describeCall(
                                CallIds.formatCallId(shard, source.getNumber()), source, clock.getClockMicros())
                        : AncestorIds.NONE,
                source.getInheritance().ancestorIds());
    }

    /** Returns the latest outcomes of {@code source} and its ancestors, and adds the others to {@code droppedIds}. */
    private List<Entry> collectLatest(CallRecord source, DroppedIds droppedIds) {
        Inheritance inheritance = source.getInheritance();
        droppedIds.addAll(inheritance.droppedIds());
        List<Entry> outcomes = inheritance.outcomes().listOutcomes();
        if (!inheritance.hasOutcomes() && source.getFirstParent() != 0) {
            listAncestors(source).reversed().forEach(ancestor -> outcomes.addAll(collectOwn(ancestor, droppedIds)));
        }
        outcomes.addAll(collectOwn(source, droppedIds));
        removeRepeats(outcomes, new LongOpenHashSet(outcomes.size()));
        if (outcomes.size() > MAX_OUTCOME_COUNT) {
            List<Entry> excess = outcomes.subList(0, outcomes.size() - MAX_OUTCOME_COUNT);
            excess.forEach(outcome -> outcome.addTo(droppedIds));
            excess.clear();
        }
        return outcomes;
    }

    /** Removes the outcomes that {@code identities} has, and adds the others to it. */
    private static void removeRepeats(List<Entry> outcomes, LongOpenHashSet identities) {
        outcomes.removeIf(outcome -> !identities.add(outcome.computeIdentity()));
    }

    private List<Entry> collectOwn(CallRecord call, DroppedIds droppedIds) {
        var callIdField = new WireWriter(USUAL_CALL_ID_BYTES);
        callIdField.writeString(CommandResult.CALL_ID_FIELD_NUMBER, CallIds.formatCallId(shard, call.getNumber()));
        return mergeByTime(
                call.getOutcomes().listLatestOutcomes(droppedIds, callIdField.toByteArray()),
                call.getImportedOutcomes().listLatestOutcomes(droppedIds, ByteArrays.EMPTY_ARRAY),
                Long.MAX_VALUE);
    }

    /**
     * Merges two lists from their ends, keeping the order of each and alternating within one second. A time above {@code
     * maxSeconds}, which a wrong clock wrote, counts as that value.
     */
    private static List<Entry> mergeByTime(List<Entry> first, List<Entry> second, long maxSeconds) {
        if (second.isEmpty()) {
            return first;
        }
        var merged = new ArrayList<>(first);
        merged.addAll(second);
        int firstCount = first.size();
        int secondCount = second.size();
        for (int index = merged.size() - 1; index >= 0; index--) {
            long firstSeconds =
                    firstCount == 0 ? -1 : Math.min(first.get(firstCount - 1).getTimeSeconds(), maxSeconds);
            long secondSeconds =
                    secondCount == 0 ? -1 : Math.min(second.get(secondCount - 1).getTimeSeconds(), maxSeconds);
            boolean takesFirst = firstSeconds == secondSeconds ? index % 2 == 0 : firstSeconds > secondSeconds;
            merged.set(index, takesFirst ? first.get(--firstCount) : second.get(--secondCount));
        }
        return merged;
    }

    private @Nullable Outcome findInCall(CallRecord call, long key, int fingerprint) {
        Outcome addressed = call.getOutcomes().findInheritableOutcome(key, fingerprint);
        return Outcome.preferSuccess(
                addressed == null ? null : addressed.withCallId(CallIds.formatCallId(shard, call.getNumber())),
                call.getImportedOutcomes().findInheritableOutcome(key, fingerprint));
    }

    /** Returns the stored ancestors of {@code call} that closed last, newest first. */
    private List<CallRecord> listAncestors(CallRecord call) {
        var ancestors = new ArrayList<CallRecord>();
        var candidates = new PriorityQueue<>(
                Comparator.comparingLong(CallRecord::getClosedAtMicros).reversed());
        LongSet visitedNumbers = new LongOpenHashSet();
        for (CallRecord child = call; ancestors.size() < MAX_ANCESTOR_COUNT; child = ancestors.getLast()) {
            for (long number : new long[] {child.getFirstParent(), child.getSecondParent()}) {
                CallRecord parent = number != 0 && visitedNumbers.add(number) ? calls.findCall(number) : null;
                if (parent != null) {
                    candidates.add(parent);
                }
            }
            if (candidates.isEmpty()) {
                break;
            }
            ancestors.add(candidates.remove());
        }
        return ancestors;
    }
}
