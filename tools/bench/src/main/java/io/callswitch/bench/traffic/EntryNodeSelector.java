package io.callswitch.bench.traffic;

import io.callswitch.bench.measurement.ActionTagCodec;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/** Selects the node of each attempt of a client. A command's first node is drawn in advance, for its action tag. */
final class EntryNodeSelector implements IntSupplier {
    private final WeightedChoice nodes;
    private final RandomGenerator random;
    private int reservedIndex = ActionTagCodec.NO_ENTRY_NODE;

    EntryNodeSelector(WeightedChoice nodes, RandomGenerator random) {
        this.nodes = nodes;
        this.random = random;
    }

    /** Returns the index that the next attempt will use. */
    int reserveIndex() {
        if (reservedIndex == ActionTagCodec.NO_ENTRY_NODE) {
            reservedIndex = nodes.drawIndex(random);
        }
        return reservedIndex;
    }

    @Override
    public int getAsInt() {
        int index = reserveIndex();
        reservedIndex = ActionTagCodec.NO_ENTRY_NODE;
        return index;
    }
}
