package io.callswitch.trunkclient;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.PhoneHandoff;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.runtime.Scheduler;
import io.callswitch.trunkclient.LegTransfer.Stage;
import io.callswitch.trunkclient.LegTransfer.WaitingSignal;
import org.jspecify.annotations.Nullable;

/** Changes an instance's legs by their signals, directives, acknowledgments and transfers, and tells the listener. */
final class LegController {
    private static final int CAUSE_NORMAL_UNSPECIFIED = 31;

    /** How long a phone that is handed off may be served by no instance, while the owner is reachable. */
    private static final long HANDOFF_TIMEOUT_MICROS = 1_000_000;

    private final Scheduler scheduler;
    private final long instanceId;
    private final LegTable legs;
    private final SignalSender sender;
    private final ClusterTimeEstimator clusterTime;
    private final TrunkClient.Listener listener;

    /** The start of the transfer whose completion the listener is being told of, or null. */
    private @Nullable Long completedTransferMicros;

    private long confirmedSignalCount;

    LegController(
            Scheduler scheduler,
            long instanceId,
            LegTable legs,
            SignalSender sender,
            ClusterTimeEstimator clusterTime,
            TrunkClient.Listener listener) {
        this.scheduler = scheduler;
        this.instanceId = instanceId;
        this.legs = legs;
        this.sender = sender;
        this.clusterTime = clusterTime;
        this.listener = listener;
    }

    long getConfirmedSignalCount() {
        return confirmedSignalCount;
    }

    /** Returns null if this instance no longer has the leg. */
    @Nullable
    TrunkLeg obtainLeg(String callId, String legId) {
        TrunkLeg leg = legs.findLeg(legId);
        return leg != null || legs.isFormerLeg(legId) ? leg : createLeg(callId, legId);
    }

    private TrunkLeg createLeg(String callId, String legId) {
        return legs.addLeg(new TrunkLeg(instanceId, callId, legId), scheduler.getMonotonicMicros());
    }

    /** During an adoption, the result has no number yet. */
    Signal sendSignal(TrunkLeg leg, Signal.Builder builder, long ageMicros) {
        long nowMicros = scheduler.getMonotonicMicros();
        if (leg.transfer != null) {
            leg.transfer.waitingSignals.add(new WaitingSignal(builder.clone(), nowMicros - ageMicros));
            return builder.build();
        }
        Signal signal = leg.addSignal(
                builder,
                ageMicros,
                toClusterMicros(leg, nowMicros),
                nowMicros,
                completedTransferMicros == null ? nowMicros : completedTransferMicros);
        sender.sendSignal(leg, signal);
        return signal;
    }

    /** Returns null if this instance has released the leg. */
    @Nullable
    TrunkLeg takeLeg(String callId, String legId) {
        TrunkLeg leg = legs.findLeg(legId);
        if (leg == null && !legs.isFinished(legId)) {
            leg = createLeg(callId, legId);
            leg.epoch = 1;
            startTransfer(leg, Stage.TAKING, PhoneHandoff.getDefaultInstance());
        } else if (leg != null && leg.transfer != null && !isTransferring(leg, Stage.TAKING)) {
            // This epoch exceeds that of every receiver of the handoff, so one request fences them.
            leg.transfer.startTaking();
            leg.epoch += 2;
            sender.sendTransfer(leg);
        }
        return leg;
    }

    /** Requires a directive, and no unconfirmed work. */
    void sendHandoff(TrunkLeg leg, ByteString adapterState) {
        PhoneHandoff handoff = leg.createHandoff()
                .setTimeMicros(toClusterMicros(leg, scheduler.getMonotonicMicros()))
                .setAdapterState(adapterState)
                .build();
        LegTransfer transfer = startTransfer(leg, Stage.SENDING, handoff);
        scheduler.schedule(HANDOFF_TIMEOUT_MICROS, () -> {
            if (transfer.equals(leg.transfer) && !transfer.isAdopting()) {
                transfer.startReclaiming();
                leg.epoch++;
                sender.sendTransfer(leg);
            }
        });
    }

    void receiveHandoff(PhoneHandoff handoff) {
        Directive directive = handoff.getDirective();
        if (legs.findLeg(directive.getLegId()) == null && !legs.isFinished(directive.getLegId())) {
            TrunkLeg leg = createLeg(directive.getCallId(), directive.getLegId());
            leg.epoch = directive.getEpoch() + 1;
            leg.restoreHandoff(handoff, scheduler.getMonotonicMicros());
            startTransfer(leg, Stage.RECEIVING, handoff);
        }
    }

    private LegTransfer startTransfer(TrunkLeg leg, Stage stage, PhoneHandoff handoff) {
        var transfer = new LegTransfer(stage, handoff, scheduler.getMonotonicMicros());
        leg.transfer = transfer;
        sender.sendTransfer(leg);
        return transfer;
    }

    /** {@code sentAtMicros} is the cluster's time in the directive's message. */
    void handleDirective(Directive directive, long sentAtMicros) {
        TrunkLeg leg = obtainLeg(directive.getCallId(), directive.getLegId());
        if (leg == null) {
            return;
        }
        if (leg.getDirective() == null) {
            leg.setFirstDirectiveTime(sentAtMicros, scheduler.getMonotonicMicros());
        }
        LegTransfer transfer = leg.transfer;
        if (directive.getState() == Directive.State.RELEASE) {
            releaseLeg(leg, directive);
        } else if (directive.getEpoch() == leg.epoch && transfer == null) {
            applyDirective(leg, directive);
        } else if (directive.getEpoch() == leg.epoch && transfer != null && transfer.isAdopting()) {
            completeAdoption(leg, transfer, directive);
        }
    }

