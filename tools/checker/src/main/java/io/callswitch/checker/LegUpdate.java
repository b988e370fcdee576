package io.callswitch.checker;

import java.util.function.ObjLongConsumer;

/**
 * What an input means for one leg. No rule relates two legs, so the legs are partitioned among concurrent stages.
 *
 * @param action takes the partition's ledger and the input's {@link Input#commandNumber}
 */
record LegUpdate(int partition, ObjLongConsumer<LegLedger> action) {
    static final int PARTITION_COUNT = 4;

    LegUpdate(String legId, ObjLongConsumer<LegLedger> action) {
        this(Math.floorMod(legId.hashCode(), PARTITION_COUNT), action);
    }
}
