package io.callswitch.trunkclient;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.DirectiveAck;
import io.callswitch.protocol.proto.DirectiveContext;
import io.callswitch.protocol.proto.InstanceStatus;
import io.callswitch.protocol.proto.ProgressRequest;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.runtime.Messages;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.Scheduler;
import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a trunk: it resends each signal until it is confirmed, and applies each directive version at most once. Every method
 * runs on {@code scheduler}.
 */
public final class TrunkClient {
    public static final long DRAIN_INTERVAL_MICROS = 20_000;

    /** At most 5,000 legs a second, each of which costs its shard one entry. A slow cluster gets fewer. */
    private static final int MAX_HANDOFFS_PER_STEP = 100;

    private static final int MAX_HANDOFFS_IN_FLIGHT = 1_000;

    /** Two and a half heartbeat intervals. */
    private static final long SILENCE_MICROS = 2_500_000;

    private final Scheduler scheduler;
    private final TrunkSettings settings;
    private final TrunkLinks links;
    private final LegTable legs;
    private final SignalSender sender;
    private final ProgressReporter reporter;
    private final LegController controller;
    private final ClusterTimeEstimator clusterTime;

    private InstanceStatus.State state = InstanceStatus.State.ACTIVE;
    private long lastMessageMicros;
    private long acceptsHandoffsUntilMicros = Long.MIN_VALUE;

    /** Whether this instance was paused or cut off, so that it may have missed the adoption of its legs. */
    private boolean mayHaveMissedFences;

    public TrunkClient(
            Scheduler scheduler,
            Network network,
            Collection<String> switchNodeIds,
            TrunkSettings settings,
            Listener listener) {
        this.scheduler = scheduler;
        this.settings = settings;
        lastMessageMicros = scheduler.getMonotonicMicros();
        clusterTime = new ClusterTimeEstimator(() -> scheduler.getWallMicros() - scheduler.getMonotonicMicros());
        links = new TrunkLinks(scheduler, network, switchNodeIds, settings);
        legs = new LegTable(settings);
        sender = new SignalSender(scheduler, links, settings);
        reporter = new ProgressReporter(scheduler, links, legs, sender);
        controller = new LegController(scheduler, links.getInstanceId(), legs, sender, clusterTime, listener);
        network.registerReceiver(TrunkLinks.CHANNEL, this::handleMessage);
        network.addConnectionListener(new Network.ConnectionListener() {
            @Override
            public void onConnected(String peerId) {
                links.sendHeartbeat(peerId, createStatus());
            }
        });
        scheduler.execute(this::sendHeartbeatsAndProbes);
        scheduler.scheduleRepeating(settings.heartbeatIntervalMicros(), this::sendHeartbeatsAndProbes);
    }

    /** Returns the {@code trunk_instance} with which an {@code incoming} command gives its leg to this instance. */
    public String getInstanceId() {
        return InstanceKey.formatId(links.getInstanceId());
    }

    /** Returns a leg that has not finished. */
    public @Nullable TrunkLeg getLeg(String legId) {
        return legs.findLeg(legId);
    }

    public Collection<TrunkLeg> getLegs() {
        return legs.getLegs();
    }

    public boolean knowsNode(String nodeId) {
        return links.knowsNode(nodeId);
    }

    /** Returns whether this instance has the leg, or remembers its release. */
    public boolean knowsLeg(String legId) {
        return legs.findLeg(legId) != null || legs.isFinished(legId);
    }

    /** Returns whether a signal, an adoption or a handoff waits for its owner. */
    public boolean hasUnconfirmedSignals() {
        return !sender.getUnconfirmedLegs().isEmpty();
    }

    /** Returns a leg of this instance, which is created if no directive for it has arrived yet. Returns null if it has finished or moved. */
    public @Nullable TrunkLeg registerLeg(String callId, String legId) {
        return isStopped() ? null : controller.obtainLeg(callId, legId);
    }

    /**
     * Numbers and sends a signal of a leg that {@link TrunkLeg#canSignal}. It began now, unless {@code builder} has an earlier time on this
     * process's wall clock. Speech needs that time, or words from a sensitive gather can be saved in clear after it.
     *
     * @return the signal with its time on the cluster's clock, and the version of the leg's directive at that time. Until {@link
     *     #adoptLeg} is granted, a signal waits, and has neither.
     */
    public Signal sendSignal(TrunkLeg leg, Signal.Builder builder) {
        if (!leg.canSignal()) {
            throw new IllegalStateException("leg " + leg.getLegId() + " is "
                    + (leg.isReleased() ? "released" : "handed off or lost") + " and cannot send " + builder.getType());
        }
        requireContentBytes(builder.getType(), leg, builder.build().getSerializedSize());
        long ageMicros = builder.getOccurredAtMicros() == 0
                ? 0
                : Math.max(0, scheduler.getWallMicros() - builder.getOccurredAtMicros());
        return controller.sendSignal(leg, builder, ageMicros);
    }

