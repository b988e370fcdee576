package io.callswitch.simulation.client;

import com.google.protobuf.ByteString;
import io.callswitch.calls.json.EnumNames;
import io.callswitch.checker.Checker;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.trunkclient.PhoneRecord;
import io.callswitch.trunkclient.TrunkClient;
import io.callswitch.trunkclient.TrunkLeg;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the signals and phone records of a trunk's instances to the checker. It fails a run in which a leg is dialed twice, a signal
 * number is confirmed twice, or two instances serve a phone that was handed off.
 */
final class PhoneRecorder implements TrunkClient.Listener {
    private static final long MAX_CLUSTER_TIME_ERROR_MICROS = 300_000;

    private final Checker checker;
    private final Supplier<List<TrunkClient>> runningInstances;
    private final Map<String, Long> recordedSequencesByLegId = new HashMap<>();
    private final Set<String> confirmedSignalKeys = new HashSet<>();
    private final Set<String> dialedLegIds = new HashSet<>();
    private final Set<String> unusedLegIds = new HashSet<>();

    /** An instance has taken these legs without their phones' state, so no record of them is complete. */
    private final Set<String> takenLegIds = new HashSet<>();

    /** The legs whose records an estimate may await. */
    private final Set<String> awaitedLegIds = new HashSet<>();

    /** A cut can keep these from ever being sent, but a corrected bill counts them. */
    private final Map<String, List<Signal>> scriptedSignalsByLegId = new HashMap<>();

    private final Map<LegEpoch, NavigableMap<Long, Signal>> sentSignals = new HashMap<>();

    /** Set once so many clocks were wrong that their median was, after which no bill's time is compared with a phone's clock. */
    private boolean clusterTimeWrong;

    /** If signals {@code mayBeLost}, one is recorded once a node acknowledges it, and otherwise when it is sent. */
    PhoneRecorder(SimulatedCluster cluster, boolean mayBeLost, Supplier<List<TrunkClient>> runningInstances) {
        this.checker = cluster.getChecker();
        this.runningInstances = runningInstances;
        cluster.getSimulation().getNetwork().addInterceptor(envelope -> {
            if (envelope.message() instanceof TrunkMessage message) {
                long wallMicros = SimulatedMachine.WALL_ORIGIN_MICROS
                        + cluster.getSimulation().getNowMicros();
                clusterTimeWrong |= message.hasDirectiveContext()
                        && Math.abs(message.getDirectiveContext().getTimeMicros() - wallMicros)
                                > MAX_CLUSTER_TIME_ERROR_MICROS;
                if (mayBeLost) {
                    message.getSignalsList().forEach(this::addSentSignal);
                    message.getSignalAcksList().forEach(this::recordSavedSignals);
                } else {
                    message.getSignalsList().forEach(this::recordNewSignal);
                }
            }
            return true;
        });
    }

    static void recordSignal(Checker checker, Signal signal, long appliedVersion) {
        checker.recordSignal(
                signal.getLegId(),
                signal.getSignalSequence(),
                EnumNames.SIGNAL_TYPES.getName(signal.getType()),
                signal.getOccurredAtMicros(),
                signal.getDigit(),
                appliedVersion);
    }

    void addScriptedSignal(Signal signal) {
        scriptedSignalsByLegId
                .computeIfAbsent(signal.getLegId(), _ -> new ArrayList<>())
                .add(signal);
    }

    void addAwaitedLegs(Set<String> legIds) {
        awaitedLegIds.addAll(legIds);
    }

    void recordExit(TrunkClient instance) {
        checker.recordLostRecords(
                awaitedLegIds.stream().filter(instance::knowsLeg).toList());
    }

    /** An instance that hands a leg off is about to exit, and the request for the leg's record does not move with it. */
    @Override
    public void onLegLost(TrunkLeg leg) {
        if (awaitedLegIds.contains(leg.getLegId())) {
            checker.recordLostRecords(List.of(leg.getLegId()));
        }
    }

    void markTaken(String legId) {
        takenLegIds.add(legId);
    }

    private boolean isTaken(String legId) {
        return takenLegIds.contains(legId);
    }

    @Override
    public void onDirective(TrunkLeg leg, @Nullable Directive previous) {
        Directive directive = Objects.requireNonNull(leg.getDirective());
        if (previous == null && leg.isReleased()) {
            unusedLegIds.add(leg.getLegId());
        } else if (previous == null && !directive.getInbound() && !dialedLegIds.add(leg.getLegId())) {
            throw new AssertionError("Leg " + leg.getLegId() + " was dialed twice");
        }
    }

    @Override
    public void onLegAdopted(TrunkLeg leg, ByteString adapterState) {
        long servingCount = runningInstances.get().stream()
                .map(instance -> instance.getLeg(leg.getLegId()))
                .filter(other -> other != null && other.canSignal())
                .count();
        if (servingCount > 1 && !isTaken(leg.getLegId())) {
            throw new AssertionError("The phone of leg " + leg.getLegId() + " is served by two instances");
        }
    }

    @Override
    public void onSignalConfirmed(Signal signal) {
        if (!confirmedSignalKeys.add(signal.getLegId() + " " + signal.getSignalSequence())) {
            throw new AssertionError(
                    "Signal " + signal.getSignalSequence() + " of leg " + signal.getLegId() + " was confirmed twice");
        }
        if (recordNewSignal(signal) || !isTaken(signal.getLegId())) {
            checker.recordSignalConfirmation(signal.getLegId(), signal.getSignalSequence());
        }
    }

    @Override
    public void onLegFinished(PhoneRecord phone) {
        if (isTaken(phone.legId())) {
            return;
        }
        scriptedSignalsByLegId.getOrDefault(phone.legId(), List.of()).forEach(this::recordNewSignal);
        checker.recordPhone(new io.callswitch.checker.PhoneRecord(
                phone.legId(),
                phone.answeredAtMicros(),
                phone.hungUpAtMicros(),
                clusterTimeWrong ? 0 : phone.releasedAtMicros(),
                phone.playbackIds(),
                unusedLegIds.remove(phone.legId())));
    }

    private void addSentSignal(Signal signal) {
        sentSignals
                .computeIfAbsent(new LegEpoch(signal.getLegId(), signal.getEpoch()), _ -> new TreeMap<>())
                .put(signal.getSignalSequence(), signal);
    }

    /** The acknowledgment may never reach its instance, while an adopter continues the leg. */
    private void recordSavedSignals(SignalAck ack) {
        NavigableMap<Long, Signal> signals = sentSignals.get(new LegEpoch(ack.getLegId(), ack.getEpoch()));
        if (signals != null && !ack.getLegUnknown() && !ack.hasFencedByEpoch()) {
            for (Signal signal : signals.headMap(ack.getSignalSequence(), /* inclusive= */ true)
                    .values()) {
                if (recordNewSignal(signal)) {
                    checker.recordSignalConfirmation(signal.getLegId(), signal.getSignalSequence());
                }
            }
        }
    }

    /** Returns false if this or a later signal of the leg is recorded already. */
    private boolean recordNewSignal(Signal signal) {
        if (signal.getSignalSequence() <= recordedSequencesByLegId.getOrDefault(signal.getLegId(), 0L)) {
            return false;
        }
        recordedSequencesByLegId.put(signal.getLegId(), signal.getSignalSequence());
        recordSignal(checker, signal, signal.getAppliedVersion());
        return true;
    }

    private record LegEpoch(String legId, long epoch) {}
}
