package io.callswitch.bench.traffic;

import com.google.protobuf.ByteString;
import io.callswitch.checker.Checker;
import io.callswitch.launcher.TrunkRuntime;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.trunkclient.PhoneRecord;
import io.callswitch.trunkclient.TrunkClient;
import io.callswitch.trunkclient.TrunkLeg;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One trunk's scripted phones, recorded in the checker. Each leg has at most one signal in progress. */
final class CheckedPhones implements TrunkClient.Listener {
    private static final int CAUSE_NETWORK_OUT_OF_ORDER = 38;
    private static final Map<Signal.Type, String> NAMES_BY_TYPE = Arrays.stream(Signal.Type.values())
            .collect(Collectors.toMap(
                    type -> type, type -> type.name().toLowerCase(Locale.ROOT).intern()));
    private static final Map<String, Signal.Type> TYPES_BY_NAME =
            NAMES_BY_TYPE.keySet().stream().collect(Collectors.toMap(NAMES_BY_TYPE::get, type -> type));

    private final String trunkName;
    private final Checker checker;
    private final TrunkInstances instances;
    private final Map<String, Callback> directiveCallbacks = new HashMap<>();

    /** The gathers that have started, but have not reached their phones. A key before that would not count. */
    private final Map<String, String> pendingGatherIdsByLegId = new HashMap<>();

    private final List<String> wronglyLostLegIds = new ArrayList<>();
    private final Set<String> unusedLegIds = new HashSet<>();
    private final Map<String, Callback> confirmationCallbacks = new HashMap<>();

    CheckedPhones(TrunkRuntime runtime, String trunkName, String site, Checker checker) {
        this.trunkName = trunkName;
        this.checker = checker;
        instances = new TrunkInstances(runtime, site, this);
    }

    TrunkInstances getInstances() {
        return instances;
    }

    static Signal.Type parseType(String name) {
        return Objects.requireNonNull(TYPES_BY_NAME.get(name), name);
    }

    String getTrunkName() {
        return trunkName;
    }

    /** Returns whether the phone has the directive that {@code signal} reacts to. */
    boolean hasDirectiveFor(Signal.Builder signal) {
        Directive directive = findDirective(signal.getLegId());
        return directive != null
                && !pendingGatherIdsByLegId.containsKey(signal.getLegId())
                && (signal.getPlaybackId().isEmpty()
                        || directive.getPlaybacksList().stream()
                                .anyMatch(playback -> playback.getPlaybackId().equals(signal.getPlaybackId())));
    }

    /** Delays the next signal of {@code legId} until its phone has the gather {@code gatherId}. */
    void expectGather(String legId, String gatherId) {
        Directive directive = findDirective(legId);
        if (directive == null || !directive.getGatherId().equals(gatherId)) {
            pendingGatherIdsByLegId.put(legId, gatherId);
        }
    }

    /** Returns null also while the phone is being handed off. */
    private @Nullable Directive findDirective(String legId) {
        TrunkClient trunk = instances.findClient(legId);
        return trunk == null
                ? null
                : Objects.requireNonNull(trunk.getLeg(legId)).getDirective();
    }

    void runAfterNextDirective(String legId, Variables session, Runnable callback) {
        directiveCallbacks.put(legId, new Callback(session, callback));
    }

    /** Sends a signal for which {@link #hasDirectiveFor} is true. */
    void sendSignal(Signal.Builder builder, Variables session, Runnable onConfirmed) {
        TrunkClient trunk = Objects.requireNonNull(instances.findClient(builder.getLegId()));
        // The trunk flushes at the end of the cycle, so the checker still learns of the signal first.
        Signal signal = trunk.sendSignal(Objects.requireNonNull(trunk.getLeg(builder.getLegId())), builder);
        checker.recordSignal(
                signal.getLegId(),
                signal.getSignalSequence(),
                Objects.requireNonNull(NAMES_BY_TYPE.get(signal.getType())),
                signal.getOccurredAtMicros(),
                signal.getDigit(),
                signal.getAppliedVersion());
        confirmationCallbacks.put(signal.getLegId(), new Callback(session, onConfirmed));
    }

    /** Returns whether a leg of {@code session} was lost with a killed instance, which may release its others. */
    boolean hasLostLeg(Variables session) {
        return instances.hasKilled() && session.streamLegIds().anyMatch(instances::isLost);
    }

    int getPendingCount() {
        return (int) Stream.concat(confirmationCallbacks.values().stream(), directiveCallbacks.values().stream())
                .filter(callback -> !hasLostLeg(callback.session()))
                .count();
    }

    /** Returns the number of signals that the kill of an instance has left unconfirmed, and that may have no event. */
    long getLostSignalCount() {
        return confirmationCallbacks.values().stream()
                .filter(callback -> hasLostLeg(callback.session()))
                .count();
    }

    /** Returns a description of each leg that the switch has failed, although its instance runs. */
    Stream<String> streamFailures() {
        return Stream.concat(
                directiveCallbacks.entrySet().stream()
                        .filter(waiting -> !hasLostLeg(waiting.getValue().session()))
                        .map(waiting -> "signal of leg " + waiting.getKey()
                                + ": the leg is released, or its directive never arrived"),
                wronglyLostLegIds.stream().map(legId -> "leg " + legId + " was ended as lost, but its instance runs"));
    }

    /** Returns the calls that have a phone which is not released. */
    Stream<String> streamLiveCallIds() {
        return instances
                .streamLegs()
                .filter(leg -> !leg.isReleased())
                .map(TrunkLeg::getCallId)
                .distinct();
    }

    int getLegCount() {
        return instances.getLegCount();
    }

    @Override
    public void onDirective(TrunkLeg leg, @Nullable Directive previous) {
        if (previous == null && leg.isReleased()) {
            unusedLegIds.add(leg.getLegId());
        }
        if (Objects.requireNonNull(leg.getDirective()).getCause() == CAUSE_NETWORK_OUT_OF_ORDER) {
            wronglyLostLegIds.add(leg.getLegId());
        }
        resumeSteps(leg);
    }

    @Override
    public void onLegAdopted(TrunkLeg leg, ByteString adapterState) {
        resumeSteps(leg);
    }

    private void resumeSteps(TrunkLeg leg) {
        pendingGatherIdsByLegId.remove(
                leg.getLegId(), Objects.requireNonNull(leg.getDirective()).getGatherId());
        Callback callback = directiveCallbacks.remove(leg.getLegId());
        if (callback != null) {
            callback.task().run();
        }
    }

    @Override
    public void onSignalConfirmed(Signal signal) {
        checker.recordSignalConfirmation(signal.getLegId(), signal.getSignalSequence());
        Objects.requireNonNull(confirmationCallbacks.remove(signal.getLegId()))
                .task()
                .run();
    }

    @Override
    public void onLegFinished(PhoneRecord phone) {
        pendingGatherIdsByLegId.remove(phone.legId());
        checker.recordPhone(new io.callswitch.checker.PhoneRecord(
                phone.legId(),
                phone.answeredAtMicros(),
                phone.hungUpAtMicros(),
                phone.releasedAtMicros(),
                phone.playbackIds(),
                unusedLegIds.remove(phone.legId())));
    }

    private record Callback(Variables session, Runnable task) {}
}
