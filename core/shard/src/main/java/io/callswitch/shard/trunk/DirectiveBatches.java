package io.callswitch.shard.trunk;

import io.callswitch.calls.LegDirective;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The directives that a node has sent once, by message. A trunk nearly always acknowledges the whole message, so a directive
 * needs state of its own only after a timeout.
 */
public final class DirectiveBatches {
    private final Scheduler scheduler;
    private final long timeoutMicros;

    /** Oldest first. */
    private final Long2ObjectLinkedOpenHashMap<Batch> batchesByNumber = new Long2ObjectLinkedOpenHashMap<>();

    /** Starts at random, so that an acknowledgment to an earlier process of this node matches no batch. */
    private long lastNumber;

    DirectiveBatches(Scheduler scheduler, long timeoutMicros) {
        this.scheduler = scheduler;
        this.timeoutMicros = timeoutMicros;
        this.lastNumber = scheduler.getRandom().nextLong(Long.MAX_VALUE / 2);
    }

    /** Adds {@code directive} to the batch of {@code message}, before the caller adds it to the message. */
    void addDirective(TrunkMessage.Builder message, Instance receiver, LegDirective directive, Sender sender) {
        if (message.getDirectiveBatch() == 0) {
            message.setDirectiveBatch(++lastNumber).setDirectiveAcksOptional(message.getDirectivesCount() == 0);
            batchesByNumber.put(lastNumber, new Batch(receiver, scheduler.getMonotonicMicros() + timeoutMicros));
        }
        Batch batch = batchesByNumber.get(message.getDirectiveBatch());
        (directive.release() ? batch.releases : batch.updates)
                .add(new SentDirective(directive.dropLargeContent(), sender));
    }

    void handleAck(Instance sender, long number) {
        Batch batch = batchesByNumber.get(number);
        if (batch != null && batch.receiver.equals(sender)) {
            batchesByNumber.remove(number);
            for (SentDirective sent : batch.releases) {
                sent.sender().onReleaseAcknowledged(sent.directive());
            }
        }
    }

    void checkTimeouts() {
        long nowMicros = scheduler.getMonotonicMicros();
        while (!batchesByNumber.isEmpty()
                && batchesByNumber.get(batchesByNumber.firstLongKey()).deadlineMicros <= nowMicros) {
            Batch batch = batchesByNumber.removeFirst();
            batch.updates.addAll(batch.releases);
            batch.updates.forEach(sent -> sent.sender().onBatchTimeout(sent.directive()));
        }
    }

    /** The owner of a directive's call. */
    public interface Sender {
        void onReleaseAcknowledged(LegDirective release);

        /** The message or its acknowledgment was lost, or the trunk does not know one of its legs. */
        void onBatchTimeout(LegDirective directive);
    }

    private record SentDirective(LegDirective directive, Sender sender) {}

    private static final class Batch {
        final Instance receiver;
        final long deadlineMicros;
        final List<SentDirective> updates = new ArrayList<>();
        final List<SentDirective> releases = new ArrayList<>();

        Batch(Instance receiver, long deadlineMicros) {
            this.receiver = receiver;
            this.deadlineMicros = deadlineMicros;
        }
    }
}
