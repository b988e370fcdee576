package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.calls.Calls;
import io.callswitch.calls.Directives;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Generations;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.shard.ShardSettings;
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
    private final List<GenerationStart> generationStarts = new ArrayList<>();
    private Backlog backlog = new Backlog(0);
    private long clockMicros;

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
        Messages.requireFormatVersion(snapshot.getFormatVersion());
        var state = new ShardState(shard, retention);
        state.backlog = new Backlog(snapshot.getLastEventIndex());
        state.generationStarts.addAll(snapshot.getGenerationStartsList());
        state.calls.restoreSnapshot(snapshot);
        state.legLocations.restoreSnapshot(snapshot);
        state.creations.restoreSnapshot(snapshot);
        snapshot.getLocksList().forEach(lock -> state.locks.put(lock.getCallNumber(), lock));
        snapshot.getDecisionsList().forEach(decision -> state.decisions.put(decision.getTransaction(), decision));
        snapshot.getReleasesList()
                .forEach(release -> state.releases.put(release.getDirective().getLegId(), release));
        state.oldestRecordMicros = Long.MIN_VALUE;
        state.advanceClock(snapshot.getClockMicros());
        return state;
    }

    /** Copies references and small tables; the result encodes them on any thread. */
    public Supplier<ByteString> captureSnapshot() {
        ShardSnapshot header = ShardSnapshot.newBuilder()
                .setFormatVersion(Messages.FORMAT_VERSION)
                .setClockMicros(clockMicros)
                .setLastEventIndex(backlog.getLastEventIndex())
                .addAllGenerationStarts(generationStarts)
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
        return generationStarts.isEmpty() ? 0 : generationStarts.getLast().getGeneration();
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

    public void applyEntry(long index, EntryEffect effect) {
        ShardEntry entry = effect.entry();
        advanceClock(entry.getClockMicros());
        applyJoinChange(entry);
        applyRepair(entry);
        // The outcome comes first, so that a call that this entry supersedes passes it on.
        if (entry.hasOutcome()) {
            addOutcome(entry.getOutcome(), effect);
        }
        for (int eventIndex = 0; eventIndex < effect.events().size(); eventIndex++) {
            Event event = effect.events().get(eventIndex);
            if (event.getSequence() == 1) {
                addCall(event.getCall(), effect);
            } else if (event.getType() == EventType.LEG_HANGUP) {
                Directives.collectChanges(effect.getCall(event), event, this::addRelease);
            }
        }
        for (int callIndex = 0; callIndex < effect.calls().size(); callIndex++) {
            updateCall(effect.calls().get(callIndex));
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
        if (entry.hasAdoptedCall()) {
            locks.remove(calls.adoptCall(entry.getAdoptedCall()).number());
        } else if (entry.hasAbandonedCallNumber()) {
            locks.remove(entry.getAbandonedCallNumber());
        } else if (entry.getStartedGeneration() > getGeneration()) {
            long previousNumber = calls.getLastCallNumber();
            // The low bits continue, because they are all that the creation table stores of a call number.
            calls.skipCallNumbers(
                    Generations.getCallNumberBase(entry.getStartedGeneration()) + (previousNumber & Integer.MAX_VALUE));
            generationStarts.add(GenerationStart.newBuilder()
                    .setGeneration(entry.getStartedGeneration())
                    .setPreviousCallNumber(previousNumber)
                    .setLastSkippedCallNumber(calls.getLastCallNumber())
                    .build());
        }
    }

    private void addOutcome(SavedOutcome saved, EntryEffect effect) {
        if (saved.hasCreated()) {
            long idTimeMicros =
                    RequestIds.parseTimeMicros(effect.events().getFirst().getRequestId());
            creations.addCreation(
                    saved.getKey(),
                    idTimeMicros,
                    new CreationTable.Creation(saved.getFingerprint(), saved.getCallNumber()));
            return;
        }
        ByteString body = saved.hasRejection() ? saved.getRejection() : saved.getResult();
        var outcome = new Outcome(
                saved.getKey(), saved.getFingerprint(), Outcome.toSeconds(clockMicros), saved.hasRejection(), body);
        calls.addOutcome(saved.getCallNumber(), saved.getConferenceNumber(), outcome);
    }

    /** Adds a call. If a join or split created it, that event is the entry's first. */
    private void addCall(CallState call, EntryEffect effect) {
        long[] parents = new long[2];
        int parentCount = 0;
        for (RelatedCall source : effect.events().getFirst().getSourcesList()) {
            if (isLocal(source.getCallId())) {
                parents[parentCount++] = CallIds.parseCallNumber(source.getCallId());
            }
        }
        OutcomeLog imported = OutcomeLog.decodeLog(effect.entry().getInheritedOutcomes());
        calls.addCall(new CallRecord(
                CallIds.parseCallNumber(call.getCallId()),
                new CallRecord.Active(call),
                OutcomeLog.EMPTY,
                imported,
                parents[0],
                parents[1]));
        if (parentCount > 0) {
            legLocations.addArrivals(call);
        }
    }

    private void updateCall(CallState state) {
        CallRecord call = calls.updateCall(state, clockMicros);
        if (locks.containsKey(call.number())) {
            throw new IllegalStateException(
                    "Call " + state.getCallId() + " changed under the lock " + locks.get(call.number()));
        }
        if (!Calls.isActive(state)) {
            oldestRecordMicros = Math.min(oldestRecordMicros, clockMicros);
        }
        if (state.getStatus() == CallState.Status.SUPERSEDED) {
            legLocations.addDepartures(state);
            inheritedOutcomes.addAncestor(call);
        }
    }

    private void addRelease(String trunk, Directive directive) {
        releases.put(
                directive.getLegId(),
                PendingRelease.newBuilder()
                        .setTrunk(trunk)
                        .setDirective(directive)
                        .setCreatedAtMicros(clockMicros)
                        .build());
        oldestRecordMicros = Math.min(oldestRecordMicros, clockMicros);
    }

    private void advanceClock(long newClockMicros) {
        clockMicros = Math.max(clockMicros, newClockMicros);
        creations.advanceClock(clockMicros);
        inheritedOutcomes.advanceClock(clockMicros);
        long cutoffMicros = clockMicros - retentionMicros;
        if (oldestRecordMicros > cutoffMicros) {
            return;
        }
        while (calls.getOldestClosedAtMicros() <= cutoffMicros) {
            legLocations.removeEndedLegs(calls.removeOldestClosedCall());
        }
        while (getOldestReleaseMicros() <= cutoffMicros) {
            releases.pollFirstEntry();
        }
        oldestRecordMicros = Math.min(calls.getOldestClosedAtMicros(), getOldestReleaseMicros());
    }

    private long getOldestReleaseMicros() {
        return releases.isEmpty()
                ? Long.MAX_VALUE
                : releases.sequencedValues().getFirst().getCreatedAtMicros();
    }
}
