package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.shard.proto.ShardSnapshot;
import io.callswitch.shard.proto.StoredConference;
import io.callswitch.shard.routing.RequestIds;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A shard's calls and conferences with their outcomes. A closed call stays until its retention ends. */
public final class CallTable {
    private final Long2ObjectLinkedOpenHashMap<CallRecord> activeCalls = new Long2ObjectLinkedOpenHashMap<>();
    private final ClosedCalls closedCalls = new ClosedCalls();
    private final Long2ObjectLinkedOpenHashMap<Conference> conferences = new Long2ObjectLinkedOpenHashMap<>();
    private final MemoryUsage memoryUsage = new MemoryUsage();
    private final MemoryUsage liveCallUsage = new MemoryUsage();
    private final AddressTransfers addressTransfers = new AddressTransfers();
    /** Lacks the default tenant. */
    private final Map<String, Integer> activeCountsByTenant = new HashMap<>();

    private long callNumberBase;
    private long lastCallNumber;
    private long outcomeBytes;

    public @Nullable CallRecord findCall(long number) {
        CallRecord call = activeCalls.get(number);
        return call != null ? call : closedCalls.findCall(number);
    }

    @Nullable
    CallRecord findActiveCall(long number) {
        return activeCalls.get(number);
    }

    public @Nullable Conference findConference(long number) {
        return conferences.get(number);
    }

    /** Returns the number of the call {@code targetId}, or of that conference's newest call, or 0 if there is none. */
    public long resolveCallNumber(String targetId) {
        long number = CallIds.parseCallNumber(targetId);
        if (!CallIds.isConferenceId(targetId)) {
            return number;
        }
        Conference conference = conferences.get(number);
        return conference == null ? 0 : conference.getCallNumber();
    }

    boolean containsCall(long number) {
        return isActive(number) || closedCalls.containsCall(number);
    }

    AddressTransfers getAddressTransfers() {
        return addressTransfers;
    }

    public boolean isActive(long number) {
        return activeCalls.containsKey(number);
    }

    /** Returns a view of the active calls in creation order. */
    public Collection<CallRecord> getActiveCalls() {
        return activeCalls.values();
    }

    /** Returns the number of active calls of each tenant that has any. */
    public Map<String, Integer> countCallsByTenant() {
        Map<String, Integer> counts = new HashMap<>(activeCountsByTenant);
        counts.put(
                Tenants.DEFAULT,
                activeCalls.size()
                        - counts.values().stream().mapToInt(Integer::intValue).sum());
        return counts;
    }

    public long getLastCallNumber() {
        return lastCallNumber;
    }

    /** Returns the number before that of the shard's first call. The numbers through it belong to earlier clusters. */
    public long getCallNumberBase() {
        return callNumberBase;
    }

    public long getOutcomeBytes() {
        return outcomeBytes;
    }

    /** Returns the size of the outcomes of the commands that addressed the call or conference {@code targetId}. */
    public int getScopeOutcomeBytes(String targetId) {
        long number = CallIds.parseCallNumber(targetId);
        if (CallIds.isConferenceId(targetId)) {
            Conference conference = conferences.get(number);
            return conference == null ? 0 : conference.getOutcomes().getSizeBytes();
        }
        CallRecord call = findCall(number);
        return call == null ? 0 : call.getOutcomes().getSizeBytes();
    }

    public MemoryUsage getMemoryUsage() {
        return memoryUsage;
    }

    /** Returns the size of the active calls' states, of which every replica of the feed has a copy. */
    public MemoryUsage getLiveCallUsage() {
        return liveCallUsage;
    }

    public CallRecord getCall(long number) {
        CallRecord call = findCall(number);
        if (call == null) {
            throw new IllegalStateException(
                    "Call number " + number + " is not stored; the last number is " + lastCallNumber);
        }
        return call;
    }

