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
import java.util.Queue;
import java.util.SequencedSet;

/** Sends what each leg waits to have confirmed, until it is: its signals, its adoption or its handoff. */
final class SignalSender {
    private final Scheduler scheduler;
    private final TrunkLinks links;
    private final long resendIntervalMicros;
    private final ResendBudget resendBudget = new ResendBudget();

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
        String nodeId = addLeg(leg);
        if (nodeId.equals(leg.lastNodeId)) {
            links.obtainBatch(nodeId).addSignals(signal);
        } else {
            // On another path this signal could overtake the earlier ones, and the owner would drop it.
            resendSignals(leg, nodeId);
        }
    }

    /** Sends the adoption or the handoff of {@code leg}. */
    void sendTransfer(TrunkLeg leg) {
        resendSignals(leg, addLeg(leg));
    }

    void sendProbe(TrunkLeg leg) {
        if (!leg.hasUnconfirmedWork()) {
            links.obtainBatch(links.selectOwner(leg.getShard())).addSignals(leg.createSignalHeader());
        }
    }

    /** Stops resending for {@code leg}. */
    void removeLeg(TrunkLeg leg) {
        if (unconfirmedLegs.remove(leg) && scheduler.getMonotonicMicros() - leg.lastSendMicros < resendIntervalMicros) {
            resendBudget.recordSuccess();
        }
    }

    void resendToNewOwner(BitSet movedShards, String nodeId) {
        if (movedShards.isEmpty()) {
            return;
        }
        for (TrunkLeg leg : unconfirmedLegs) {
            if (movedShards.get(leg.getShard())) {
                resendSignals(leg, nodeId);
            }
        }
    }

    void resendSignals(TrunkLeg leg, String nodeId) {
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

    /** Returns the node to send to. */
    private String addLeg(TrunkLeg leg) {
        if (unconfirmedLegs.add(leg)) {
            leg.lastSendMicros = scheduler.getMonotonicMicros();
            leg.resendCount = 0;
        }
        return links.selectOwner(leg.getShard());
    }

    /** Every second resend goes through another node, in case only the link to the owner is cut. */
    private void resendOverdueSignals() {
        long nowMicros = scheduler.getMonotonicMicros();
        // Shards take turns, so that the legs of an offline one cannot use the whole budget.
        Queue<Queue<TrunkLeg>> legsByShard = new ArrayDeque<>(unconfirmedLegs.stream()
                .takeWhile(leg -> nowMicros - leg.lastSendMicros >= resendIntervalMicros)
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
            resendSignals(
                    leg, leg.resendCount++ % 2 == 0 ? links.selectOwner(leg.getShard()) : links.selectRandomNode());
        }
    }
}
