package io.callswitch.calls.correction;

import io.callswitch.calls.CallContext;
import io.callswitch.calls.CallEditor;
import io.callswitch.calls.CallEngine;
import io.callswitch.calls.Transition;
import io.callswitch.calls.TransitionBuilder;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireEvent;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.hangup.EndTime;
import io.callswitch.calls.hangup.Hangups;
import io.callswitch.calls.signal.SignalResult;
import io.callswitch.protocol.proto.Bill;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Estimate;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.LegRecord;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.protocol.wire.WireReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the missing signals of one call and the hangups of an action in the order of their times, on a copy that is never saved. */
final class ActionReplay implements CallContext {
    private final long nowMicros;
    private final List<Step> steps = new ArrayList<>();
    private final List<Event> hangups = new ArrayList<>();

    /** The recorded signals that have not run, except those that wait for the signals of other legs. */
    private final Map<String, Queue<Signal>> pendingSignalsByLegId = new HashMap<>();

    /** The time of the phone's hangup that the action applied, which no record repeats. */
    private final Map<String, Long> appliedHangupMicrosByLegId = new HashMap<>();

    private WireCall call;

    private ActionReplay(CallState initialCall, long nowMicros) {
        this.call = WireCall.encodeState(initialCall);
        this.nowMicros = nowMicros;
    }

    /** Returns the {@code leg.hangup} events that {@code initialCall} has if no signal of {@code recordsByLegId} is missing. */
    static List<Event> replayCall(
            CallState initialCall, Estimate estimate, Map<String, LegRecord> recordsByLegId, long nowMicros) {
        var replay = new ActionReplay(initialCall, nowMicros);
        Map<String, Estimate.Ending> endingsByLegId = estimate.getEndingsList().stream()
                .collect(Collectors.toMap(Estimate.Ending::getLegId, Function.identity()));
        for (Leg leg : initialCall.getLegsList()) {
            // A leg that outlives the action has a later history that the copy lacks, so it leaves the copy then.
            Estimate.Ending ending = endingsByLegId.getOrDefault(
                    leg.getLegId(),
                    Estimate.Ending.newBuilder()
                            .setCauseMicros(estimate.getHangupHeader().getTimeMicros())
                            .build());
            replay.addSteps(leg, recordsByLegId.getOrDefault(leg.getLegId(), LegRecord.getDefaultInstance()), ending);
        }
        replay.steps.sort(Comparator.comparingLong(Step::timeMicros));
        replay.steps.forEach(step -> step.action().run());
        return replay.hangups;
    }

    @Override
    public long getNowMicros() {
        return nowMicros;
    }

    /** Only {@link #mayLackSignals} may make an action wait, so that {@link #runAction} always has a signal to apply. */
    @Override
    public long getWatermarkMicros(WireLeg leg) {
        return Long.MAX_VALUE;
    }

    @Override
    public boolean mayLackSignals(WireLeg leg, long timeMicros) {
        Signal next = findNextSignal(leg.getLegId());
        return next != null && next.getOccurredAtMicros() < timeMicros;
    }

    @Override
    public boolean hasPendingHangup(WireLeg leg, long timeMicros) {
        Signal next = findNextSignal(leg.getLegId());
        return next == null
                ? appliedHangupMicrosByLegId.getOrDefault(leg.getLegId(), Long.MAX_VALUE) < timeMicros
                : next.getType() == Signal.Type.HANGUP && next.getOccurredAtMicros() < timeMicros;
    }

    @Override
    public boolean isReplay() {
        return true;
    }

    @Override
    public long getEpoch() {
        return 0;
    }

    @Override
    public String getOwner() {
        return "";
    }

    @Override
    public String allocateCallId() {
        throw new IllegalStateException("The replay of call " + call.getCallId() + " cannot create a call");
    }

