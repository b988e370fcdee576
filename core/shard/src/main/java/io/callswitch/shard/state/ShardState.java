package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.proto.Cleanup;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.proto.ShardSnapshot;
import io.callswitch.shard.proto.TrunkProgress;
import io.callswitch.shard.recovery.ShardGenerations;
import io.callswitch.shard.routing.RequestIds;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The applied state of one shard. It is a function of the log alone, so all replicas' snapshots at one index are equal. */
public final class ShardState {
    private final int shard;
    private final ShardClock clock;
    private final CallTable calls = new CallTable();
    private final LegLocations legLocations = new LegLocations();
    private final InheritedOutcomes inheritedOutcomes;
    private final CreationTable creations;
    private final SuccessorTable successors;
    private final Long2ObjectMap<Lock> locks = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<TransactionId, Decision> decisions = new LinkedHashMap<>();
    private final PendingReleases releases = new PendingReleases(calls);
    private final TrunkProgressTable trunkProgress = new TrunkProgressTable();
    private final EstimateTable estimates = new EstimateTable(calls.getMemoryUsage());
    private final ShardGenerations generations = new ShardGenerations();
    private Backlog backlog = new Backlog(0);

    /** No closed call or release is older than this, so most entries skip the search for expired ones. */
    private long oldestRecordMicros = Long.MAX_VALUE;

    public ShardState(int shard, ShardSettings.Retention retention) {
        this.shard = shard;
        this.clock = new ShardClock(retention);
        this.inheritedOutcomes = new InheritedOutcomes(shard, calls, clock);
        this.successors = new SuccessorTable(shard, calls);
        this.creations = new CreationTable(clock, generations, calls.getMemoryUsage());
    }

    public static ShardState restoreSnapshot(int shard, ShardSettings.Retention retention, ByteString content) {
        ShardSnapshot snapshot = Messages.parseKnownMessage(ShardSnapshot.parser(), content);
        ShardFormat.requireFormatVersion(snapshot.getFormatVersion());
        var state = new ShardState(shard, retention);
        state.clock.restoreSnapshot(snapshot);
        state.backlog = new Backlog(snapshot.getLastEventIndex());
        state.generations.restoreSnapshot(snapshot);
        state.calls.restoreSnapshot(snapshot);
        state.legLocations.restoreSnapshot(snapshot);
        state.successors.restoreSnapshot(snapshot);
        state.creations.restoreSnapshot(snapshot);
        snapshot.getLocksList().stream()
                .map(encoded -> Lock.readLock(WireReader.wrapContent(encoded)))
                .forEach(lock -> state.locks.put(lock.callNumber(), lock));
        snapshot.getDecisionsList().stream()
                .map(encoded -> Decision.readDecision(WireReader.wrapContent(encoded)))
                .forEach(decision -> state.decisions.put(decision.transaction(), decision));
        snapshot.getReleasesList().forEach(state.releases::restoreRelease);
        snapshot.getTrunkProgressList().forEach(state.trunkProgress::restoreRecord);
        snapshot.getEstimatesList().forEach(state.estimates::restoreEstimate);
        state.oldestRecordMicros = 0;
        state.expireRecords();
        return state;
    }

    /** Copies references and small tables; the result encodes them on any thread. */
    public Supplier<ByteString> captureSnapshot() {
        ShardSnapshot header = clock.captureSnapshot()
                .setFormatVersion(ShardFormat.FORMAT_VERSION)
                .setLastEventIndex(backlog.getLastEventIndex())
                .mergeFrom(generations.captureSnapshot())
                .addAllLocks(locks.values().stream().map(Lock::encodeLock).toList())
                .addAllDecisions(decisions.values().stream()
                        .map(Decision::encodeDecision)
                        .toList())
                .addAllReleases(releases.encodeReleases())
                .addAllTrunkProgress(trunkProgress.listRecords())
                .addAllEstimates(estimates.listEstimates())
                .build();
        var parts = List.of(
                calls.captureSnapshot(),
                legLocations.captureSnapshot(),
                creations.captureSnapshot(),
                successors.captureSnapshot());
        return () -> {
            ShardSnapshot.Builder snapshot = header.toBuilder();
            parts.forEach(part -> part.accept(snapshot));
            return ShardFormat.encodeSnapshot(snapshot.build());
        };
    }