    /** Takes no further outbound leg, and no handoff. */
    public void drain() {
        if (state == InstanceStatus.State.ACTIVE) {
            changeState(InstanceStatus.State.DRAINING);
        }
    }

    /**
     * One step of a drain by handoffs, to be repeated every {@link #DRAIN_INTERVAL_MICROS}. It passes some legs to {@code handOff},
     * which calls {@link #tryHandOffLeg}, and returns the result of {@link #tryStop}.
     */
    public boolean drainLegs(Consumer<TrunkLeg> handOff) {
        drain();
        if (canHandOff()) {
            getLegs().stream()
                    .filter(TrunkLeg::canHandOff)
                    .limit(Math.clamp(
                            MAX_HANDOFFS_IN_FLIGHT - sender.getUnconfirmedLegs().size(), 0, MAX_HANDOFFS_PER_STEP))
                    .toList()
                    .forEach(handOff);
        }
        return tryStop();
    }

    /**
     * Returns false while this instance has a leg. Otherwise it takes none from now on, and the owners give those that are in transit
     * to another instance. The process may exit once its messages have left.
     */
    public boolean tryStop() {
        if (!isStopped() && getLegs().isEmpty()) {
            changeState(InstanceStatus.State.STOPPED);
        }
        return isStopped();
    }

    /**
     * Takes the leg of a phone that this process has, and fences the leg's present instance. {@link Listener#onLegAdopted} follows, or a
     * release if the leg has ended. It also revokes a handoff of that leg.
     *
     * @param callId any call that the leg has been in
     * @return null if this instance has released the leg, or has stopped
     */
    public @Nullable TrunkLeg adoptLeg(String callId, String legId) {
        return isStopped() ? null : controller.takeLeg(callId, legId);
    }

    /** Returns whether another instance of the trunk takes new legs, as of the last heartbeats. */
    public boolean canHandOff() {
        return scheduler.getMonotonicMicros() < acceptsHandoffsUntilMicros;
    }

    /**
     * Passes the phone of {@code leg} to another instance, whose listener gets {@code adapterState}. The caller stops serving the phone,
     * until {@link Listener#onLegLost} confirms the handoff or {@link Listener#onLegAdopted} returns the phone.
     *
     * @return false, with no effect, if there is no such instance, or the leg is released or waits for its owner
     */
    public boolean tryHandOffLeg(TrunkLeg leg, ByteString adapterState) {
        requireContentBytes("handoff", leg, adapterState.size());
        if (!canHandOff() || !leg.canHandOff()) {
            return false;
        }
        controller.sendHandoff(leg, adapterState);
        return true;
    }

    private static void requireContentBytes(Object messageType, TrunkLeg leg, int sizeBytes) {
        if (sizeBytes > Trunks.MAX_SIGNAL_CONTENT_BYTES) {
            throw new IllegalArgumentException("the " + messageType + " message of leg " + leg.getLegId() + " has "
                    + sizeBytes + " bytes, and the limit is " + Trunks.MAX_SIGNAL_CONTENT_BYTES);
        }
    }

    private boolean isStopped() {
        return state == InstanceStatus.State.STOPPED;
    }

    private void changeState(InstanceStatus.State newState) {
        state = newState;
        links.announceStatus(createStatus());
    }

    private InstanceStatus createStatus() {
        return InstanceStatus.newBuilder()
                .setState(state)
                .setName(settings.instanceName())
                .setSite(settings.site())
                // A status is never empty.
                .setUptimeMicros(Math.max(1, reporter.getUptimeMicros()))
                .setAdoptionTimeoutMicros(settings.adoptionTimeoutMicros())
                .setLegCount(getLegs().size())
                .setUnconfirmedLegCount(sender.getUnconfirmedLegs().size())
                .setSignalCount(controller.getConfirmedSignalCount())
                .build();
    }

    private void sendHeartbeatsAndProbes() {
        links.sendHeartbeats(createStatus());
        legs.probeLegs(scheduler.getMonotonicMicros(), sender::sendProbe);
    }

    private void handleMessage(String nodeId, TrunkMessage message) {
        if (message.getInstanceId() != 0 && message.getInstanceId() != links.getInstanceId()) {
            return;
        }
        links.onMessageReceived(nodeId);
        recordContact(message.getAcceptsHandoffs());
        recordTimes(nodeId, message);
        message.getSwitchNodesList().forEach(links::addNode);
        message.getSignalAcksList().forEach(controller::handleSignalAck);
        handleDirectives(nodeId, message);
        if (state == InstanceStatus.State.ACTIVE) {
            message.getHandoffsList().forEach(controller::receiveHandoff);
        }
        message.getProgressRequestsList().forEach(request -> reporter.handleRequest(nodeId, request));
        if (message.hasOwnership()) {
            sender.resendToNewOwner(links.updateOwnership(nodeId, message.getOwnership()), nodeId);
        }
    }