    /** Only the leg's last instance gets its release, so that also decides a transfer. */
    private void releaseLeg(TrunkLeg leg, Directive release) {
        LegTransfer transfer = leg.transfer;
        if (transfer != null) {
            leg.transfer = null;
            sender.removeLeg(leg);
            if (transfer.getStage() != Stage.TAKING) {
                // The adapter needs its state to release the phone. It can send no signal.
                leg.markReleasing();
                listener.onLegAdopted(leg, transfer.getHandoff().getAdapterState());
            }
        }
        applyDirective(leg, release);
        finishLegIfDone(leg);
    }

    private void completeAdoption(TrunkLeg leg, LegTransfer transfer, Directive grant) {
        long nowMicros = scheduler.getMonotonicMicros();
        sender.removeLeg(leg);
        leg.finishTransfer(grant);
        if (leg.getDirective() == null) {
            leg.applyDirective(grant, toClusterMicros(leg, nowMicros), nowMicros);
        }
        completedTransferMicros = transfer.startMicros;
        try {
            transfer.waitingSignals.forEach(
                    waiting -> sendSignal(leg, waiting.builder(), nowMicros - waiting.beganAtMicros()));
            listener.onLegAdopted(leg, transfer.getHandoff().getAdapterState());
        } finally {
            completedTransferMicros = null;
        }
        if (leg.transfer == null) {
            applyDirective(leg, grant);
        }
    }

    private void applyDirective(TrunkLeg leg, Directive directive) {
        Directive previous = leg.getDirective();
        long nowMicros = scheduler.getMonotonicMicros();
        if (leg.applyDirective(directive, toClusterMicros(leg, nowMicros), nowMicros)) {
            listener.onDirective(leg, previous);
        }
    }

    void handleSignalAck(SignalAck ack) {
        TrunkLeg leg = legs.findLeg(ack.getLegId());
        // A node of release 0.3.0 omits the epoch, which is 0 until format 4.
        if (leg == null || ack.getEpoch() != leg.epoch) {
            return;
        }
        if (ack.hasFencedByEpoch()) {
            handleFence(leg, ack.getFencedByEpoch());
        } else if (ack.getLegUnknown()) {
            handleRejection(leg, ack);
        } else if (leg.transfer == null) {
            confirmSignals(leg, ack.getSignalSequence());
        }
    }

    private void handleFence(TrunkLeg leg, long currentEpoch) {
        if (isTransferring(leg, Stage.TAKING)) {
            leg.epoch = currentEpoch + 1;
            sender.sendTransfer(leg);
        } else {
            dropLeg(leg);
        }
    }

    private void handleRejection(TrunkLeg leg, SignalAck rejection) {
        // If the leg has moved meanwhile, the resend names its new call.
        if (!rejection.getCallId().equals(leg.getCallId())) {
            return;
        }
        if (isTransferring(leg, Stage.RECEIVING)) {
            dropLeg(leg);
            return;
        }
        leg.unconfirmedSignals.removeIf(unconfirmed -> isRejected(unconfirmed.signal(), rejection));
        if (leg.unconfirmedSignals.isEmpty()) {
            sender.removeLeg(leg);
        }
        releaseLeg(
                leg,
                Directive.newBuilder()
                        .setLegId(leg.getLegId())
                        .setCallId(leg.getCallId())
                        .setState(Directive.State.RELEASE)
                        .setCause(CAUSE_NORMAL_UNSPECIFIED)
                        .build());
    }

    /** A signal before the rejected one, or after a probe, may be saved, and is resent until it has an acknowledgment of its own. */
    private static boolean isRejected(Signal signal, SignalAck rejection) {
        long sequence = rejection.getRejectedSequence();
        return !rejection.hasRejectedSequence() || (sequence != 0 && signal.getSignalSequence() >= sequence);
    }

    private void confirmSignals(TrunkLeg leg, long signalSequence) {
        leg.confirmedSignalSequence = Math.max(leg.confirmedSignalSequence, signalSequence);
        while (!leg.unconfirmedSignals.isEmpty()
                && leg.unconfirmedSignals.element().signal().getSignalSequence() <= signalSequence) {
            confirmedSignalCount++;
            listener.onSignalConfirmed(leg.unconfirmedSignals.remove().signal());
        }
        if (!leg.hasUnconfirmedWork()) {
            sender.removeLeg(leg);
            finishLegIfDone(leg);
        }
    }

    /** Another instance has the leg. */
    private void dropLeg(TrunkLeg leg) {
        boolean knownToListener = !isTransferring(leg, Stage.RECEIVING);
        leg.markLost();
        sender.removeLeg(leg);
        legs.removeLostLeg(leg);
        if (knownToListener) {
            listener.onLegLost(leg);
        }
    }

    private void finishLegIfDone(TrunkLeg leg) {
        if (leg.isReleased() && leg.unconfirmedSignals.isEmpty() && legs.finishLeg(leg)) {
            listener.onLegFinished(leg.createRecord());
        }
    }

    private static boolean isTransferring(TrunkLeg leg, Stage stage) {
        return leg.transfer != null && leg.transfer.getStage() == stage;
    }

    /** Only a leg that was registered before any contact with the cluster depends on the wall clock. */
    private long toClusterMicros(TrunkLeg leg, long monotonicMicros) {
        return leg.toClusterMicros(
                clusterTime.hasSamples() ? clusterTime.toClusterMicros(monotonicMicros) : scheduler.getWallMicros(),
                monotonicMicros);
    }
}