    /** Applies {@code change} to an active call. {@code applicationKey} is 0 unless a command caused it. */
    void changeCall(CallRecord call, WireChange change, long clockMicros, int applicationKey) {
        int previousBytes = call.getSizeBytes();
        int tenantKey = 0;
        if (change.replacesState()) {
            countActiveCall(call, -1);
            call.applyChange(change, clockMicros);
            tenantKey = RequestIds.selectBudgetKey(countActiveCall(call, 1), /* applicationKey= */ 0);
        } else {
            call.applyChange(change, clockMicros);
        }
        int addedBytes = call.getSizeBytes() - previousBytes;
        if (addedBytes == 0) {
            return;
        }
        int previousKey = call.getApplicationKey();
        memoryUsage.addBytes(previousKey, CallRecord.ACTIVE_STATE_COPY_COUNT * addedBytes);
        liveCallUsage.addBytes(previousKey, addedBytes);
        call.attributeBytes(applicationKey, addedBytes);
        // No application outweighs this, so a named tenant's call stays charged to that tenant.
        call.attributeBytes(tenantKey, Integer.MAX_VALUE);
        if (call.getApplicationKey() != previousKey) {
            memoryUsage.moveBytes(previousKey, call.getApplicationKey(), call.estimateMemoryBytes());
            liveCallUsage.moveBytes(previousKey, call.getApplicationKey(), call.getSizeBytes());
        }
    }

    void addCall(CallRecord call) {
        if (call.getNumber() <= lastCallNumber) {
            throw new IllegalStateException("New call number " + call.getNumber() + " is not above " + lastCallNumber);
        }
        if (lastCallNumber == 0) {
            callNumberBase = call.getNumber() - 1;
        }
        lastCallNumber = call.getNumber();
        addressTransfers.giveToTarget(call);
        activeCalls.put(call.getNumber(), call);
        countCall(call, 1);
    }

    /** Makes the call {@code callNumber} the newest of its conference. */
    void moveConference(long conferenceNumber, long callNumber) {
        conferences
                .computeIfAbsent(conferenceNumber, _ -> new Conference(conferenceNumber))
                .setCallNumber(callNumber);
    }

    /** Makes a call active until the next change replaces its state, whether it is active, closed or not stored. */
    void adoptCall(long number) {
        CallRecord stored = findCall(number);
        if (stored != null) {
            countCall(stored, -1);
            countActiveCall(stored, -1);
        }
        putActiveCall(stored == null ? new CallRecord(number, CallOrigin.NONE) : stored.reopenCall());
    }

    void skipCallNumbers(long lastSkippedNumber) {
        lastCallNumber = Math.max(lastCallNumber, lastSkippedNumber);
    }

    void closeCall(CallRecord call, long clockMicros) {
        countCall(call, -1);
        addressTransfers.takeFromSource(call);
        countActiveCall(call, -1);
        call.closeCall(clockMicros);
        countCall(call, 1);
        activeCalls.remove(call.getNumber());
        closedCalls.addCall(call);
    }

    /** Stores an outcome, unless its call expired between the command's validation and this entry. */
    void addOutcome(NewOutcome saved, ShardClock clock) {
        long conferenceNumber = saved.conferenceNumber();
        int applicationKey = saved.applicationKey();
        Outcome outcome = saved.toOutcome(clock.getClockMicros());
        CallRecord call = findCall(saved.callNumber());
        if (call == null) {
            return;
        }
        if (!call.isActive()) {
            // A snapshot may share the closed call.
            call = call.copyRecord();
        }
        int previousBytes = call.getOutcomeBytes();
        countCall(call, -1);
        if (saved.addressKey() != AddressOutcomes.NO_KEY) {
            call.addAddressOutcome(saved.addressKey(), outcome, clock);
        } else if (conferenceNumber == 0) {
            call.addOutcome(outcome);
        } else {
            Conference conference = conferences.get(conferenceNumber);
            countConference(conference, -1);
            conference.addOutcome(applicationKey, outcome);
            countConference(conference, 1);
            // An entry of release 0.1.0, which has no application key, passes on no rejection.
            if (applicationKey == 0 ? !outcome.rejected() : outcome.isInheritable()) {
                call.addImportedOutcome(outcome);
            }
        }
        call.attributeBytes(applicationKey, Math.max(0, call.getOutcomeBytes() - previousBytes));
        countCall(call, 1);
        if (!call.isActive()) {
            closedCalls.replaceCall(call);
        }
    }

