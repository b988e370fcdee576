package io.callswitch.shard.owner.signal;

import io.callswitch.calls.CallEngine;
import io.callswitch.calls.Directives;
import io.callswitch.calls.LegDirective;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.signal.Adoptions;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.DirectiveAck;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.owner.join.CallLocks;
import io.callswitch.shard.owner.proposal.Proposer;
import io.callswitch.shard.owner.task.TaskQueue;
import io.callswitch.shard.state.CallRecord;
import io.callswitch.shard.state.ShardState;
import io.callswitch.shard.trunk.DirectiveBatches;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Synchronizes the trunks with a shard's applied legs: sends directives until acknowledged, and ends lost legs. */
public final class TrunkLegs implements DirectiveBatches.Sender {
    /** The number of ticks over which a new owner repeats the older directives. */
    private static final int TAKEOVER_TICK_COUNT = 20;

    private final SwitchContext node;
    private final Proposer proposer;
    private final TaskQueue tasks;
    private final CallLocks locks;
    private final ShardState state;
    private final Watermarks watermarks;

    /** The newest directive of each leg that waits for an acknowledgment of its own, least recently sent first. */
    private final LinkedHashMap<String, SentDirective> directivesByLeg = new LinkedHashMap<>();

    /** The keys of {@link #directivesByLeg} whose directives are due, but wait for their instance's capacity. */
    private final Map<InstanceKey, SequencedSet<String>> queuedLegIdsByInstance = new LinkedHashMap<>();

    /** The calls whose older directives this owner has not repeated yet. */
    private final LongArrayList inheritedCallNumbers = new LongArrayList();

    /** The acknowledgments of this tick that report a leg as unknown. A call's lost legs end together, so none counts as a peer. */
    private final Map<Long, Map<String, DirectiveAck>> unknownLegsByCall = new LinkedHashMap<>();

    /** The legs that have no instance, or whose instance stopped before it got them. */
    private final Map<String, Long> unassignedCallsByLegId = new LinkedHashMap<>();

    private int inheritedCallsPerTick;
    private boolean joinsLost;

    public TrunkLegs(SwitchContext node, Proposer proposer, TaskQueue tasks, CallLocks locks) {
        this.node = node;
        this.proposer = proposer;
        this.tasks = tasks;
        this.locks = locks;
        this.state = proposer.getAppliedState();
        this.watermarks = proposer.getWatermarks();
    }

    /** Sends the directive of every live leg, and every unacknowledged release, to the instances that match. */
    public void reconcileLegs(Predicate<InstanceKey> filter) {
        state.getCalls().getActiveCalls().forEach(call -> sendAllDirectives(call.wrapState(), filter));
        sendReleases(filter);
    }

    /**
     * Sends the directives that the previous owner may not have sent. It has sent the older ones at least once, so they
     * follow over the next ticks, and a handoff costs little however many calls the shard has.
     */
    public void takeOverLegs() {
        long recentClockMicros = state.getClockMicros() - node.settings().resendMicros();
        for (CallRecord call : state.getCalls().getActiveCalls()) {
            if (call.getDirectiveClockMicros() >= recentClockMicros) {
                sendAllDirectives(call.wrapState(), _ -> true);
            } else {
                inheritedCallNumbers.add(call.getNumber());
            }
        }
        inheritedCallsPerTick = Math.ceilDiv(inheritedCallNumbers.size(), TAKEOVER_TICK_COUNT);
        sendReleases(_ -> true);
    }

    public void handleAck(InstanceKey sender, DirectiveAck ack) {
        SentDirective sent = directivesByLeg.get(ack.getLegId());
        if (sent == null
                || !node.trunks().resolveInstance(sent.directive().instance()).equals(sender)
                || ack.getEpoch() != sent.directive().epoch()
                || ack.getVersion() < sent.directive().version()) {
            return;
        }
        if (sent.directive().release()) {
            onReleaseAcknowledged(sent.directive());
        } else if (isTrunkAhead(sent.directive(), ack)) {
            endAfterDataLoss(sent.directive().callNumber());
            return;
        } else if (ack.getLegUnknown()) {
            // The directive stays unacknowledged, so its resend repeats this if the leg cannot be ended at the next
            // tick.
            unknownLegsByCall
                    .computeIfAbsent(sent.directive().callNumber(), _ -> new HashMap<>())
                    .put(ack.getLegId(), ack);
            return;
        }
        directivesByLeg.remove(ack.getLegId());
    }

    /**
     * Proposes the end of each leg of {@code instance}, and returns whether the applied state has none left to end.
     *
     * @param includesRinging whether to end the calls in which a phone of that instance may have been answered unnoticed
     */
    public boolean endLegsOfInstance(InstanceKey instance, boolean includesRinging) {
        Predicate<WireLeg> isLost = leg -> leg.hasInstance(instance);
        Predicate<WireLeg> isRinging = isLost.and(leg -> !leg.isAnswered() && watermarks.mayHavePhone(leg));
        boolean complete = true;
        for (CallRecord call : state.getCalls().getActiveCalls()) {
            List<WireLeg> legs = call.wrapState().getLegs();
            if (legs.stream().anyMatch(isLost)
                    && (includesRinging || legs.stream().noneMatch(isRinging))) {
                complete = false;
                endLostLegs(call.getNumber(), isLost, watermarks::getWatermarkMicros, /* correctable= */ true);
            }
        }
        return complete;
    }

