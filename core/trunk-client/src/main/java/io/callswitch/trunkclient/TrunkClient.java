package io.callswitch.trunkclient;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.DirectiveAck;
import io.callswitch.protocol.proto.DirectiveContext;
import io.callswitch.protocol.proto.LegRecord;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.protocol.proto.ProgressRequest;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.runtime.Messages;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.ResendBudget;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The phone side of the trunk protocol: it resends each signal until it is confirmed, and applies each directive
 * version at most once. Every method runs on {@code scheduler}.
 */
public final class TrunkClient {
    private static final int CAUSE_NORMAL_UNSPECIFIED = 31;

    private final Scheduler scheduler;
    private final TrunkSettings settings;
    private final Listener listener;
    private final TrunkLinks links;
    private final TrunkInstance instance;

    /** In the order of their next probes. */
    private final SequencedMap<String, TrunkLeg> legs = new LinkedHashMap<>();

    private final ResendBudget resendBudget = new ResendBudget();
    private final ClusterTimeEstimator clusterTime = new ClusterTimeEstimator();

    /** In ascending order of {@code lastSendMicros}. */
    private final SequencedSet<TrunkLeg> unconfirmedLegs = new LinkedHashSet<>();

    /** The encoded {@link LegRecord} of each finished leg, oldest first. It is empty for a leg that had no phone. */
    private final SequencedMap<String, ByteString> recordsByFinishedLeg = new LinkedHashMap<>();

    public TrunkClient(
            Scheduler scheduler,
            Network network,
            Collection<String> switchNodeIds,
            TrunkSettings settings,
            Listener listener) {
        this.scheduler = scheduler;
        this.settings = settings;
        this.listener = listener;
        links = new TrunkLinks(scheduler, network, switchNodeIds, settings);
        instance = new TrunkInstance(scheduler, links.getInstanceId(), unconfirmedLegs);
        network.registerReceiver(TrunkLinks.CHANNEL, this::handleMessage);
        network.addConnectionListener(new Network.ConnectionListener() {
            @Override
            public void onConnected(String peerId) {
                links.sendHeartbeat(peerId);
            }
        });
        scheduler.execute(links::sendHeartbeats);
        scheduler.scheduleRepeating(settings.heartbeatIntervalMicros(), links::sendHeartbeats);
        scheduler.scheduleRepeating(settings.resendIntervalMicros() / 2, this::resendOverdueSignals);
        scheduler.scheduleRepeating(settings.heartbeatIntervalMicros(), this::probeLegs);
    }

    /** Returns a leg that has not finished. */
    public @Nullable TrunkLeg getLeg(String legId) {
        return legs.get(legId);
    }

    public Collection<TrunkLeg> getLegs() {
        return Collections.unmodifiableCollection(legs.values());
    }

    public boolean hasUnconfirmedSignals() {
        return !unconfirmedLegs.isEmpty();
    }

    /** Returns the leg, which is created if no directive for it has arrived yet. Returns null if it has finished. */
    public @Nullable TrunkLeg registerLeg(String callId, String legId) {
        TrunkLeg leg = legs.get(legId);
        if (leg == null && !recordsByFinishedLeg.containsKey(legId)) {
            leg = new TrunkLeg(callId, legId);
            scheduleProbe(leg);
        }
        return leg;
    }