    void expireConferenceOutcomes(long conferenceNumber, ShardClock clock, boolean keepsKeys) {
        Conference conference = conferences.get(conferenceNumber);
        if (conference != null) {
            countConference(conference, -1);
            conference.getScope().expireOutcomes(clock, keepsKeys);
            countConference(conference, 1);
        }
    }

    /** The same as {@link ClosedCalls#expireCalls}. It also removes the conferences that ended with those calls. */
    long expireCalls(long cutoffMicros, LongUnaryOperator toRetentionStart, Consumer<WireCall> consumer) {
        return closedCalls.expireCalls(cutoffMicros, toRetentionStart, call -> consumer.accept(releaseCall(call)));
    }

    private WireCall releaseCall(CallRecord call) {
        WireCall state = call.wrapState();
        countCall(call, -1);
        Conference conference = conferences.get(CallIds.parseCallNumber(state.getConferenceId()));
        if (conference != null && conference.getCallNumber() == call.getNumber()) {
            conferences.remove(conference.getNumber());
            countConference(conference, -1);
        }
        return state;
    }

    Consumer<ShardSnapshot.Builder> captureSnapshot() {
        var calls = new ArrayList<CallRecord>(activeCalls.size());
        activeCalls.values().forEach(call -> calls.add(call.copyRecord()));
        calls.addAll(closedCalls.getUnpackedCalls());
        ByteString closedRecords = closedCalls.encodeRecords();
        List<StoredConference> capturedConferences =
                conferences.values().stream().map(Conference::captureState).toList();
        long capturedCallNumber = lastCallNumber;
        long capturedBase = callNumberBase;
        return snapshot -> {
            snapshot.setCallNumberBase(capturedBase)
                    .setLastCallNumber(capturedCallNumber)
                    .setClosedCalls(closedRecords);
            calls.forEach(call -> snapshot.addCalls(call.encodeRecord(/* withOutcomes= */ true)));
            snapshot.addAllConferences(capturedConferences);
        };
    }

    void restoreSnapshot(ShardSnapshot snapshot) {
        callNumberBase = snapshot.getCallNumberBase();
        lastCallNumber = snapshot.getLastCallNumber();
        closedCalls.restoreRecords(snapshot.getClosedCalls());
        for (ByteString stored : snapshot.getCallsList()) {
            CallRecord call = CallRecord.restoreRecord(WireReader.wrapContent(stored), snapshot.getClockMicros());
            if (call.isActive()) {
                putActiveCall(call);
            } else {
                closedCalls.replaceCall(call);
            }
        }
        closedCalls.forEachCall(call -> countCall(call, 1));
        for (StoredConference stored : snapshot.getConferencesList()) {
            var conference = new Conference(stored);
            conferences.put(conference.getNumber(), conference);
            countConference(conference, 1);
        }
    }

    private void putActiveCall(CallRecord call) {
        closedCalls.removeCall(call.getNumber());
        countActiveCall(call, 1);
        activeCalls.put(call.getNumber(), call);
        countCall(call, 1);
    }

    /** Adds the sizes of {@code call} to the totals if {@code sign} is 1, and subtracts them if it is -1. */
    private void countCall(CallRecord call, long sign) {
        outcomeBytes += sign * call.getOutcomeBytes();
        memoryUsage.addBytes(call.getApplicationKey(), sign * call.estimateMemoryBytes());
        if (call.isActive()) {
            liveCallUsage.addBytes(call.getApplicationKey(), sign * call.getSizeBytes());
        }
    }

    /** Returns the tenant. A call has no state until its first change, and no patch changes its tenant. */
    private String countActiveCall(CallRecord call, int sign) {
        String tenant =
                call.isActive() && call.getSizeBytes() > 0 ? call.wrapState().getTenant() : Tenants.DEFAULT;
        if (!tenant.isEmpty()) {
            activeCountsByTenant.merge(tenant, sign, (count, added) -> count + added == 0 ? null : count + added);
        }
        return tenant;
    }

    private void countConference(Conference conference, long sign) {
        outcomeBytes += sign * conference.getOutcomes().getSizeBytes();
        memoryUsage.addBytes(
                conference.getApplicationKey(), sign * conference.getScope().estimateMemoryBytes());
    }
}
