package io.callswitch.history;

import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Bill;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.RelatedCall;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the retained events say about the parties, the times and the end of one call. It is immutable once returned. */
public final class CallSummary {
    /** The most legs, agents and queues that a summary lists. */
    private static final int MAX_LIST_SIZE = 256;

    private static final int OBJECT_OVERHEAD_BYTES = 512;

    private final Map<String, Party> partiesByLegId = new LinkedHashMap<>();
    private final Set<String> agentIds = new LinkedHashSet<>();
    private final Set<String> queues = new LinkedHashSet<>();
    private String callId = "";
    private String tenant = Tenants.DEFAULT;
    private String interactionId = "";
    private String caller = "";
    private Start start = new Start(0, Event.Reason.REASON_UNSPECIFIED, "", "", "", List.of());
    private End end =
            new End(CallState.Status.ACTIVE, 0, Event.Reason.REASON_UNSPECIFIED, Bill.getDefaultInstance(), List.of());

    /** The latest hangup that another leg's hangup did not cause. */
    private Bill causingBill = Bill.getDefaultInstance();

    private boolean listTruncated;

    /** The call's first event. {@code timeMicros} is 0 if that has expired. */
    public record Start(
            long timeMicros,
            Event.Reason reason,
            String from,
            String to,
            String conferenceId,
            List<String> predecessors) {}

    /** The event that closed the call, and for an ended call the bill of the hangup that caused it. */
    public record End(
            CallState.Status status, long timeMicros, Event.Reason reason, Bill bill, List<String> successors) {}

    /** A leg. Unless it hung up in this call, {@code bill} has only the leg. */
    public record Party(String legId, Bill bill, Event.Reason endReason) {}

    public String getCallId() {
        return callId;
    }

    public String getTenant() {
        return tenant;
    }

    public String getInteractionId() {
        return interactionId;
    }

    public String getCaller() {
        return caller;
    }

    public Start getStart() {
        return start;
    }

    public End getEnd() {
        return end;
    }

    public List<Party> getParties() {
        return List.copyOf(partiesByLegId.values());
    }

    public List<String> getAgentIds() {
        return List.copyOf(agentIds);
    }

    public List<String> getQueues() {
        return List.copyOf(queues);
    }

    /** Returns whether the first event has expired, or a list is incomplete. */
    public boolean isTruncated() {
        return listTruncated || start.timeMicros() == 0;
    }

    long countBytes() {
        return OBJECT_OVERHEAD_BYTES * (1L + queues.size() + partiesByLegId.size());
    }

    /** Applies the call's next indexed event, or the join that supersedes it if {@code superseding}. */
    void applyEvent(Event event, boolean superseding) {
        if (superseding) {
            setEnd(CallState.Status.SUPERSEDED, event, Bill.getDefaultInstance());
            return;
        }
        callId = event.getCallId();
        tenant = event.getTenant();
        interactionId = event.getInteractionId();
        List<String> ownAgentIds = event.getType() == EventType.CALL_SPLIT
                ? event.getSources(0).getAgentIdsList()
                : event.getAgentIdsList();
        ownAgentIds.forEach(agentId -> addValue(agentIds, agentId));
        addValue(queues, event.getQueue());
        if (event.hasCall()) {
            CallState call = event.getCall();
            caller = call.getCaller().isEmpty() ? call.getFrom() : call.getCaller();
            call.getLegsList().forEach(leg -> putLiveLeg(leg.getLegId(), leg));
        }
        switch (event.getType()) {
            case CALL_CREATED ->
                setStart(event, event.getSourceCallId().isEmpty() ? List.of() : List.of(event.getSourceCallId()));
            case CALL_JOINED -> setStart(event, listCallIds(event.getSourcesList()));
            case LEG_CREATED -> {
                caller = event.getNewLeg().getCaller();
                if (event.hasCallContext()) {
                    CallState call = event.getCallContext();
                    start = new Start(
                            start.timeMicros(),
                            start.reason(),
                            call.getFrom(),
                            call.getTo(),
                            start.conferenceId(),
                            start.predecessors());
                }
                putLiveLeg(event.getLegId(), event.getNewLeg().getLeg());
            }
            case LEG_ANSWERED -> {
                Party party = partiesByLegId.get(event.getLegId());
                if (party != null) {
                    putLiveLeg(
                            party.legId(),
                            party.bill().getLeg().toBuilder()
                                    .setAnsweredAtMicros(event.getTimeMicros())
                                    .build());
                }
            }
            case LEG_HANGUP -> {
                putParty(new Party(event.getLegId(), event.getBill(), event.getReason()));
                if (event.getReason() != Event.Reason.PEER_HANGUP || !causingBill.hasLeg()) {
                    causingBill = event.getBill();
                }
            }
            case CALL_ENDED -> setEnd(CallState.Status.ENDED, event, causingBill);
            case CALL_SPLIT -> setEnd(CallState.Status.SUPERSEDED, event, Bill.getDefaultInstance());
            case CALL_RESYNCHRONIZED -> {
                listTruncated = true;
                if (!event.hasCall()) {
                    setEnd(CallState.Status.ENDED, event, Bill.getDefaultInstance());
                }
            }
            default -> {}
        }
    }

    /** Applies an event that has only the state of a live call, and no type or time. */
    void applyState(Event event) {
        applyEvent(event, /* superseding= */ false);
        setStart(event, List.of());
    }

    private void setStart(Event event, List<String> predecessors) {
        CallState call = event.getCall();
        start = new Start(
                event.getTimeMicros(),
                event.getReason(),
                call.getFrom(),
                call.getTo(),
                call.getConferenceId(),
                predecessors);
    }

    private void setEnd(CallState.Status status, Event event, Bill bill) {
        end = new End(status, event.getTimeMicros(), event.getReason(), bill, listCallIds(event.getTargetsList()));
    }

    private void putLiveLeg(String legId, Leg leg) {
        putParty(new Party(legId, Bill.newBuilder().setLeg(leg).build(), Event.Reason.REASON_UNSPECIFIED));
    }

    private void putParty(Party party) {
        if (tryReserveElement(partiesByLegId.keySet(), party.legId())) {
            partiesByLegId.put(party.legId(), party);
        }
    }

    private void addValue(Set<String> values, String value) {
        if (!value.isEmpty() && tryReserveElement(values, value)) {
            values.add(value);
        }
    }

    private boolean tryReserveElement(Set<String> elements, String element) {
        boolean fits = elements.size() < MAX_LIST_SIZE || elements.contains(element);
        listTruncated |= !fits;
        return fits;
    }

    private static List<String> listCallIds(List<RelatedCall> calls) {
        return calls.stream().map(RelatedCall::getCallId).toList();
    }
}
