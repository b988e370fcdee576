package io.callswitch.calls.command;

import io.callswitch.calls.CallEditor;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.encoding.EventDraft;
import io.callswitch.calls.hangup.EndTime;
import io.callswitch.calls.join.Customers;
import io.callswitch.calls.signal.SignalTime;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.QueueStay;
import java.util.List;
import java.util.Objects;

/** Follows the leg that waits in a queue. An answer ends its wait, and the stay remains open for {@code dequeue}. */
public final class QueueStays {
    private QueueStays() {}

    public static boolean isWaiting(WireCall call) {
        return call.hasQueueStay() && call.getQueueStay().getAnsweredAtMicros() == 0;
    }

    public static boolean isWaiting(WireCall call, WireLeg leg) {
        return isWaiting(call) && leg.hasId(call.getQueueStay().getLegId());
    }

    /** Returns the leg that the stay of {@code call} is for. */
    public static String getLegId(WireCall call) {
        String legId = call.getQueueStay().getLegId();
        return legId.isEmpty() ? Customers.selectLeg(call.getLegs()).getLegId() : legId;
    }

    /** Lets {@code event}, which makes {@code party} an answered party at {@code timeMicros}, end another leg's wait. */
    static EventDraft endWait(WireCall call, WireLeg party, EventDraft event, long timeMicros) {
        return isWaiting(call) && !party.hasId(getLegId(call))
                ? event.setStayAnsweredAt(
                        Math.max(timeMicros, call.getQueueStay().getEnqueuedAtMicros()))
                : event;
    }

    /** Returns the earliest answer of {@code stay}, or 0. */
    public static long getAnsweredAtMicros(QueueStay stay) {
        return stay.getSignaledAnswerMicros() != 0 ? stay.getSignaledAnswerMicros() : stay.getAnsweredAtMicros();
    }

    /** Keeps the {@code end} of {@code leg}, or the cause of an estimate, for the rest of the action, if the call's stay is for that leg. */
    public static void recordHangup(CallEditor editor, WireLeg leg, EndTime end) {
        if (editor.getCall().hasQueueStay()
                && leg.hasId(editor.getCall().getQueueStay().getLegId())) {
            editor.setStayEnd(
                    end.estimated() ? new EndTime(editor.getReleaseCause().micros(), true) : end);
        }
    }

    /** Returns whether the call's stay becomes an estimate: {@code end} is one, or {@code leg} had hung up before it was joined. */
    public static boolean isEstimatedAfterHangup(CallEditor editor, WireLeg leg, EndTime end) {
        boolean precedesJoin =
                leg.isAnswered() && end.micros() < editor.getCall().getConnectedThroughMicros();
        return (end.estimated() || precedesJoin) && dependsOnLaterSignals(editor, leg, end.micros());
    }

    /**
     * Returns whether an answer or hangup of {@code leg} after {@code liveMicros} changes the wait of another leg. If {@code leg} leaves
     * the call, the stay must store that, because the action that closes it sees only the remaining parties.
     */
    public static boolean dependsOnLaterSignals(CallEditor editor, WireLeg leg, long liveMicros) {
        WireCall call = editor.getCall();
        if (!call.hasQueueStay() || !leg.isParty() || leg.hasId(getLegId(call))) {
            return false;
        }
        return isWaiting(call)
                ? !leg.isAnswered() && editor.isUnconfirmedThrough(liveMicros, editor.getNowMicros())
                : editor.isUnconfirmedThrough(liveMicros, getAnsweredAtMicros(call.getQueueStay()));
    }

    /** Closes the stay of a leg that hung up while it waited, in a call that continues. */
    public static void closeIfAbandoned(CallEditor editor) {
        WireCall call = editor.getCall();
        if ((isWaiting(call) && call.findLeg(getLegId(call)) == null) || isAnsweredAfterHangup(editor)) {
            closeAtHangup(editor);
        }
    }

    public static void closeAtHangup(CallEditor editor) {
        EndTime end = Objects.requireNonNullElse(editor.getStayEnd(), editor.getReleaseCause());
        QueueStay.Builder stay = editor.getCall().getQueueStay().toBuilder().setEndedAtMicros(end.micros());
        if (isAnsweredAfterHangup(editor)) {
            stay.clearAnsweredAtMicros().clearSignaledAnswerMicros();
        }
        editor.emitEvent(RoutingCommands.createDequeuedEvent(editor, stay.build(), Reason.HANGUP));
    }

    /** An estimate errs short, so it does not show that the leg was gone at the answer. */
    private static boolean isAnsweredAfterHangup(CallEditor editor) {
        EndTime end = editor.getStayEnd();
        return end != null
                && !end.estimated()
                && editor.getCall().hasQueueStay()
                && end.micros() < getAnsweredAtMicros(editor.getCall().getQueueStay())
                // An answer that is dated in the future precedes a backward step of the clock.
                && getAnsweredAtMicros(editor.getCall().getQueueStay())
                        <= editor.getNowMicros() + SignalTime.MAX_CLOCK_SKEW_MICROS;
    }

    /** Returns whether a join continues the stay of {@code other}, and not that of {@code addressed}. */
    public static boolean prefersOther(WireCall addressed, WireCall other) {
        return addressed.hasQueueStay() ? isWaiting(other) && !isWaiting(addressed) : other.hasQueueStay();
    }

    /**
     * Returns the stay of {@code source} after a join.
     *
     * @param peer the join's second source, whose waiting leg does not count as an answer
     * @param legs the legs of both sources that the join does not drop
     */
    public static QueueStay continueStay(WireCall source, WireCall peer, List<WireLeg> legs, long nowMicros) {
        if (!isWaiting(source)) {
            return source.getQueueStay();
        }
        String legId = getLegId(source);
        QueueStay.Builder stay = source.getQueueStay().toBuilder().setLegId(legId);
        String peerLegId = isWaiting(peer) ? getLegId(peer) : "";
        if (legs.stream().noneMatch(leg -> leg.hasId(legId))) {
            // An agent who waited in a consultation has transferred the customer into the queue.
            stay.setLegId(Customers.selectLeg(legs).getLegId());
        } else if (legs.stream()
                .anyMatch(leg -> leg.isParty()
                        && leg.isAnswered()
                        && !leg.hasId(peerLegId)
                        && peer.findLeg(leg.getLegId()) != null)) {
            stay.setAnsweredAtMicros(nowMicros);
        }
        return stay.build();
    }
}