    /** Asks the trunks about the legs of a call that a lost join may have moved. */
    public void reconcileAfterLostJoin(WireCall call) {
        joinsLost = true;
        var directives = new ArrayList<LegDirective>();
        Directives.collectAll(call, directives);
        directives.forEach(this::sendDirective);
    }

    /** Sends the directives of an applied entry. After a loss, only a leg's own acknowledgment shows what its trunk has seen. */
    public void sendNewDirectives(List<LegDirective> directives) {
        for (int index = 0; index < directives.size(); index++) {
            LegDirective directive = directives.get(index);
            boolean needsOwnAck = mayLackEntries()
                    || proposer.isRecovering()
                    || (!directivesByLeg.isEmpty() && directivesByLeg.containsKey(directive.legId()));
            if (needsOwnAck || !node.trunks().trySendInBatch(directive, this)) {
                sendDirective(directive);
            }
        }
    }

    @Override
    public void onReleaseAcknowledged(LegDirective release) {
        proposer.addReleasedLeg(release.legId());
    }

    /** A later batch may have had a newer directive of the leg, so this sends the current one. */
    @Override
    public void onBatchTimeout(LegDirective directive) {
        if (tasks.isClosed() || directivesByLeg.containsKey(directive.legId()) || !isNeeded(directive)) {
            return;
        }
        node.incrementCounter(Name.DIRECTIVE_RESENDS);
        sendDirective(directive.dropContent());
    }

    private boolean isNeeded(LegDirective directive) {
        return directive.release()
                ? state.getReleases().containsLeg(directive.legId())
                : state.getCalls().isActive(directive.callNumber());
    }

    private boolean mayLackEntries() {
        return joinsLost || state.getGenerations().wasRecovered();
    }

    private void sendReleases(Predicate<InstanceKey> filter) {
        state.getReleases()
                .streamDirectives()
                .filter(release -> filter.test(release.instance()))
                .forEach(this::sendDirective);
    }

    private void sendQueuedDirectives(InstanceKey instance, SequencedSet<String> legIds) {
        while (!legIds.isEmpty()
                && (node.trunks().canSendDirective(instance)
                        || !node.trunks().isReachable(instance)
                        || node.trunks().needsAssignment(instance))) {
            SentDirective queued = directivesByLeg.get(legIds.removeFirst());
            if (queued != null && isNeeded(queued.directive())) {
                sendDirective(queued.directive());
            }
        }
    }

    /** Runs once a tick. */
    public void resendDirectives(long nowMicros) {
        unknownLegsByCall.forEach(this::endUnknownLegs);
        unknownLegsByCall.clear();
        unassignedCallsByLegId.entrySet().removeIf(entry -> tryAssignLeg(entry.getValue(), entry.getKey()));
        queuedLegIdsByInstance.forEach(this::sendQueuedDirectives);
        queuedLegIdsByInstance.values().removeIf(SequencedSet::isEmpty);
        for (int count = 0; count < inheritedCallsPerTick && !inheritedCallNumbers.isEmpty(); count++) {
            long number = inheritedCallNumbers.popLong();
            if (state.getCalls().isActive(number)) {
                sendAllDirectives(state.getCalls().getCall(number).wrapState(), _ -> true);
            }
        }
        while (!directivesByLeg.isEmpty()
                && directivesByLeg.sequencedValues().getFirst().resendAtMicros() <= nowMicros) {
            SentDirective sent = directivesByLeg.sequencedValues().removeFirst();
            LegDirective directive = sent.directive();
            if (isNeeded(directive)) {
                node.incrementCounter(Name.DIRECTIVE_RESENDS);
                sendDirective(directive);
            }
        }
    }

    /** Returns whether the trunk has seen entries of a leg's call that a recovery has lost. */
    private boolean isTrunkAhead(LegDirective newest, DirectiveAck ack) {
        WireCall call = mayLackEntries() ? proposer.findCall(newest.callNumber()) : null;
        WireLeg leg = call == null ? null : call.findLeg(ack.getLegId());
        return leg != null
                && (ack.getAppliedVersion() > newest.version()
                        || ack.getConfirmedSignalSequence() > leg.getLastSignalSequence());
    }

    private void sendAllDirectives(WireCall call, Predicate<InstanceKey> filter) {
        for (LegDirective directive : Directives.listUnencoded(call)) {
            if (filter.test(directive.instance())) {
                sendDirective(directive);
            }
        }
    }

