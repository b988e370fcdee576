package io.callswitch.shard.owner;

import io.callswitch.calls.CallEngine;
import io.callswitch.calls.Calls;
import io.callswitch.calls.Directives;
import io.callswitch.calls.Transition;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.DirectiveAck;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.state.CallRecord;
import io.callswitch.shard.state.EntryEffect;
import io.callswitch.shard.state.ShardState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** Keeps the trunks in step with a shard's applied legs: sends directives until acknowledged, and ends lost legs. */
public final class TrunkLegs {
    private final NodeContext node;
    private final Proposer proposer;
    private final TaskQueue tasks;
    private final CallLocks locks;
    private final ShardState state;
    private final Directives.Sink sink = this::sendDirective;

    /** The newest unacknowledged directive of each leg, least recently sent first. */
    private final LinkedHashMap<String, SentDirective> directivesByLeg = new LinkedHashMap<>();

    private boolean joinsLost;

    TrunkLegs(NodeContext node, Proposer proposer, TaskQueue tasks, CallLocks locks) {
        this.node = node;
        this.proposer = proposer;
        this.tasks = tasks;
        this.locks = locks;
        this.state = proposer.getAppliedState();
    }

    /** Sends the directive of every live leg, and every unacknowledged release, to the trunks that match. */
    public void reconcileLegs(Predicate<String> trunkFilter) {
        reconcileLegs(state.getCalls().decodeActiveCalls(), trunkFilter);
    }

    void reconcileLegs(List<CallState> activeCalls, Predicate<String> trunkFilter) {
        Directives.Sink filteredSink = (trunk, directive) -> {
            if (trunkFilter.test(trunk)) {
                sendDirective(trunk, directive);
            }
        };
        activeCalls.forEach(call -> Directives.collectAll(call, filteredSink));
        state.getReleasesByLegId()
                .values()
                .forEach(release -> filteredSink.addDirective(release.getTrunk(), release.getDirective()));
    }

    public void handleAck(String trunk, DirectiveAck ack) {
        SentDirective sent = directivesByLeg.get(ack.getLegId());
        if (sent == null
                || !sent.trunk().equals(trunk)
                || ack.getVersion() < sent.directive().getVersion()) {
            return;
        }
        if (sent.isRelease()) {
            proposer.getCleanup().addReleasedLegIds(ack.getLegId());
        } else if (isTrunkAhead(sent.directive(), ack)) {
            proposeEnd(
                    CallIds.parseCallNumber(sent.directive().getCallId()),
                    call -> CallEngine.endAfterDataLoss(call, proposer),
                    Name.CALLS_LOST);
            return;
        } else if (ack.getLegUnknown()) {
            // The directive stays unacknowledged, so its resend repeats this if the leg cannot be ended now.
            endLegs(
                    CallIds.parseCallNumber(sent.directive().getCallId()),
                    leg -> leg.getLegId().equals(ack.getLegId()));
            return;
        }
        directivesByLeg.remove(ack.getLegId());
    }

    /** Proposes the end of each leg of {@code trunk}, and returns whether none is left in the applied state. */
    public boolean endLegsOfTrunk(String trunk) {
        Predicate<Leg> isLost = leg -> leg.getTrunk().equals(trunk);
        boolean complete = true;
        for (CallRecord call : state.getCalls().getActiveCalls()) {
            if (call.decodeState().getLegsList().stream().anyMatch(isLost)) {
                complete = false;
                endLegs(call.getNumber(), isLost);
            }
        }
        return complete;
    }

    /** Asks the trunks about the legs of a call that a lost join may have moved. */
    void reconcileAfterLostJoin(CallState call) {
        joinsLost = true;
        Directives.collectAll(call, sink);
    }

    void sendChanges(EntryEffect effect) {
        for (int index = 0; index < effect.events().size(); index++) {
            Event event = effect.events().get(index);
            Directives.collectChanges(effect.getCall(event), event, sink);
        }
    }

    void resendDirectives(long nowMicros) {
        while (!directivesByLeg.isEmpty()
                && directivesByLeg.sequencedValues().getFirst().resendAtMicros() <= nowMicros) {
            SentDirective sent = directivesByLeg.sequencedValues().removeFirst();
            Directive directive = sent.directive();
            boolean current = sent.isRelease()
                    ? state.getReleasesByLegId().containsKey(directive.getLegId())
                    : state.getCalls().isActive(CallIds.parseCallNumber(directive.getCallId()));
            if (current) {
                node.incrementCounter(Name.DIRECTIVE_RESENDS);
                sendDirective(sent.trunk(), directive);
            }
        }
    }

    /** Returns whether the trunk has seen entries of a leg's call that a recovery has lost. */
    private boolean isTrunkAhead(Directive newest, DirectiveAck ack) {
        CallState call = state.getGeneration() == 0 && !joinsLost ? null : proposer.resolveCall(newest.getCallId());
        Leg leg = call == null ? null : Calls.findLeg(call, ack.getLegId());
        return leg != null
                && (ack.getAppliedVersion() > newest.getVersion()
                        || ack.getConfirmedSignalSequence() > leg.getLastSignalSequence());
    }

    private void sendDirective(String trunk, Directive directive) {
        if (proposer.isRecovering()) {
            return;
        }
        directivesByLeg.putLast(
                directive.getLegId(),
                new SentDirective(
                        trunk,
                        directive,
                        node.getMonotonicMicros() + node.settings().resendMicros()));
        node.trunks().sendDirective(trunk, directive);
    }

    private void endLegs(long callNumber, Predicate<Leg> isLost) {
        proposeEnd(callNumber, call -> CallEngine.endLostLegs(call, isLost, proposer), Name.LOST_LEG_ENTRIES);
    }

    private void proposeEnd(long callNumber, Function<CallState, Transition> createTransition, Name counter) {
        CallState call = proposer.findCall(callNumber);
        if (call != null
                && locks.findLock(call) == null
                && tasks.prepareProposal()
                && proposer.proposeTransition(createTransition.apply(call))) {
            node.incrementCounter(counter);
        }
    }

    private record SentDirective(String trunk, Directive directive, long resendAtMicros) {
        boolean isRelease() {
            return directive.getState() == Directive.State.RELEASE;
        }
    }
}
