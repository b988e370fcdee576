package io.callswitch.checker;

import io.callswitch.checker.Event.RelatedCall;
import io.callswitch.checker.EventSummary.Subject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks sequences, ownership and the causality of joins and splits, over the events in offset order. */
final class CallLedger {
    private static final int ENDED = 1;
    private static final int SUPERSEDED = 2;
    private static final int DELEGATED = 3;
    private static final Set<String> SPLIT_REASONS = Set.of("blind_transfer", "leave_conference", "park");

    private final Findings findings;
    private final EventWindow window;
    private final CallContentRules contentRules;
    private final CallResultRules resultRules;
    private final EstimateRules estimateRules;
    private final CorrectionRules corrections;
    private final IdMap<CallModel> liveCalls = new IdMap<>();
    private final FinishedIds closedCalls;

    CallLedger(
            Findings findings,
            CheckerSettings settings,
            EventWindow window,
            CallContentRules contentRules,
            CorrectionRules corrections) {
        this.findings = findings;
        this.window = window;
        this.contentRules = contentRules;
        this.corrections = corrections;
        resultRules = new CallResultRules(findings);
        estimateRules = new EstimateRules(findings);
        closedCalls = new FinishedIds(settings.finishedIdWindow());
    }

    EstimateRules getEstimateRules() {
        return estimateRules;
    }

    EventSummary applyEvent(Event event) {
        List<Subject> subjects = new ArrayList<>(1);
        CallModel call = liveCalls.findValue(event.callId());
        if (call == null && reportIfClosed(event.callId(), event)) {
            subjects.add(new Subject(createLineage(event, List.of()), event.agentIds(), event.queue()));
        } else if (event.type().equals(CorrectionRules.EVENT_TYPE)) {
            subjects.add(new Subject(applyCorrection(call, event), event.agentIds(), event.queue()));
        } else {
            if (call == null) {
                call = event.type().equals("call.joined") ? joinCalls(event, subjects) : createCall(event);
                liveCalls.putValue(event.callId(), call);
            }
            subjects.addFirst(new Subject(call.lineage, event.agentIds(), event.queue()));
            advanceCall(call, event);
            if (event.type().equals("leg.hangup")) {
                corrections.applyHangup(call, event, resultRules.isReleasedByPeer(call, event.legId()));
            }
            contentRules.applyEvent(call, event);
            resultRules.applyEvent(call, event);
            estimateRules.applyEvent(call, event);
            call.fallback.applyEvent(call, event, findings);
            if (event.type().equals("call.split")) {
                splitCall(call, event, subjects);
            } else if (event.type().equals("call.ended")) {
                closeCall(event.callId(), ENDED);
            }
        }
        return summarizeEvent(event, subjects);
    }

    /** Summarizes an event of another checker's call, and checks only that no call of this ledger has its call id. */
    EventSummary applyDelegatedEvent(Event event) {
        if (event.sequence() == 1 && !reportIfClosed(event.callId(), event)) {
            if (liveCalls.findValue(event.callId()) != null) {
                findings.report(Rule.SEQUENCE_MISMATCH, event + " reuses the id of a live call");
            }
            closedCalls.putValue(event.callId(), DELEGATED);
        }
        Lineage lineage = createLineage(event, List.of());
        List<Subject> subjects = new ArrayList<>(1);
        subjects.add(new Subject(lineage, event.agentIds(), event.queue()));
        if (event.isJoinOrSplit()) {
            Stream.concat(event.data().sources().stream(), event.data().targets().stream())
                    .forEach(related -> subjects.add(new Subject(lineage, related.agentIds(), related.queue())));
        }
        return summarizeEvent(event, subjects);
    }

    /** The first of {@code subjects} is the event's own call. */
    private static EventSummary summarizeEvent(Event event, List<Subject> subjects) {
        if (!event.otherQueue().isEmpty()) {
            subjects.add(new Subject(subjects.getFirst().lineage(), event.agentIds(), event.otherQueue()));
        }
        return new EventSummary(
                event.offset(),
                event.callId(),
                event.sequence(),
                event.type(),
                event.tenant(),
                subjects.size() == 1 ? List.of(subjects.getFirst()) : subjects,
                event.isJoinOrSplit() ? event.data().sources() : List.of(),
                event.isJoinOrSplit() ? event.data().targets() : List.of());
    }