    private void addSteps(Leg leg, LegRecord legRecord, Estimate.Ending ending) {
        String legId = leg.getLegId();
        var signals = new ArrayDeque<Signal>();
        pendingSignalsByLegId.put(legId, signals);
        long timeMicros = 0;
        for (Signal signal : legRecord.getSignalsList()) {
            if (signal.getSignalSequence() > leg.getLastSignalSequence()) {
                signals.add(signal);
                // A leg's signals keep their order, whatever their times.
                timeMicros = Math.max(timeMicros, signal.getOccurredAtMicros());
                steps.add(new Step(timeMicros, () -> {
                    if (signal.equals(signals.peek())) {
                        applyNextSignal(legId);
                    }
                }));
            }
        }
        // A lost leg that never had a phone has no such time, and stays until the action.
        long phoneEndMicros = Math.max(timeMicros, legRecord.getReleasedAtMicros());
        long endMicros = ending.getReason() == Reason.TRUNK_LOST && phoneEndMicros != 0
                ? phoneEndMicros
                : ending.getCauseMicros();
        if (ending.getHungUpBy() == Bill.Initiator.PHONE) {
            appliedHangupMicrosByLegId.put(legId, endMicros);
        }
        steps.add(new Step(endMicros, () -> endLeg(legId, ending, endMicros)));
    }

    private @Nullable Signal findNextSignal(String legId) {
        Queue<Signal> signals = pendingSignalsByLegId.get(legId);
        return signals == null ? null : signals.peek();
    }

    private void applyNextSignal(String legId) {
        Queue<Signal> signals = Objects.requireNonNull(pendingSignalsByLegId.remove(legId));
        Signal signal = signals.remove();
        runAction(() -> computeSignal(legId, signal));
        pendingSignalsByLegId.put(legId, signals);
    }

    /** A record omits the signals that no bill depends on, so {@code signal} gets the leg's next number. */
    private Transition computeSignal(String legId, Signal signal) {
        WireLeg leg = call.findLeg(legId);
        if (leg == null) {
            return Transition.EMPTY;
        }
        Signal numbered = signal.toBuilder()
                .setLegId(legId)
                .setSignalSequence(leg.getLastSignalSequence() + 1)
                .build();
        return switch (CallEngine.applySignal(call, numbered, this)) {
            case SignalResult.Applied(Transition transition) -> transition;
            case SignalResult.Skipped(Transition transition) -> transition;
            case SignalResult result ->
                throw new IllegalStateException("The replay of a signal of leg " + legId + " gave " + result);
        };
    }

    /** The action's other hangups are steps of their own, so this one releases no peer. */
    private void endLeg(String legId, Estimate.Ending ending, long endMicros) {
        editCall(editor -> CallEngine.expireReleases(editor, endMicros, _ -> true, /* includesEnd= */ true));
        WireLeg leg = call.findLeg(legId);
        if (leg != null) {
            EndTime end = new EndTime(endMicros, /* estimated= */ false).clampToSetUp(leg);
            var hangup = new Hangups.Ending(ending.getHungUpBy(), ending.getCause(), end);
            editCall(editor -> editor.emitEvent(Hangups.prepareHangup(editor, leg, hangup, ending.getReason())));
        }
    }

    private void editCall(Consumer<CallEditor> edit) {
        runAction(() -> {
            var transition = new TransitionBuilder(this);
            edit.accept(transition.editCall(call));
            return transition.build();
        });
    }

    /** A hangup can release a leg at a later join. As on an owner, it then waits for that leg's signals until the join. */
    private void runAction(Supplier<Transition> action) {
        Transition transition = action.get();
        while (!transition.unconfirmedLegs().isEmpty()) {
            applyNextSignal(transition.unconfirmedLegs().getFirst().getLegId());
            transition = action.get();
        }
        transition.changes().forEach(change -> call = change.call());
        WireReader block = WireReader.wrapContent(transition.eventBlock());
        for (int index = 0; index < transition.eventCount(); index++) {
            Event event = WireMessage.wrapContent(block.readRawBytes(), WireEvent.LAST_FIELD)
                    .parseMessage(Event.parser());
            if (event.hasBill()) {
                hangups.add(event);
            }
        }
    }

    private record Step(long timeMicros, Runnable action) {}
}