    /**
     * Numbers and sends a signal of a leg that is not released. It began now, unless {@code builder} has an earlier time on this
     * process's wall clock. Speech needs that time, or words from a sensitive gather can be saved in clear after it.
     *
     * @return the signal with its time on the cluster's clock, and the version of the leg's directive at that time
     */
    public Signal sendSignal(TrunkLeg leg, Signal.Builder builder) {
        if (leg.isReleased()) {
            throw new IllegalStateException(
                    "leg " + leg.getLegId() + " is released and cannot send " + builder.getType());
        }
        int contentBytes = builder.build().getSerializedSize();
        if (contentBytes > Trunks.MAX_SIGNAL_CONTENT_BYTES) {
            throw new IllegalArgumentException("the " + builder.getType() + " signal of leg " + leg.getLegId() + " has "
                    + contentBytes + " bytes, and the limit is " + Trunks.MAX_SIGNAL_CONTENT_BYTES);
        }
        long nowMicros = scheduler.getMonotonicMicros();
        long ageMicros = builder.getOccurredAtMicros() == 0
                ? 0
                : Math.max(0, scheduler.getWallMicros() - builder.getOccurredAtMicros());
        Signal signal = leg.addSignal(builder, ageMicros, toClusterMicros(leg, nowMicros), nowMicros);
        if (unconfirmedLegs.add(leg)) {
            leg.lastSendMicros = nowMicros;
            leg.resendCount = 0;
        }
        String nodeId = links.selectOwner(leg.getShard());
        if (nodeId.equals(leg.lastNodeId)) {
            links.obtainBatch(nodeId).addSignals(signal);
        } else {
            // On another path this signal could overtake the earlier ones, and the owner would drop it.
            sendUnconfirmedSignals(leg, nodeId);
        }
        return signal;
    }

    private void handleMessage(String nodeId, TrunkMessage message) {
        links.onMessageReceived(nodeId);
        message.getSwitchNodesList().forEach(links::addNode);
        message.getSignalAcksList().forEach(this::handleSignalAck);
        handleDirectives(nodeId, message);
        message.getProgressRequestsList().forEach(request -> reportProgress(nodeId, request));
        if (message.hasOwnership()) {
            BitSet movedShards = links.updateOwnership(nodeId, message.getOwnership());
            for (TrunkLeg leg : unconfirmedLegs) {
                if (movedShards.get(leg.getShard())) {
                    sendUnconfirmedSignals(leg, nodeId);
                }
            }
        }
    }

    private void handleDirectives(String nodeId, TrunkMessage message) {
        if (message.hasDirectiveContext() && !clusterTime.hasSamples()) {
            clusterTime.recordSample(
                    nodeId, message.getDirectiveContext().getTimeMicros(), scheduler.getMonotonicMicros());
        }
        boolean allLegsKnown = true;
        for (ByteString encoded : message.getDirectivesList()) {
            Directive directive = Messages.parseMessage(Directive.parser(), encoded);
            boolean legUnknown = isLegUnknown(directive, message.getDirectiveContext());
            if (!message.getDirectiveAcksOptional()) {
                links.obtainDelayedAcks(nodeId).addDirectiveAcks(createAck(directive, legUnknown));
            }
            if (legUnknown) {
                allLegsKnown = false;
            } else {
                handleDirective(directive, message.getDirectiveContext());
            }
        }
        if (allLegsKnown && message.getDirectiveBatch() != 0) {
            links.obtainDelayedAcks(nodeId).addDirectiveBatchAcks(message.getDirectiveBatch());
        }
    }

    private void reportProgress(String nodeId, ProgressRequest request) {
        if (request.getRecordsRequested()) {
            reportRecords(nodeId, request);
            return;
        }
        // Only the periodic requests have a bounded rate.
        if (request.getLegIdsCount() == 0) {
            clusterTime.recordRequest(request, scheduler.getMonotonicMicros());
        }
        List<TrunkLeg> requestedLegs = request.getLegIdsList().stream()
                .map(legs::get)
                .filter(Objects::nonNull)
                .toList();
        requestedLegs.forEach(leg -> sendUnconfirmedSignals(leg, nodeId));
        links.obtainBatch(nodeId).addProgressReports(instance.createReport(request, requestedLegs));
    }

    private void reportRecords(String nodeId, ProgressRequest request) {
        ProgressReport.Builder report = instance.createReport(request, List.of());
        for (String legId : request.getLegIdsList()) {
            LegRecord legRecord = findLegRecord(legId);
            if (legRecord != null) {
                report.putRecordsByLeg(legId, legRecord);
            }
        }
        links.obtainBatch(nodeId).addProgressReports(report);
    }

