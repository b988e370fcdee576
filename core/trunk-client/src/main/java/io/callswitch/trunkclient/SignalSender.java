package io.callswitch.trunkclient;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import io.callswitch.protocol.proto.Signal;
import io.callswitch.runtime.ResendBudget;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;

/** Sends what each leg waits to have confirmed, until it is: its signals, its adoption or its handoff. */
final class SignalSender {
    private final Scheduler scheduler;
    private final TrunkLinks links;
    private final long resendIntervalMicros;
    private final ResendBudget resendBudget = new ResendBudget();

    private final Map<String, SendWindow> windowsByNodeId = new LinkedHashMap<>();

    /** In ascending order of {@code lastSendMicros}. */
    private final SequencedSet<TrunkLeg> unconfirmedLegs = new LinkedHashSet<>();

    SignalSender(Scheduler scheduler, TrunkLinks links, TrunkSettings settings) {
        this.scheduler = scheduler;
        this.links = links;
        this.resendIntervalMicros = settings.resendIntervalMicros();
        scheduler.scheduleRepeating(resendIntervalMicros / 2, this::resendOverdueSignals);
    }

    Collection<TrunkLeg> getUnconfirmedLegs() {
        return unconfirmedLegs;
    }

    /** {@code signal} is the newest unconfirmed one of {@code leg}. */
    void sendSignal(TrunkLeg leg, Signal signal) {
        String nodeId = links.selectOwner(leg.getShard());
        if (!admitLeg(leg, nodeId)) {
            return;
        }
        if (nodeId.equals(leg.lastNodeId)) {
            links.obtainBatch(nodeId).addSignals(signal);
        } else {
            // On another path this signal could overtake the earlier ones, and the owner would drop it.
            sendUnconfirmed(leg, nodeId);
        }
    }

    /** Sends the adoption or the handoff of {@code leg}. */
    void sendTransfer(TrunkLeg leg) {
        String nodeId = links.selectOwner(leg.getShard());
        if (admitLeg(leg, nodeId)) {
            sendUnconfirmed(leg, nodeId);
        }
    }

    void sendProbe(TrunkLeg leg) {
        if (!leg.hasUnconfirmedWork()) {
            links.obtainBatch(links.selectOwner(leg.getShard())).addSignals(leg.createSignalHeader());
        }
    }

    /** Stops resending for {@code leg}. */
    void removeLeg(TrunkLeg leg) {
        if (!unconfirmedLegs.remove(leg)) {
            return;
        }
        long nowMicros = scheduler.getMonotonicMicros();
        if (nowMicros - leg.lastSendMicros < resendIntervalMicros) {
            resendBudget.recordSuccess();
        }
        SendWindow window = leg.window;
        if (window != null) {
            window.recordConfirmation(leg.lastSendMicros, nowMicros);
            window.removeLeg(leg);
            sendWaitingLegs(window);
        }
    }

    void resendToNewOwner(BitSet movedShards, String nodeId) {
        if (movedShards.isEmpty()) {
            return;
        }
        unconfirmedLegs.stream()
                .filter(leg -> movedShards.get(leg.getShard()))
                .toList()
                .forEach(leg -> resendSignals(leg, nodeId));
    }

    /** Also sends a leg that waits in its window, since an owner needs its signals. */
    void resendSignals(TrunkLeg leg, String nodeId) {
        if (leg.window != null && leg.window.isWaiting(leg)) {
            leg.window.removeLeg(leg);
            markSent(leg);
        }
        sendUnconfirmed(leg, nodeId);
    }

    private void sendUnconfirmed(TrunkLeg leg, String nodeId) {
        leg.lastNodeId = nodeId;
        LegTransfer transfer = leg.transfer;
        if (transfer != null) {
            if (transfer.isAdopting()) {
                links.obtainBatch(nodeId).addSignals(transfer.createAdoption(leg));
            } else {
                links.obtainBatch(nodeId).addHandoffs(transfer.getHandoff());
            }
        }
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

    /** Returns false while {@code leg} waits in the window of its node. */
    private boolean admitLeg(TrunkLeg leg, String nodeId) {
        if (!unconfirmedLegs.add(leg)) {
            return leg.window == null || !leg.window.isWaiting(leg);
        }
        leg.lastSendMicros = scheduler.getMonotonicMicros();
        leg.resendCount = 0;
        return windowsByNodeId
                .computeIfAbsent(nodeId, _ -> new SendWindow(resendIntervalMicros))
                .addLeg(leg);
    }

    private void sendWaitingLegs(SendWindow window) {
        for (TrunkLeg leg = window.pollWaitingLeg(); leg != null; leg = window.pollWaitingLeg()) {
            markSent(leg);
            sendUnconfirmed(leg, links.selectOwner(leg.getShard()));
        }
    }

    private void markSent(TrunkLeg leg) {
        unconfirmedLegs.addLast(leg);
        leg.lastSendMicros = scheduler.getMonotonicMicros();
    }

    /** Returns whether the overdue {@code leg} counts as lost. It then leaves its window, so that an offline shard blocks no other. */
    private static boolean expireLeg(TrunkLeg leg, long nowMicros) {
        SendWindow window = leg.window;
        if (window != null && !window.isWaiting(leg) && !window.isBehind(leg.lastSendMicros, nowMicros)) {
            window.removeLeg(leg);
        }
        return leg.window == null;
    }

    /** Every second resend goes through another node, in case only the link to the owner is cut. */
    private void resendOverdueSignals() {
        long nowMicros = scheduler.getMonotonicMicros();
        // Shards take turns, so that the legs of an offline one cannot use the whole budget.
        Queue<Queue<TrunkLeg>> legsByShard = new ArrayDeque<>(unconfirmedLegs.stream()
                .takeWhile(leg -> nowMicros - leg.lastSendMicros >= resendIntervalMicros)
                .filter(leg -> expireLeg(leg, nowMicros))
                .collect(groupingBy(TrunkLeg::getShard, LinkedHashMap::new, toCollection(ArrayDeque::new)))
                .values());
        while (!legsByShard.isEmpty() && resendBudget.tryAcquire(nowMicros)) {
            Queue<TrunkLeg> shardLegs = legsByShard.remove();
            TrunkLeg leg = shardLegs.remove();
            if (!shardLegs.isEmpty()) {
                legsByShard.add(shardLegs);
            }
            markSent(leg);
            sendUnconfirmed(
                    leg, leg.resendCount++ % 2 == 0 ? links.selectOwner(leg.getShard()) : links.selectRandomNode());
        }
        windowsByNodeId.values().forEach(this::sendWaitingLegs);
    }
}