    private void recordTimes(String nodeId, TrunkMessage message) {
        long nowMicros = scheduler.getMonotonicMicros();
        for (ProgressRequest request : message.getProgressRequestsList()) {
            // Only the periodic requests have a bounded rate.
            if (request.getLegIdsCount() == 0) {
                clusterTime.recordRequest(request, nowMicros);
            }
        }
        if (message.hasDirectiveContext() && !clusterTime.hasSamples()) {
            clusterTime.recordSample(nodeId, message.getDirectiveContext().getTimeMicros(), nowMicros);
        }
        if (message.getMaxStartMicros() != 0) {
            clusterTime.recordUpperBound(nodeId, message.getMaxStartMicros() - reporter.getStartMicros());
        }
    }

    private void recordContact(boolean acceptsHandoffs) {
        long nowMicros = scheduler.getMonotonicMicros();
        mayHaveMissedFences |= nowMicros - lastMessageMicros > SILENCE_MICROS;
        lastMessageMicros = nowMicros;
        if (acceptsHandoffs) {
            acceptsHandoffsUntilMicros = nowMicros + SILENCE_MICROS;
            if (mayHaveMissedFences) {
                mayHaveMissedFences = false;
                legs.makeAllProbesDue();
            }
        }
    }

    private void handleDirectives(String nodeId, TrunkMessage message) {
        if (message.getDirectivesCount() == 0) {
            return;
        }
        DirectiveContext context = message.getDirectiveContext();
        boolean allLegsKnown = true;
        for (ByteString encoded : message.getDirectivesList()) {
            if (isStopped()) {
                // The listener may have stopped the instance during this loop.
                return;
            }
            Directive directive = Messages.parseMessage(Directive.parser(), encoded);
            boolean legUnknown = isLegUnknown(directive, context);
            if (!message.getDirectiveAcksOptional()) {
                links.obtainDelayedAcks(nodeId).addDirectiveAcks(createAck(directive, legUnknown));
            }
            if (legUnknown) {
                allLegsKnown = false;
            } else {
                controller.handleDirective(directive, context.getTimeMicros());
            }
        }
        if (allLegsKnown && message.getDirectiveBatch() != 0) {
            links.obtainDelayedAcks(nodeId).addDirectiveBatchAcks(message.getDirectiveBatch());
        }
    }

    private DirectiveAck createAck(Directive directive, boolean legUnknown) {
        var ack = DirectiveAck.newBuilder()
                .setCallId(directive.getCallId())
                .setLegId(directive.getLegId())
                .setVersion(directive.getVersion())
                .setEpoch(directive.getEpoch())
                .setLegUnknown(legUnknown)
                .setLegFinished(legs.isFormerLeg(directive.getLegId()));
        TrunkLeg leg = legs.findLeg(directive.getLegId());
        if (leg != null) {
            ack.setAppliedVersion(leg.getAppliedVersion()).setConfirmedSignalSequence(leg.confirmedSignalSequence);
        }
        return ack.build();
    }

    /** A former leg is live under this instance's epoch only if a recovery has lost its hangup or its adoption. */
    private boolean isLegUnknown(Directive directive, DirectiveContext context) {
        if (legs.findLeg(directive.getLegId()) != null) {
            return false;
        }
        if (legs.isFormerLeg(directive.getLegId())) {
            return directive.getState() != Directive.State.RELEASE;
        }
        return directive.getLastSignalSequence() > 0
                || directive.getEpoch() > 0
                || (directive.getCreatedAtMicros() != 0 && isLegOfEarlierProcess(directive, context));
    }

    /** Returns whether an earlier process may have had the phone of a leg from before format 4 that has sent no signal. */
    private boolean isLegOfEarlierProcess(Directive directive, DirectiveContext context) {
        boolean pastSetUp = switch (directive.getState()) {
            case CONNECT, HOLD -> true;
            case RING -> directive.getInbound();
            default -> false;
        };
        long createdAtMicros = directive.getCreatedAtMicros();
        return pastSetUp
                && createdAtMicros < context.getTimeMicros() - reporter.getUptimeMicros()
                && (context.getInstanceId() != links.getInstanceId()
                        || createdAtMicros <= context.getPreviousContactEndMicros());
    }

    /** The phones behind an instance. */
    public interface Listener {
        /** Called once {@code leg} has a newer directive than {@code previous}. Versions may be skipped. */
        default void onDirective(TrunkLeg leg, @Nullable Directive previous) {}

        /** Called once for each signal that the switch has saved, in the leg's order. */
        default void onSignalConfirmed(Signal signal) {}

        /** Called once the leg is released and its signals are confirmed. */
        default void onLegFinished(PhoneRecord phoneRecord) {}

        /**
         * Called once this instance serves a phone that another has dialed or answered. The phone has applied the leg's directive, and
         * later ones follow through {@link #onDirective}. If the leg cannot signal, its release follows at once.
         *
         * @param adapterState the argument of {@link #tryHandOffLeg}, or empty after {@link #adoptLeg}
         */
        default void onLegAdopted(TrunkLeg leg, ByteString adapterState) {}

        /** Called once another instance has the leg. Its phone is not released, and its unconfirmed signals may or may not be saved. */
        default void onLegLost(TrunkLeg leg) {}
    }
}
