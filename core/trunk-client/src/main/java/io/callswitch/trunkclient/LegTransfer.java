package io.callswitch.trunkclient;

import io.callswitch.protocol.proto.PhoneHandoff;
import io.callswitch.protocol.proto.Signal;
import java.util.ArrayList;
import java.util.List;

/**
 * A leg's move to or from this instance, until its owner has decided it. Meanwhile the leg applies no directive and numbers no signal.
 *
 * <p><b>A phone that is handed off has one instance.</b> Its sender stops serving it first. Every receiver, and the sender if it takes the
 * phone back, asks for the same epoch, which the owner grants once. A receiver serves the phone only after that grant.
 */
final class LegTransfer {
    /** The monotonic time since which the phone's actions may be unreported. */
    final long startMicros;

    /** What the adapter has reported meanwhile. */
    final List<WaitingSignal> waitingSignals = new ArrayList<>(0);

    private final PhoneHandoff handoff;
    private Stage stage;

    enum Stage {
        /** This instance waits to be fenced by a receiver. */
        SENDING,
        /** No receiver has fenced this instance in time, so it adopts the leg itself. */
        RECLAIMING,
        /** Another instance has sent the phone. The adapter does not know of it yet. */
        RECEIVING,
        /** The adapter has the phone, and takes the leg whatever its epoch is. */
        TAKING
    }

    /** {@code handoff} is the default instance for {@link Stage#TAKING}. */
    LegTransfer(Stage stage, PhoneHandoff handoff, long startMicros) {
        this.stage = stage;
        this.handoff = handoff;
        this.startMicros = startMicros;
    }

    Stage getStage() {
        return stage;
    }

    PhoneHandoff getHandoff() {
        return handoff;
    }

    boolean isAdopting() {
        return stage != Stage.SENDING;
    }

    void startTaking() {
        stage = Stage.TAKING;
    }

    void startReclaiming() {
        stage = Stage.RECLAIMING;
    }

    Signal createAdoption(TrunkLeg leg) {
        return leg.createSignalHeader()
                .setAdoptsLeg(true)
                .setOccurredAtMicros(handoff.getTimeMicros())
                .build();
    }

    /** {@code beganAtMicros} is on the monotonic clock. */
    record WaitingSignal(Signal.Builder builder, long beganAtMicros) {}
}