    /** A correction is the only event of its call id, and descends from the call of its hangup. */
    private Lineage applyCorrection(@Nullable CallModel call, Event event) {
        if (call != null || event.sequence() != 1) {
            findings.report(Rule.SEQUENCE_MISMATCH, event + " is not the first event of a new call id");
        } else {
            closedCalls.putValue(event.callId(), ENDED);
        }
        Lineage source = corrections.applyCorrection(event);
        return createLineage(event, source == null ? List.of() : List.of(source));
    }

    private CallModel createCall(Event event) {
        boolean isCreation = event.type().equals("call.created");
        boolean isSplitTarget =
                isCreation && SPLIT_REASONS.contains(event.data().reason());
        var call = new CallModel(createLineage(event, List.of()), isCreation && !isSplitTarget);
        if (!window.isComplete()) {
            call.sequence = isCreation ? 0 : event.sequence() - 1;
        } else if (isSplitTarget) {
            findings.report(Rule.TARGET_BEFORE_SPLIT, event + " follows no split that names it");
        }
        return call;
    }

    private void advanceCall(CallModel call, Event event) {
        checkTenant(call.lineage, event);
        boolean startsCall = event.type().equals("call.created") || event.type().equals("call.joined");
        if (event.sequence() != call.sequence + 1 || startsCall != (event.sequence() == 1)) {
            findings.report(Rule.SEQUENCE_MISMATCH, event + " follows sequence " + call.sequence);
        }
        if (event.epoch() < call.epoch) {
            findings.report(Rule.EPOCH_REGRESSION, event + " has epoch " + event.epoch() + " after " + call.epoch);
        } else if (event.epoch() == call.epoch && !call.owner.isEmpty() && !call.owner.equals(event.owner())) {
            findings.report(
                    Rule.OWNER_CONFLICT,
                    event + " has owner " + event.owner() + ", but " + call.owner + " owns epoch " + call.epoch);
        } else if (event.epoch() > call.epoch || call.owner.isEmpty()) {
            call.epoch = event.epoch();
            call.owner = event.owner();
        }
        call.sequence = event.sequence();
    }

    private CallModel joinCalls(Event event, List<Subject> subjects) {
        List<CallModel> sources = new ArrayList<>();
        for (RelatedCall related : event.data().sources()) {
            CallModel source = supersedeSource(related, event);
            sources.add(source);
            subjects.add(new Subject(source.lineage, related.agentIds(), related.queue()));
        }
        var target = new CallModel(
                createLineage(
                        event, sources.stream().map(source -> source.lineage).toList()),
                sources.stream().allMatch(source -> source.complete));
        for (CallModel source : sources) {
            target.legIds.addAll(source.legIds);
            target.activities.putAll(source.activities);
            target.baseVersion = Math.max(target.baseVersion, source.getVersion());
        }
        target.fallback.inheritFallback(sources);
        List<RelatedCall> targets = event.data().targets();
        if (sources.size() < 2
                || targets.size() != 1
                || !targets.getFirst().callId().equals(event.callId())) {
            throw new IllegalArgumentException("a join needs two sources, and its own call as the one target");
        }
        checkLegsPreserved(target, event);
        target.legIds.addAll(targets.getFirst().legIds());
        subjects.add(new Subject(
                target.lineage,
                targets.getFirst().agentIds(),
                targets.getFirst().queue()));
        return target;
    }