    private @Nullable LegRecord findLegRecord(String legId) {
        TrunkLeg leg = legs.get(legId);
        if (leg != null) {
            return leg.createLegRecord();
        }
        ByteString encoded = recordsByFinishedLeg.getOrDefault(legId, ByteString.EMPTY);
        return encoded.isEmpty() ? null : Messages.parseMessage(LegRecord.parser(), encoded);
    }

    private DirectiveAck createAck(Directive directive, boolean legUnknown) {
        var ack = DirectiveAck.newBuilder()
                .setCallId(directive.getCallId())
                .setLegId(directive.getLegId())
                .setVersion(directive.getVersion())
                .setLegUnknown(legUnknown)
                .setLegFinished(recordsByFinishedLeg.containsKey(directive.getLegId()));
        TrunkLeg leg = legs.get(directive.getLegId());
        if (leg != null) {
            ack.setAppliedVersion(leg.getAppliedVersion()).setConfirmedSignalSequence(leg.confirmedSignalSequence);
        }
        return ack.build();
    }

    /** A finished leg is live in the switch only if a recovery has lost its hangup. */
    private boolean isLegUnknown(Directive directive, DirectiveContext context) {
        if (legs.containsKey(directive.getLegId())) {
            return false;
        }
        return recordsByFinishedLeg.containsKey(directive.getLegId())
                ? directive.getState() != Directive.State.RELEASE
                : instance.isLegOfEarlierInstance(directive, context);
    }

    private void handleDirective(Directive directive, DirectiveContext context) {
        TrunkLeg leg = registerLeg(directive.getCallId(), directive.getLegId());
        if (leg == null) {
            return;
        }
        if (leg.getDirective() == null) {
            leg.setFirstDirectiveTime(context.getTimeMicros(), scheduler.getMonotonicMicros());
        }
        if (applyDirective(leg, directive)) {
            finishLegIfDone(leg);
        }
    }

    /** Returns false if {@code directive} is out of date. */
    private boolean applyDirective(TrunkLeg leg, Directive directive) {
        Directive previous = leg.getDirective();
        long nowMicros = scheduler.getMonotonicMicros();
        boolean applied = leg.applyDirective(directive, toClusterMicros(leg, nowMicros), nowMicros);
        if (applied) {
            listener.onDirective(leg, previous);
        }
        return applied;
    }

    private void handleSignalAck(SignalAck ack) {
        TrunkLeg leg = legs.get(ack.getLegId());
        if (leg == null) {
            return;
        }
        // If the leg has moved meanwhile, the resend names its new call.
        if (ack.getLegUnknown() && ack.getCallId().equals(leg.getCallId())) {
            leg.unconfirmedSignals.removeIf(unconfirmed -> isRejected(unconfirmed.signal(), ack));
            releaseUnknownLeg(leg);
        }
        leg.confirmedSignalSequence = Math.max(leg.confirmedSignalSequence, ack.getSignalSequence());
        while (!leg.unconfirmedSignals.isEmpty()
                && leg.unconfirmedSignals.element().signal().getSignalSequence() <= ack.getSignalSequence()) {
            listener.onSignalConfirmed(leg.unconfirmedSignals.remove().signal());
        }
        if (leg.unconfirmedSignals.isEmpty()) {
            if (unconfirmedLegs.remove(leg)
                    && scheduler.getMonotonicMicros() - leg.lastSendMicros < settings.resendIntervalMicros()) {
                resendBudget.recordSuccess();
            }
            finishLegIfDone(leg);
        }
    }

    /** A signal before the rejected one, or after a probe, may be saved, and is resent until it has an acknowledgment of its own. */
    private static boolean isRejected(Signal signal, SignalAck rejection) {
        long sequence = rejection.getRejectedSequence();
        return !rejection.hasRejectedSequence() || (sequence != 0 && signal.getSignalSequence() >= sequence);
    }

    private void releaseUnknownLeg(TrunkLeg leg) {
        applyDirective(
                leg,
                Directive.newBuilder()
                        .setLegId(leg.getLegId())
                        .setCallId(leg.getCallId())
                        .setState(Directive.State.RELEASE)
                        .setCause(CAUSE_NORMAL_UNSPECIFIED)
                        .build());
    }

