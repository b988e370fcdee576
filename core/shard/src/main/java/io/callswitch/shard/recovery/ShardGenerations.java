package io.callswitch.shard.recovery;

import io.callswitch.protocol.recovery.CounterRange;
import io.callswitch.protocol.recovery.Generation;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.proto.GenerationStart;
import io.callswitch.shard.proto.ShardSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * The finished recoveries of one shard. Each has skipped the call numbers that lost entries may have used, and may have
 * lost the outcomes of requests.
 */
public final class ShardGenerations {
    /** Release 0.1.0 gave each generation the call numbers with its number above this bit. */
    private static final int LEGACY_CALL_NUMBER_BITS = 36;

    private final List<GenerationStart> starts = new ArrayList<>();
    private final Set<Long> adoptedCallNumbers = new TreeSet<>();
    private Generation generation = Generation.INITIAL;

    /** Returns the generation of the last finished recovery. */
    public Generation getGeneration() {
        return generation;
    }

    /** Returns whether the shard was recovered before {@code term}, and is not reconciled with the feed yet. */
    public boolean isRecovering(long term) {
        return generation.isBefore(Generation.ofTerm(term));
    }

    /** Returns whether a recovery has followed {@code term}, so that entries of that term may be lost. */
    public boolean mayLackEntriesOf(long term) {
        return Generation.ofTerm(term).isBefore(generation);
    }

    public boolean wasRecovered() {
        return !starts.isEmpty();
    }

    /** Returns whether a recovery may have lost the outcome of a command whose events the call has. */
    public boolean mayLackOutcomes(long callNumber) {
        return !adoptedCallNumbers.isEmpty() && adoptedCallNumbers.contains(callNumber);
    }

    /** Returns the shard's clock at the end of its last recovery. Requires {@link #wasRecovered}. */
    public long getLastRecoveryMicros() {
        return starts.getLast().getClockMicros();
    }

    /** Returns the number that a call would have if no recovery had skipped any. */
    public long toCallOrdinal(long callNumber) {
        long ordinal = callNumber;
        for (GenerationStart start : starts) {
            if (callNumber >= start.getLastSkippedCallNumber()) {
                ordinal -= start.getLastSkippedCallNumber() - start.getPreviousCallNumber();
            }
        }
        return ordinal;
    }

    /** The inverse of {@link #toCallOrdinal}. */
    public long toCallNumber(long ordinal) {
        long callNumber = ordinal;
        for (GenerationStart start : starts) {
            if (callNumber > start.getPreviousCallNumber()) {
                callNumber += start.getLastSkippedCallNumber() - start.getPreviousCallNumber();
            }
        }
        return callNumber;
    }

    /** Returns the change with which the owner of {@code term} finishes a recovery. */
    public Control.Builder planStart(long term, long lastCallNumber, long wallMicros, RandomGenerator random) {
        long lead = wasRecovered() ? starts.getLast().getCallNumberLead() : 0;
        long base = CounterRange.CALL_NUMBERS.chooseBase(lastCallNumber, lead, wallMicros, random);
        return Control.newBuilder()
                .setStartedGeneration(Generation.ofTerm(term).number())
                .setCallNumberBase(base)
                .setCallNumberLead(CounterRange.CALL_NUMBERS.computeLead(base, wallMicros));
    }

    /** Applies the result of {@link #planStart}, and returns the number after which the shard's calls continue. */
    public long applyStart(Control control, long lastCallNumber, long clockMicros) {
        if (!generation.isBefore(new Generation(control.getStartedGeneration()))) {
            return lastCallNumber;
        }
        long base = control.getCallNumberBase() != 0
                ? control.getCallNumberBase()
                : ((long) control.getStartedGeneration() << LEGACY_CALL_NUMBER_BITS)
                        + (lastCallNumber & Integer.MAX_VALUE);
        addStart(GenerationStart.newBuilder()
                .setGeneration(control.getStartedGeneration())
                .setPreviousCallNumber(lastCallNumber)
                .setLastSkippedCallNumber(Math.max(lastCallNumber, base))
                .setClockMicros(clockMicros)
                .setCallNumberLead(control.getCallNumberLead())
                .build());
        return starts.getLast().getLastSkippedCallNumber();
    }

    public void addAdoptedCall(long callNumber) {
        adoptedCallNumbers.add(callNumber);
    }

    public void removeCall(long callNumber) {
        adoptedCallNumbers.remove(callNumber);
    }

    /** Returns a snapshot with only the fields of this class. */
    public ShardSnapshot captureSnapshot() {
        return ShardSnapshot.newBuilder()
                .addAllGenerationStarts(starts)
                .addAllAdoptedCallNumbers(adoptedCallNumbers)
                .build();
    }

    public void restoreSnapshot(ShardSnapshot snapshot) {
        snapshot.getGenerationStartsList().forEach(this::addStart);
        adoptedCallNumbers.addAll(snapshot.getAdoptedCallNumbersList());
    }

    private void addStart(GenerationStart start) {
        starts.add(start);
        generation = new Generation(start.getGeneration());
    }
}
