package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Generations;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.proto.CallChange;
import io.callswitch.shard.proto.Decision;
import io.callswitch.shard.proto.GenerationStart;
import io.callswitch.shard.proto.Lock;
import io.callswitch.shard.proto.PendingRelease;
import io.callswitch.shard.proto.SavedOutcome;
import io.callswitch.shard.proto.ShardEntry;
import io.callswitch.shard.proto.ShardSnapshot;
import io.callswitch.shard.proto.TransactionId;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The applied state of one shard. It is a function of the log alone, so all replicas' snapshots at one index are equal. */
public final class ShardState {
    private final int shard;
    private final long retentionMicros;
    private final CallTable calls = new CallTable();
    private final LegLocations legLocations = new LegLocations();
    private final InheritedOutcomes inheritedOutcomes;
    private final CreationTable creations;
    private final Long2ObjectMap<Lock> locks = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<TransactionId, Decision> decisions = new LinkedHashMap<>();
    private final SequencedMap<String, PendingRelease> releases = new LinkedHashMap<>();
    private final Set<Long> adoptedCallNumbers = new TreeSet<>();
    private final List<GenerationStart> generationStarts = new ArrayList<>();
    private Backlog backlog = new Backlog(0);
    private long clockMicros;
    private int generation;

    /** No closed call or release is older than this, so most entries skip the search for expired ones. */
    private long oldestRecordMicros = Long.MAX_VALUE;

    public ShardState(int shard, ShardSettings.Retention retention) {
        this.shard = shard;
        this.retentionMicros = retention.outcomeMicros();
        this.inheritedOutcomes = new InheritedOutcomes(shard, calls, retentionMicros);
        this.creations = new CreationTable(retention.creationMicros());
    }

    public static ShardState restoreSnapshot(int shard, ShardSettings.Retention retention, ByteString content) {
        ShardSnapshot snapshot = Messages.parseMessage(ShardSnapshot.parser(), content);
        ShardFormat.requireFormatVersion(snapshot.getFormatVersion());
        var state = new ShardState(shard, retention);
        state.backlog = new Backlog(snapshot.getLastEventIndex());
        snapshot.getGenerationStartsList().forEach(state::startGeneration);
        state.adoptedCallNumbers.addAll(snapshot.getAdoptedCallNumbersList());
        state.calls.restoreSnapshot(snapshot);
        state.legLocations.restoreSnapshot(snapshot);
        state.creations.restoreSnapshot(snapshot);
        snapshot.getLocksList().forEach(lock -> state.locks.put(lock.getCallNumber(), lock));
        snapshot.getDecisionsList().forEach(decision -> state.decisions.put(decision.getTransaction(), decision));
        snapshot.getReleasesList().forEach(state::addRelease);
        state.oldestRecordMicros = Long.MIN_VALUE;
        state.advanceClock(snapshot.getClockMicros());
        return state;
    }

    /** Copies references and small tables; the result encodes them on any thread. */
    public Supplier<ByteString> captureSnapshot() {
        ShardSnapshot header = ShardSnapshot.newBuilder()
                .setFormatVersion(ShardFormat.FORMAT_VERSION)
                .setClockMicros(clockMicros)
                .setLastEventIndex(backlog.getLastEventIndex())
                .addAllGenerationStarts(generationStarts)
                .addAllAdoptedCallNumbers(adoptedCallNumbers)
                .addAllLocks(locks.values())
                .addAllDecisions(decisions.values())
                .addAllReleases(releases.values())
                .build();
        var parts = List.of(calls.captureSnapshot(), legLocations.captureSnapshot(), creations.captureSnapshot());
        return () -> {
            ShardSnapshot.Builder snapshot = header.toBuilder();
            parts.forEach(part -> part.accept(snapshot));
            return snapshot.build().toByteString();
        };
    }

    public int getShard() {
        return shard;
    }

    /** Returns the generation of the last recovery that has finished, or 0. */
    public int getGeneration() {
        return generation;
    }

    /** Returns whether a recovery may have lost the outcome of a command whose events the call has. */
    public boolean mayLackOutcomes(long callNumber) {
        return !adoptedCallNumbers.isEmpty() && adoptedCallNumbers.contains(callNumber);
    }