    private void splitCall(CallModel source, Event event, List<Subject> subjects) {
        List<RelatedCall> sources = event.data().sources();
        if (sources.size() != 1 || !sources.getFirst().callId().equals(event.callId())) {
            throw new IllegalArgumentException("a split needs its own call as the one source");
        }
        supersedeSource(sources.getFirst(), event);
        subjects.add(new Subject(
                source.lineage,
                sources.getFirst().agentIds(),
                sources.getFirst().queue()));
        checkLegsPreserved(source, event);
        var split = new CallModel.Split(source.activities, new HashSet<>());
        for (RelatedCall related : event.data().targets()) {
            var lineage =
                    new Lineage(event.tenant(), related.callId(), related.interactionId(), List.of(source.lineage));
            subjects.add(new Subject(lineage, related.agentIds(), related.queue()));
            var target = new CallModel(lineage, source.complete);
            target.legIds.addAll(related.legIds());
            target.pendingSplit = split;
            target.splitLegIds = source.legIds;
            target.fallback.inheritFallback(related.legIds().contains(event.legId()) ? List.of(source) : List.of());
            target.baseVersion = source.getVersion();
            split.pendingTargetIds().add(related.callId());
            if (reportIfClosed(related.callId(), event) || liveCalls.findValue(related.callId()) != null) {
                findings.report(Rule.TARGET_BEFORE_SPLIT, event + " follows events of its target " + related.callId());
            } else {
                liveCalls.putValue(related.callId(), target);
            }
        }
    }

    private CallModel supersedeSource(RelatedCall related, Event event) {
        CallModel source = liveCalls.findValue(related.callId());
        if (source == null) {
            source = new CallModel(
                    new Lineage(event.tenant(), related.callId(), related.interactionId(), List.of()), false);
            if (reportIfClosed(related.callId(), event) || !window.isComplete()) {
                source.sequence = related.lastSequence();
            }
        }
        if (source.sequence != related.lastSequence()) {
            findings.report(
                    source.sequence < related.lastSequence() ? Rule.JOIN_BEFORE_SOURCE : Rule.EVENT_AFTER_JOIN,
                    "%s names %s#%d, which is at sequence %d"
                            .formatted(event, related.callId(), related.lastSequence(), source.sequence));
        }
        closeCall(related.callId(), SUPERSEDED);
        return source;
    }

    /** Checks that each leg of {@code call} is in one target. Only a blind transfer adds a leg. */
    private void checkLegsPreserved(CallModel call, Event event) {
        List<String> targetLegIds = new ArrayList<>();
        event.data().targets().forEach(target -> targetLegIds.addAll(target.legIds()));
        Set<String> distinctLegIds = new HashSet<>(targetLegIds);
        int maxLegCount = call.legIds.size() + (event.data().reason().equals("blind_transfer") ? 1 : 0);
        if (!distinctLegIds.containsAll(call.legIds)
                || distinctLegIds.size() < targetLegIds.size()
                || (call.complete && targetLegIds.size() > maxLegCount)) {
            findings.report(Rule.LEG_SET_MISMATCH, event + " turns the legs " + call.legIds + " into " + targetLegIds);
        }
    }

    private boolean reportIfClosed(String callId, Event event) {
        int status = closedCalls.getValue(callId);
        if (status == SUPERSEDED) {
            findings.report(Rule.EVENT_AFTER_JOIN, event + " follows the join or split of " + callId);
        } else if (status == ENDED) {
            findings.report(Rule.EVENT_AFTER_END, event + " follows the end of " + callId);
        } else if (status == DELEGATED) {
            findings.report(Rule.SEQUENCE_MISMATCH, event + " names " + callId + ", a call of another interaction");
        }
        return status != FinishedIds.ABSENT;
    }

    private void closeCall(String callId, int status) {
        liveCalls.removeValue(callId);
        closedCalls.putValue(callId, status);
    }

    private void checkTenant(Lineage call, Event event) {
        if (!call.tenant.equals(event.tenant())) {
            findings.report(
                    Rule.TENANT_CHANGED,
                    event + " of tenant " + event.tenant() + " continues a call of " + call.tenant);
        }
    }

    private Lineage createLineage(Event event, List<Lineage> parents) {
        parents.forEach(parent -> checkTenant(parent, event));
        return new Lineage(event.tenant(), event.callId(), event.interactionId(), parents);
    }
}