    private void sendDirective(LegDirective directive) {
        if (proposer.isRecovering()) {
            return;
        }
        InstanceKey instance = directive.instance();
        directivesByLeg.remove(directive.legId());
        if (node.trunks().needsAssignment(instance)) {
            if (directive.release()) {
                onReleaseAcknowledged(directive);
            } else {
                unassignedCallsByLegId.put(directive.legId(), directive.callNumber());
            }
        } else if (!node.trunks().isReachable(instance)) {
            node.trunks().requestReconciliation(instance);
        } else if (!node.trunks().canSendDirective(instance)) {
            queuedLegIdsByInstance
                    .computeIfAbsent(instance, _ -> new LinkedHashSet<>())
                    .add(directive.legId());
            scheduleResend(directive);
        } else if (!isExpiredDial(directive)) {
            LegDirective complete = directive.encoded().isEmpty() ? encodeCurrentDirective(directive) : directive;
            // If the leg has changed its instance, that change has sent a directive.
            if (complete != null && complete.instance().equals(instance)) {
                node.trunks().sendDirective(instance, complete.encoded());
                scheduleResend(complete);
            }
        }
    }

    /** Returns false if this must be repeated. Once an instance takes new legs, the legs that still have none are reconciled. */
    private boolean tryAssignLeg(long callNumber, String legId) {
        WireCall call = proposer.findCall(callNumber);
        WireLeg leg = call == null ? null : call.findLeg(legId);
        if (call == null || leg == null || !node.trunks().needsAssignment(leg.getInstance())) {
            return true;
        }
        if (!call.isVisibleTo(Trunks.getTenant(leg.getTrunk(), node.cluster().getTenantsByTrunk()))) {
            // The trunk has moved to another tenant, or this node does not know it yet.
            return false;
        }
        long instanceId = node.trunks().selectInstance(leg.getTrunk());
        if (instanceId == leg.getInstanceId()) {
            node.trunks().requestReconciliation(leg.getInstance());
            return true;
        }
        if (!canChangeCall(call)) {
            return false;
        }
        proposer.proposeTransition(Adoptions.assignLeg(call, leg, instanceId, proposer));
        return true;
    }

    private void scheduleResend(LegDirective directive) {
        directivesByLeg.putLast(
                directive.legId(),
                new SentDirective(
                        directive.dropLargeContent(),
                        node.getMonotonicMicros() + node.settings().resendMicros()));
    }

    /** Returns null if the applied state no longer has the leg or the release of {@code directive}. */
    private @Nullable LegDirective encodeCurrentDirective(LegDirective directive) {
        if (!isNeeded(directive)) {
            return null;
        }
        if (directive.release()) {
            return state.getReleases().getDirective(directive.legId());
        }
        var current = new ArrayList<LegDirective>(1);
        Directives.collectOne(state.getCalls().getCall(directive.callNumber()).wrapState(), directive.legId(), current);
        return current.isEmpty() ? null : current.getFirst();
    }

    /** The process that had these phones is gone. A record of a later one would not cover them, so their estimates are final. */
    private void endUnknownLegs(long callNumber, Map<String, DirectiveAck> acksByLegId) {
        ToLongFunction<WireLeg> getWatermarkMicros =
                leg -> Objects.requireNonNull(acksByLegId.get(leg.getLegId())).getLegFinished()
                        ? watermarks.getWatermarkBeforeRecoveryMicros(leg)
                        : watermarks.getWatermarkMicros(leg);
        Predicate<WireLeg> isLost = leg -> {
            DirectiveAck ack = acksByLegId.get(leg.getLegId());
            return ack != null && ack.getEpoch() == leg.getEpoch();
        };
        endLostLegs(callNumber, isLost, getWatermarkMicros, /* correctable= */ false);
    }

    private boolean isExpiredDial(LegDirective directive) {
        WireCall call = directive.release() ? null : proposer.findCall(directive.callNumber());
        return call != null && Directives.isExpiredDial(call, directive.legId(), node.getWallMicros());
    }

    private void endLostLegs(
            long callNumber,
            Predicate<WireLeg> isLost,
            ToLongFunction<WireLeg> getWatermarkMicros,
            boolean correctable) {
        WireCall call = proposer.findCall(callNumber);
        if (call != null && canChangeCall(call)) {
            Transition transition = CallEngine.endLostLegs(call, isLost, getWatermarkMicros, proposer);
            if (proposer.proposeEvents(correctable ? transition : transition.withoutEstimate())) {
                node.incrementCounter(Name.LOST_LEG_ENTRIES);
                call.getLegs().stream()
                        .filter(isLost)
                        .forEach(leg -> node.trunks().getStatistics().recordLostLeg(leg.getTrunk()));
            }
        }
    }

    private void endAfterDataLoss(long callNumber) {
        WireCall call = proposer.findCall(callNumber);
        if (call != null
                && canChangeCall(call)
                && proposer.proposeEvents(
                        CallEngine.endAfterDataLoss(call, watermarks::getWatermarkBeforeRecoveryMicros, proposer))) {
            node.incrementCounter(Name.CALLS_LOST);
        }
    }

    private boolean canChangeCall(WireCall call) {
        return locks.findLock(call) == null && tasks.prepareProposal();
    }

    private record SentDirective(LegDirective directive, long resendAtMicros) {}
}