    /** Only a leg that was registered before any contact with the cluster depends on the wall clock. */
    private long toClusterMicros(TrunkLeg leg, long monotonicMicros) {
        return leg.toClusterMicros(
                clusterTime.hasSamples() ? clusterTime.toClusterMicros(monotonicMicros) : scheduler.getWallMicros(),
                monotonicMicros);
    }

    private void scheduleProbe(TrunkLeg leg) {
        leg.probeAtMicros = scheduler.getMonotonicMicros() + settings.probeIntervalMicros();
        legs.putLast(leg.getLegId(), leg);
    }

    private void probeLegs() {
        long nowMicros = scheduler.getMonotonicMicros();
        while (!legs.isEmpty() && legs.sequencedValues().getFirst().probeAtMicros <= nowMicros) {
            TrunkLeg leg = legs.sequencedValues().getFirst();
            scheduleProbe(leg);
            if (leg.unconfirmedSignals.isEmpty()) {
                links.obtainBatch(links.selectOwner(leg.getShard()))
                        .addSignals(
                                Signal.newBuilder().setCallId(leg.getCallId()).setLegId(leg.getLegId()));
            }
        }
    }

    private void finishLegIfDone(TrunkLeg leg) {
        if (leg.isReleased() && leg.unconfirmedSignals.isEmpty() && legs.remove(leg.getLegId()) != null) {
            LegRecord legRecord = leg.createLegRecord();
            recordsByFinishedLeg.put(leg.getLegId(), legRecord == null ? ByteString.EMPTY : legRecord.toByteString());
            if (recordsByFinishedLeg.size() > settings.finishedLegCapacity()) {
                recordsByFinishedLeg.pollFirstEntry();
            }
            listener.onLegFinished(leg.createRecord());
        }
    }

    /** Every second resend goes through another node, in case only the link to the owner is cut. */
    private void resendOverdueSignals() {
        long nowMicros = scheduler.getMonotonicMicros();
        // Shards take turns, so that the legs of an offline one cannot use the whole budget.
        Queue<Queue<TrunkLeg>> legsByShard = new ArrayDeque<>(unconfirmedLegs.stream()
                .takeWhile(leg -> nowMicros - leg.lastSendMicros >= settings.resendIntervalMicros())
                .collect(groupingBy(TrunkLeg::getShard, LinkedHashMap::new, toCollection(ArrayDeque::new)))
                .values());
        while (!legsByShard.isEmpty() && resendBudget.tryAcquire(nowMicros)) {
            Queue<TrunkLeg> shardLegs = legsByShard.remove();
            TrunkLeg leg = shardLegs.remove();
            if (!shardLegs.isEmpty()) {
                legsByShard.add(shardLegs);
            }
            unconfirmedLegs.addLast(leg);
            leg.lastSendMicros = nowMicros;
            sendUnconfirmedSignals(
                    leg, leg.resendCount++ % 2 == 0 ? links.selectOwner(leg.getShard()) : links.selectRandomNode());
        }
    }

    private void sendUnconfirmedSignals(TrunkLeg leg, String nodeId) {
        leg.lastNodeId = nodeId;
        for (TrunkLeg.UnconfirmedSignal unconfirmed : leg.unconfirmedSignals) {
            Signal signal = unconfirmed.signal();
            links.obtainBatch(nodeId)
                    .addSignals(
                            signal.getCallId().equals(leg.getCallId())
                                    ? signal
                                    : signal.toBuilder()
                                            .setCallId(leg.getCallId())
                                            .build());
        }
    }

    /** The phones behind a trunk. */
    public interface Listener {
        /** Called once {@code leg} has a newer directive than {@code previous}. Versions may be skipped. */
        default void onDirective(TrunkLeg leg, @Nullable Directive previous) {}

        /** Called once for each signal that the switch has saved, in the leg's order. */
        default void onSignalConfirmed(Signal signal) {}

        /** Called once the leg is released and its signals are confirmed. */
        default void onLegFinished(PhoneRecord phoneRecord) {}
    }
}