    /** Returns whether a recovery may have lost a creation whose request id has the time {@code idTimeMicros}. */
    public boolean mayLackCreation(long idTimeMicros) {
        return idTimeMicros != RequestIds.NO_TIME
                && !generationStarts.isEmpty()
                && idTimeMicros < generationStarts.getLast().getClockMicros();
    }

    public boolean isLocal(String callId) {
        return CallIds.parseShard(callId) == shard;
    }

    public long getClockMicros() {
        return clockMicros;
    }

    public CallTable getCalls() {
        return calls;
    }

    public LegLocations getLegLocations() {
        return legLocations;
    }

    public InheritedOutcomes getInheritedOutcomes() {
        return inheritedOutcomes;
    }

    public CreationTable getCreations() {
        return creations;
    }

    public CreationTable.@Nullable Creation findCreation(long key, long idTimeMicros) {
        return creations.findCreation(key, idTimeMicros, calls.getLastCallNumber(), generationStarts);
    }

    public Backlog getBacklog() {
        return backlog;
    }

    public Collection<Lock> getLocks() {
        return Collections.unmodifiableCollection(locks.values());
    }

    public Collection<Decision> getDecisions() {
        return Collections.unmodifiableCollection(decisions.values());
    }

    public Map<String, PendingRelease> getReleasesByLegId() {
        return Collections.unmodifiableMap(releases);
    }

    /** Returns whether an entry with the clock {@code newClockMicros} may free memory. */
    public boolean hasExpiredRecords(long newClockMicros) {
        return oldestRecordMicros <= newClockMicros - retentionMicros
                || creations.getNextExpiryMicros() <= newClockMicros;
    }

    public void applyEntry(long index, ShardEntry entry) {
        advanceClock(entry.getClockMicros());
        applyJoinChange(entry);
        applyRepair(entry);
        // The outcome comes first, so that a call that this entry supersedes passes it on.
        if (entry.hasOutcome()) {
            addOutcome(entry.getOutcome());
        }
        for (int changeIndex = 0; changeIndex < entry.getChangesCount(); changeIndex++) {
            applyCallChange(entry.getChanges(changeIndex), entry);
        }
        for (int releaseIndex = 0; releaseIndex < entry.getReleasesCount(); releaseIndex++) {
            addRelease(entry.getReleases(releaseIndex));
        }
        if (entry.hasCleanup()) {
            entry.getCleanup().getFinishedTransactionsList().forEach(decisions::remove);
            entry.getCleanup().getReleasedLegIdsList().forEach(releases::remove);
            entry.getCleanup().getExpiredLegsList().forEach(legLocations::removeLeg);
        }
        backlog.addEntry(index, entry);
    }

    private void applyJoinChange(ShardEntry entry) {
        if (entry.hasLock()) {
            Lock previous = locks.put(entry.getLock().getCallNumber(), entry.getLock());
            if (previous != null) {
                throw new IllegalStateException(
                        "Shard " + shard + " applied the lock " + entry.getLock() + " over " + previous);
            }
        } else if (entry.hasUnlock()) {
            locks.remove(entry.getUnlock().getCallNumber());
        } else if (entry.hasDecision()) {
            decisions.put(entry.getDecision().getTransaction(), entry.getDecision());
        }
    }

    private void applyRepair(ShardEntry entry) {
        if (entry.hasAdoptedCallNumber()) {
            calls.adoptCall(entry.getAdoptedCallNumber());
            locks.remove(entry.getAdoptedCallNumber());
            adoptedCallNumbers.add(entry.getAdoptedCallNumber());
        } else if (entry.hasAbandonedCallNumber()) {
            locks.remove(entry.getAbandonedCallNumber());
        } else if (entry.getStartedGeneration() > getGeneration()) {
            long previousNumber = calls.getLastCallNumber();
            // The low bits continue, because they are all that the creation table stores of a call number.
            calls.skipCallNumbers(
                    Generations.getCallNumberBase(entry.getStartedGeneration()) + (previousNumber & Integer.MAX_VALUE));
            startGeneration(GenerationStart.newBuilder()
                    .setGeneration(entry.getStartedGeneration())
                    .setPreviousCallNumber(previousNumber)
                    .setClockMicros(clockMicros)
                    .setLastSkippedCallNumber(calls.getLastCallNumber())
                    .build());
        }
    }

