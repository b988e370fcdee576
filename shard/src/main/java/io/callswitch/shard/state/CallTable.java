package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.shard.proto.ShardSnapshot;
import io.callswitch.shard.proto.StoredConference;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard's calls and conferences with their outcomes. A closed call stays until its retention ends. */
public final class CallTable {
    private final Long2ObjectLinkedOpenHashMap<CallRecord> activeCalls = new Long2ObjectLinkedOpenHashMap<>();
    private final ClosedCalls closedCalls = new ClosedCalls();
    private final Long2ObjectLinkedOpenHashMap<Conference> conferences = new Long2ObjectLinkedOpenHashMap<>();
    private long lastCallNumber;
    private long outcomeBytes;

    public @Nullable CallRecord findCall(long number) {
        CallRecord call = activeCalls.get(number);
        return call != null ? call : closedCalls.findCall(number);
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
        return conference == null ? 0 : conference.callNumber();
    }

    public boolean isActive(long number) {
        return activeCalls.containsKey(number);
    }

    /** Returns a view of the active calls in creation order. */
    public Collection<CallRecord> getActiveCalls() {
        return activeCalls.values();
    }

    public long getLastCallNumber() {
        return lastCallNumber;
    }

    public long getOutcomeBytes() {
        return outcomeBytes;
    }

    public CallRecord getCall(long number) {
        CallRecord call = findCall(number);
        if (call == null) {
            throw new IllegalStateException(
                    "Call number " + number + " is not stored; the last number is " + lastCallNumber);
        }
        return call;
    }

    ClosedCalls getClosedCalls() {
        return closedCalls;
    }

    void addCall(CallRecord call) {
        if (call.getNumber() <= lastCallNumber) {
            throw new IllegalStateException("New call number " + call.getNumber() + " is not above " + lastCallNumber);
        }
        lastCallNumber = call.getNumber();
        activeCalls.put(call.getNumber(), call);
        outcomeBytes += call.getOutcomeBytes();
    }

    /** Makes the call {@code callNumber} the newest of its conference. */
    void moveConference(long conferenceNumber, long callNumber) {
        Conference previous = conferences.get(conferenceNumber);
        conferences.put(
                conferenceNumber,
                new Conference(
                        conferenceNumber, callNumber, previous == null ? OutcomeLog.EMPTY : previous.outcomes()));
    }

    /** Makes a call active until the next change replaces its state, whether it is active, closed or not stored. */
    void adoptCall(long number) {
        CallRecord stored = findCall(number);
        putActiveCall(stored == null ? new CallRecord(number, 0, 0, OutcomeLog.EMPTY) : stored.reopenCall());
    }

    void skipCallNumbers(long lastSkippedNumber) {
        lastCallNumber = Math.max(lastCallNumber, lastSkippedNumber);
    }

    void closeCall(CallRecord call, long clockMicros) {
        call.closeCall(clockMicros);
        activeCalls.remove(call.getNumber());
        closedCalls.addCall(call);
    }

    /** Stores an outcome, unless its call expired between the command's validation and this entry. */
    void addOutcome(long callNumber, long conferenceNumber, Outcome outcome) {
        CallRecord call = findCall(callNumber);
        if (call == null) {
            return;
        }
        if (!call.isActive()) {
            // A snapshot may share the closed call.
            call = call.copyRecord();
        }
        int previousBytes = call.getOutcomeBytes();
        if (conferenceNumber == 0) {
            call.addOutcome(outcome);
        } else {
            Conference conference = conferences.get(conferenceNumber);
            outcomeBytes -= conference.outcomes().getSizeBytes();
            OutcomeLog outcomes = conference.outcomes().appendOutcome(outcome);
            outcomeBytes += outcomes.getSizeBytes();
            conferences.put(conferenceNumber, new Conference(conferenceNumber, conference.callNumber(), outcomes));
            if (!outcome.rejected()) {
                call.addImportedOutcome(outcome);
            }
        }
        outcomeBytes += call.getOutcomeBytes() - previousBytes;
        if (!call.isActive()) {
            closedCalls.replaceCall(call);
        }
    }

    /** The same as {@link ClosedCalls#expireCalls}. It also removes the conferences that ended with those calls. */
    long expireCalls(long cutoffMicros, Consumer<WireCall> consumer) {
        return closedCalls.expireCalls(cutoffMicros, call -> consumer.accept(releaseCall(call)));
    }

    private WireCall releaseCall(CallRecord call) {
        WireCall state = call.wrapState();
        outcomeBytes -= call.getOutcomeBytes();
        Conference conference = conferences.get(CallIds.parseCallNumber(state.getConferenceId()));
        if (conference != null && conference.callNumber() == call.getNumber()) {
            conferences.remove(conference.number());
            outcomeBytes -= conference.outcomes().getSizeBytes();
        }
        return state;
    }

    Consumer<ShardSnapshot.Builder> captureSnapshot() {
        var calls = new ArrayList<CallRecord>(activeCalls.size());
        activeCalls.values().forEach(call -> calls.add(call.copyRecord()));
        calls.addAll(closedCalls.getUnpackedCalls());
        ByteString closedRecords = closedCalls.encodeRecords();
        List<StoredConference> capturedConferences = conferences.values().stream()
                .map(conference -> StoredConference.newBuilder()
                        .setNumber(conference.number())
                        .setCallNumber(conference.callNumber())
                        .setOutcomes(conference.outcomes().encodeLog())
                        .build())
                .toList();
        long capturedCallNumber = lastCallNumber;
        return snapshot -> {
            snapshot.setLastCallNumber(capturedCallNumber).setClosedCalls(closedRecords);
            calls.forEach(call -> snapshot.addCalls(call.encodeRecord(/* withOutcomes= */ true)));
            snapshot.addAllConferences(capturedConferences);
        };
    }

    void restoreSnapshot(ShardSnapshot snapshot) {
        lastCallNumber = snapshot.getLastCallNumber();
        closedCalls.restoreRecords(snapshot.getClosedCalls());
        for (ByteString stored : snapshot.getCallsList()) {
            CallRecord call = CallRecord.restoreRecord(
                    WireMessage.wrapContent(stored, CallRecord.LAST_STORED_FIELD), snapshot.getClockMicros());
            if (call.isActive()) {
                outcomeBytes += call.getOutcomeBytes();
                putActiveCall(call);
            } else {
                closedCalls.replaceCall(call);
            }
        }
        closedCalls.forEachCall(call -> outcomeBytes += call.getOutcomeBytes());
        for (StoredConference stored : snapshot.getConferencesList()) {
            outcomeBytes += stored.getOutcomes().size();
            conferences.put(
                    stored.getNumber(),
                    new Conference(
                            stored.getNumber(), stored.getCallNumber(), OutcomeLog.decodeLog(stored.getOutcomes())));
        }
    }

    private void putActiveCall(CallRecord call) {
        closedCalls.removeCall(call.getNumber());
        activeCalls.put(call.getNumber(), call);
    }

    /**
     * A conference id, which is its own request-id scope.
     *
     * @param callNumber the newest call that has the id
     */
    public record Conference(long number, long callNumber, OutcomeLog outcomes) {}
}