    public int getShard() {
        return shard;
    }

    public ShardGenerations getGenerations() {
        return generations;
    }

    /** Returns whether a recovery may have lost a creation whose request id has the time {@code idTimeMicros}. */
    public boolean mayLackCreation(long idTimeMicros) {
        return idTimeMicros != RequestIds.NO_TIME
                && generations.wasRecovered()
                && idTimeMicros < clock.getRetentionStartMicros(generations.getLastRecoveryMicros());
    }

    public boolean isLocal(String callId) {
        return CallIds.parseShard(callId) == shard;
    }

    public long getClockMicros() {
        return clock.getClockMicros();
    }

    public ShardClock getClock() {
        return clock;
    }

    public CallTable getCalls() {
        return calls;
    }

    public LegLocations getLegLocations() {
        return legLocations;
    }

    public SuccessorTable getSuccessors() {
        return successors;
    }

    public InheritedOutcomes getInheritedOutcomes() {
        return inheritedOutcomes;
    }

    public CreationTable getCreations() {
        return creations;
    }

    public CreationTable.@Nullable Creation findCreation(long key, long idTimeMicros) {
        return creations.findCreation(key, idTimeMicros, calls.getLastCallNumber());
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

    /**
     * Returns a substitute for the progress that release 0.1.0 did not store, if that release wrote the last entry. The legs were
     * live at that entry, unless their trunk was unreachable and had not yet timed out.
     */
    public List<TrunkProgress> estimateLegacyProgress() {
        if (clock.hasLoggedLifetimes()) {
            return List.of();
        }
        return calls.getActiveCalls().stream()
                .flatMap(call -> call.wrapState().getLegs().stream())
                .map(WireLeg::getTrunk)
                .filter(trunk -> !trunk.equals(Trunks.MANUAL))
                .distinct()
                .map(trunk -> TrunkProgress.newBuilder()
                        .setTrunk(trunk)
                        .setConfirmedThroughMicros(getClockMicros())
                        .build())
                .toList();
    }

    public TrunkProgressTable getTrunkProgress() {
        return trunkProgress;
    }

    public EstimateTable getEstimates() {
        return estimates;
    }

    public PendingReleases getReleases() {
        return releases;
    }

    /** Returns whether an entry with the clock {@code newClockMicros} may free memory. */
    public boolean hasExpiredRecords(long newClockMicros) {
        return oldestRecordMicros <= clock.getOutcomeCutoffMicros(newClockMicros)
                || creations.hasExpiredBucket(newClockMicros)
                || estimates.hasExpiredEstimate(clock, newClockMicros);
    }

    public void applyEntry(long index, WireEntry entry) {
        addToBacklog(index, entry);
        applyChanges(entry);
    }

    /** The first step of {@link #applyEntry}, which is all that the publication of its events needs. */
    public void addToBacklog(long index, WireEntry entry) {
        backlog.addEntry(index, entry);
    }

    /** The second step of {@link #applyEntry}. */
    public void applyChanges(WireEntry entry) {
        clock.applyEntry(entry.getClockMicros(), entry.getControl());
        if (entry.getControl().getClockStepped()) {
            oldestRecordMicros = 0;
        }
        expireRecords();
        if (entry.getJoinStep() != null) {
            applyJoinStep(entry.getJoinStep());
        }
        if (entry.hasControl()) {
            applyRepair(entry.getControl());
        }
        if (entry.getControl().hasEstimate()) {
            estimates.addEstimate(entry.getControl().getEstimate(), getClockMicros());
        }
        // The outcome comes first, so that a call that this entry supersedes passes it on.
        NewOutcome outcome = entry.getOutcome();
        if (outcome != null) {
            addOutcome(outcome);
        }
        int applicationKey = outcome == null ? getSplitApplicationKey(entry) : outcome.applicationKey();
        CallRecord releasingCall = entry.hasReleaseFields() && entry.getChangeCount() > 0
                ? calls.findActiveCall(entry.getChange(0).number())
                : null;
        applyCallChanges(entry, applicationKey);
        if (entry.hasReleaseFields()
                && releases.applyEntry(
                        entry, releasingCall == null ? applicationKey : releasingCall.getApplicationKey())) {
            oldestRecordMicros = Math.min(oldestRecordMicros, getClockMicros());
        }
        List<TransactionId> finishedTransactions = entry.getFinishedTransactions();
        for (int index = 0; index < finishedTransactions.size(); index++) {
            decisions.remove(finishedTransactions.get(index));
        }
        Cleanup cleanup = entry.getCleanup();
        if (cleanup != null) {
            cleanup.getExpiredLegsList().forEach(legLocations::removeLeg);
            cleanup.getTrunkProgressList().forEach(trunkProgress::putRecord);
            cleanup.getFinishedEstimateKeysList().forEach(estimates::removeEstimate);
            successors.applyCleanup(cleanup);
        }
    }

    /** A fallback's split has no outcome, and counts as an action of the application to which its source is charged. */
    private int getSplitApplicationKey(WireEntry entry) {
        return entry.getControl().getPassesAncestorIds()
                ? Objects.requireNonNull(calls.findActiveCall(entry.getChange(0).number()))
                        .getApplicationKey()
                : 0;
    }

    private void applyJoinStep(JoinStep step) {
        switch (step) {
            case Lock lock -> {
                Lock previous = locks.put(lock.callNumber(), lock);
                if (previous != null) {
                    throw new IllegalStateException(
                            "Shard " + shard + " applied the lock " + lock + " over " + previous);
                }
            }
            case JoinStep.Unlock unlock -> locks.remove(unlock.callNumber());
            case JoinStep.Decide decide -> decisions.put(decide.decision().transaction(), decide.decision());
        }
    }

    private void applyRepair(Control control) {
        if (control.hasAdoptedCallNumber()) {
            calls.adoptCall(control.getAdoptedCallNumber());
            locks.remove(control.getAdoptedCallNumber());
            generations.addAdoptedCall(control.getAdoptedCallNumber());
        } else if (control.hasAbandonedCallNumber()) {
            locks.remove(control.getAbandonedCallNumber());
        } else if (control.hasStartedGeneration()) {
            // A lost entry may have published the correction of any of them.
            estimates.removeAllEstimates();
            calls.skipCallNumbers(generations.applyStart(control, calls.getLastCallNumber(), clock.getClockMicros()));
        }
    }

    private void addOutcome(NewOutcome outcome) {
        if (outcome.kind() == NewOutcome.Kind.CREATION) {
            creations.addCreation(
                    outcome.key(),
                    outcome.idTimeMicros(),
                    outcome.applicationKey(),
                    new CreationTable.Creation(outcome.fingerprint(), outcome.callNumber()));
            return;
        }
        calls.addOutcome(outcome, clock);
        // An entry of release 0.1.0, which has no application key, expires none.
        if (outcome.conferenceNumber() != 0 && outcome.applicationKey() != 0) {
            calls.expireConferenceOutcomes(outcome.conferenceNumber(), clock, outcome.keepsExpiredKeys());
        }
    }

    private void applyCallChanges(WireEntry entry, int applicationKey) {
        CallOrigin origin = createOrigin(entry, applicationKey);
        if (entry.getJoinStep() instanceof JoinStep.Decide decide) {
            calls.getAddressTransfers()
                    .importAddresses(CallIds.parseCallNumber(decide.decision().successorId()), decide.inheritance());
        }
        for (int index = 0; index < entry.getChangeCount(); index++) {
            WireChange change = entry.getChange(index);
            if (change.created()) {
                addCall(change, origin, applicationKey);
            } else {
                changeCall(change, applicationKey);
            }
        }
        calls.getAddressTransfers().finishEntry();
    }

    /** Returns what the calls that {@code entry} creates receive from their sources, which precede them. */
    private CallOrigin createOrigin(WireEntry entry, int applicationKey) {
        int changeCount = entry.getChangeCount();
        if (changeCount < 2
                || entry.getChange(0).created()
                || !entry.getChange(changeCount - 1).created()) {
            return CallOrigin.NONE;
        }
        long firstParent = entry.getChange(0).number();
        long secondParent =
                entry.getChange(1).created() ? 0 : entry.getChange(1).number();
        JoinStep.Decide decide = entry.getJoinStep() instanceof JoinStep.Decide step ? step : null;
        // An entry of release 0.1.0, which has no application key, must give the state that its snapshots have.
        return applicationKey == 0
                ? new CallOrigin(
                        firstParent,
                        secondParent,
                        decide == null ? OutcomeLog.EMPTY : OutcomeLog.decodeLog(decide.legacyOutcomes()),
                        Inheritance.NONE)
                : inheritedOutcomes.createOrigin(
                        firstParent,
                        secondParent,
                        decide == null ? ByteString.EMPTY : decide.inheritance(),
                        entry.getControl().getPassesAncestorIds());
    }

    private void closeIfInactive(CallRecord call, WireCall state) {
        if (!state.isActive()) {
            calls.closeCall(call, getClockMicros());
            oldestRecordMicros = Math.min(oldestRecordMicros, getClockMicros());
        }
        if (state.getStatus() == CallState.Status.SUPERSEDED) {
            legLocations.addDepartures(state);
        }
    }

    private void addCall(WireChange change, CallOrigin origin, int applicationKey) {
        var call = new CallRecord(change.number(), origin);
        calls.addCall(call);
        calls.changeCall(call, change, getClockMicros(), applicationKey);
        // Only a join or split passes on legs or a conference id. Only those and a correction, which no command
        // causes, close a call that they create.
        if (origin.firstParent() != 0) {
            WireCall state = call.wrapState();
            legLocations.addArrivals(state);
            if (!state.getConferenceId().isEmpty()) {
                calls.moveConference(CallIds.parseCallNumber(state.getConferenceId()), call.getNumber());
            }
            closeIfInactive(call, state);
        } else if (applicationKey == 0) {
            closeIfInactive(call, call.wrapState());
        }
    }

    private void changeCall(WireChange change, int applicationKey) {
        long number = change.number();
        CallRecord call = calls.getCall(number);
        if (!call.isActive() || (!locks.isEmpty() && locks.containsKey(number))) {
            throw new IllegalStateException("Call " + CallIds.formatCallId(shard, number) + " changed "
                    + (call.isActive() ? "under the lock " + locks.get(number) : "after it closed"));
        }
        calls.changeCall(call, change, getClockMicros(), applicationKey);
        if (change.replacesState()) {
            closeIfInactive(call, call.wrapState());
        }
    }

    private void expireRecords() {
        creations.updateBuckets();
        estimates.expireEstimates(clock);
        long cutoffMicros = clock.getOutcomeCutoffMicros(getClockMicros());
        if (oldestRecordMicros > cutoffMicros) {
            return;
        }
        long oldestCallMicros = calls.expireCalls(cutoffMicros, clock::getRetentionStartMicros, call -> {
            legLocations.removeEndedLegs(call);
            successors.addExpiredCall(call);
            generations.removeCall(call.getNumber());
        });
        oldestRecordMicros =
                Math.min(oldestCallMicros, releases.expireReleases(cutoffMicros, clock::getRetentionStartMicros));
    }
}