    private void startGeneration(GenerationStart start) {
        generationStarts.add(start);
        generation = start.getGeneration();
    }

    private void addOutcome(SavedOutcome saved) {
        if (saved.hasCreationIdTimeMicros()) {
            creations.addCreation(
                    saved.getKey(),
                    saved.getCreationIdTimeMicros(),
                    new CreationTable.Creation(saved.getFingerprint(), saved.getCallNumber()));
            return;
        }
        ByteString body = saved.hasRejection() ? saved.getRejection() : saved.getResult();
        var outcome = new Outcome(
                saved.getKey(), saved.getFingerprint(), Outcome.toSeconds(clockMicros), saved.hasRejection(), body);
        calls.addOutcome(saved.getCallNumber(), saved.getConferenceNumber(), outcome);
    }

    private void applyCallChange(CallChange change, ShardEntry entry) {
        CallRecord call = change.getCreated() ? addCall(change, entry) : patchCall(change);
        if (change.getStatus() != CallState.Status.ACTIVE) {
            calls.closeCall(call, clockMicros);
            oldestRecordMicros = Math.min(oldestRecordMicros, clockMicros);
        }
        if (change.getStatus() == CallState.Status.SUPERSEDED) {
            legLocations.addDepartures(call.decodeState());
            inheritedOutcomes.addAncestor(call);
        }
    }

    private CallRecord addCall(CallChange change, ShardEntry entry) {
        int parentCount = change.getParentsCount();
        var call = new CallRecord(
                change.getNumber(),
                parentCount > 0 ? change.getParents(0) : 0,
                parentCount > 1 ? change.getParents(1) : 0,
                OutcomeLog.decodeLog(entry.getInheritedOutcomes()));
        call.patchState(change);
        calls.addCall(call);
        // Only a join or split passes on legs or a conference id.
        if (parentCount > 0) {
            CallState state = call.decodeState();
            legLocations.addArrivals(state);
            if (!state.getConferenceId().isEmpty()) {
                calls.moveConference(CallIds.parseCallNumber(state.getConferenceId()), call.getNumber());
            }
        }
        return call;
    }

    private CallRecord patchCall(CallChange change) {
        long number = change.getNumber();
        CallRecord call = calls.getCall(number);
        if (!call.isActive() || locks.containsKey(number)) {
            throw new IllegalStateException("Call " + CallIds.formatCallId(shard, number) + " changed "
                    + (call.isActive() ? "under the lock " + locks.get(number) : "after it closed"));
        }
        call.patchState(change);
        return call;
    }

    private void addRelease(PendingRelease release) {
        releases.put(release.getDirective().getLegId(), release);
        oldestRecordMicros = Math.min(oldestRecordMicros, release.getCreatedAtMicros());
    }

    private void advanceClock(long newClockMicros) {
        clockMicros = Math.max(clockMicros, newClockMicros);
        creations.advanceClock(clockMicros);
        inheritedOutcomes.advanceClock(clockMicros);
        long cutoffMicros = clockMicros - retentionMicros;
        if (oldestRecordMicros > cutoffMicros) {
            return;
        }
        long oldestCallMicros = calls.expireCalls(cutoffMicros, call -> {
            legLocations.removeEndedLegs(call);
            adoptedCallNumbers.remove(CallIds.parseCallNumber(call.getCallId()));
        });
        while (getOldestReleaseMicros() <= cutoffMicros) {
            releases.pollFirstEntry();
        }
        oldestRecordMicros = Math.min(oldestCallMicros, getOldestReleaseMicros());
    }

    private long getOldestReleaseMicros() {
        return releases.isEmpty()
                ? Long.MAX_VALUE
                : releases.sequencedValues().getFirst().getCreatedAtMicros();
    }
}
