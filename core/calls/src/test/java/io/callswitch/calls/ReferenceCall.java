package io.callswitch.calls;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import tools.jackson.databind.JsonNode;

/** A call of the {@link ReferenceModel}, with the rules that emit no event. */
final class ReferenceCall {
    LongSupplier clock;
    String id;
    String status = "active";
    int sequence;
    int createdLegCount;
    final List<ReferenceLeg> legs = new ArrayList<>();
    final Map<String, JsonNode> attributes = new TreeMap<>();
    /** The leg id, or an empty string, of each playback id. */
    final Map<String, String> playbacks = new LinkedHashMap<>();

    String queue = "";
    boolean enqueued;
    /** Null once the stay is answered or closed. */
    ReferenceLeg waitingLeg;
    /** The leg of the open stay, once that is answered. */
    ReferenceLeg answeredLeg;

    long answeredMillis;

    String recording = "none";
    boolean conference;
    boolean partyConference;
    boolean bridged;
    boolean keepOnFailure;
    long deadlineMillis = Long.MAX_VALUE;
    long connectedThroughMillis;
    long ringingThroughMillis;

    static ReferenceLeg selectCustomer(List<ReferenceLeg> candidates) {
        return candidates.stream()
                .min(Comparator.comparingInt(leg -> leg.agent || !leg.isAudible() ? 2 : leg.inbound ? 0 : 1))
                .orElseThrow();
    }

    /** Returns the legs that are released after {@code departedLegs} have left. */
    List<ReferenceLeg> selectReleasedLegs(List<ReferenceLeg> departedLegs, long causeMillis) {
        boolean failure = departedLegs.stream()
                .filter(ReferenceLeg::isAudible)
                .noneMatch(leg -> leg.inbound || leg.isAnswered() || leg.call != null);
        List<ReferenceLeg> parties =
                legs.stream().filter(ReferenceLeg::isAudible).toList();
        List<ReferenceLeg> answered =
                parties.stream().filter(ReferenceLeg::isAnswered).toList();
        boolean hasCaller = parties.stream().anyMatch(leg -> !leg.origin.equals("dial"));
        if (parties.isEmpty()) {
            return listReleasableLegs();
        }
        if (departedLegs.stream().noneMatch(ReferenceLeg::isAudible)) {
            return List.of();
        }
        boolean lacksCustomer = parties.stream().allMatch(leg -> leg.agent)
                || (answered.isEmpty() && parties.stream().noneMatch(leg -> leg.inbound));
        boolean onlyTargetsLeft =
                departedLegs.stream().filter(ReferenceLeg::isAudible).noneMatch(leg -> leg.inbound || leg.isAnswered());
        if (!onlyTargetsLeft && parties.size() > 1 && isReleasedWithoutLateAnswers(parties, causeMillis + 1000)) {
            return listReleasableLegs();
        }
        if (bridged && !onlyTargetsLeft && lacksCustomer && parties.size() > 1 && !parties.contains(waitingLeg)) {
            return answered.size() > 1 ? List.of() : listReleasableLegs();
        }
        boolean continues = parties.size() == 1
                ? parties.getFirst().keepAlone || parties.contains(waitingLeg) || (hasCaller && !bridged)
                : hasCaller || answered.size() > 1 || (answered.size() == 1 && !answered.getFirst().agent);
        return continues || (failure && keepOnFailure) ? List.of() : listReleasableLegs();
    }

    private boolean isReleasedWithoutLateAnswers(List<ReferenceLeg> parties, long limitMillis) {
        List<ReferenceLeg> answered = parties.stream()
                .filter(leg -> leg.isAnswered() && leg.setUpMillis <= limitMillis)
                .toList();
        boolean waited = parties.contains(waitingLeg) || (legs.contains(answeredLeg) && answeredMillis > limitMillis);
        if (answered.size() > 1 || waited || parties.stream().anyMatch(leg -> leg.keepAlone)) {
            return false;
        }
        boolean lacksCustomer = parties.stream().allMatch(leg -> leg.agent)
                || (answered.isEmpty() && parties.stream().noneMatch(leg -> leg.inbound));
        return (bridged && lacksCustomer)
                || (parties.stream().allMatch(leg -> leg.origin.equals("dial"))
                        && answered.stream().allMatch(leg -> leg.agent));
    }

    /** Returns the legs of which an attended transfer must keep one. */
    List<ReferenceLeg> listTransferableLegs() {
        return legs.stream().filter(ReferenceLeg::isAudible).toList();
    }

    List<ReferenceLeg> listReleasableLegs() {
        return legs.stream().filter(leg -> !leg.keepAlone).toList();
    }

    int getStayPriority() {
        return waitingLeg != null ? 2 : enqueued ? 1 : 0;
    }

    void endWaitIfAnswered(ReferenceLeg leg) {
        if (leg.isAudible() && leg.isAnswered() && !leg.equals(waitingLeg)) {
            answeredLeg = waitingLeg == null ? answeredLeg : waitingLeg;
            answeredMillis = waitingLeg == null ? answeredMillis : clock.getAsLong();
            waitingLeg = null;
        }
    }

    void inheritState(ReferenceCall source, List<ReferenceLeg> movedLegs) {
        source.status = "superseded";
        attributes.putAll(source.attributes);
        queue = source.queue.isEmpty() ? queue : source.queue;
        deadlineMillis = Math.min(deadlineMillis, source.deadlineMillis);
        takeLegs(source, movedLegs);
    }

    /** Continues the stay of {@code source} in this call, which has joined it with {@code peer}. */
    void inheritStay(
            ReferenceCall source, ReferenceCall peer, List<ReferenceLeg> peerLegs, List<ReferenceLeg> dropped) {
        enqueued = source.enqueued;
        queue = enqueued ? source.queue : queue;
        waitingLeg = source.waitingLeg;
        answeredLeg = source.answeredLeg;
        answeredMillis = source.answeredMillis;
        if (waitingLeg != null && dropped.contains(waitingLeg)) {
            waitingLeg = selectCustomer(
                    legs.stream().filter(leg -> !dropped.contains(leg)).toList());
        } else {
            peerLegs.stream()
                    .filter(leg -> !dropped.contains(leg) && !leg.equals(peer.waitingLeg))
                    .forEach(this::endWaitIfAnswered);
        }
    }

    void takeLegs(ReferenceCall source, List<ReferenceLeg> movedLegs) {
        for (ReferenceLeg leg : List.copyOf(movedLegs)) {
            source.legs.remove(leg);
            legs.add(leg);
            leg.call = this;
            for (String playbackId : List.copyOf(source.playbacks.keySet())) {
                if (source.playbacks.remove(playbackId, leg.id)) {
                    playbacks.put(playbackId, leg.id);
                }
            }
        }
    }
}
