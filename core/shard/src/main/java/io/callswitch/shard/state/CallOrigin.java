package io.callswitch.shard.state;

/**
 * What a new call receives from its sources.
 *
 * @param firstParent the number of a source in the same shard, or 0
 * @param secondParent the number of a join's second source in the same shard, or 0
 * @param importedOutcomes the inherited outcomes that no ancestor in the same shard stores
 */
record CallOrigin(long firstParent, long secondParent, OutcomeLog importedOutcomes, Inheritance inheritance) {
    static final CallOrigin NONE = new CallOrigin(0, 0, OutcomeLog.EMPTY, Inheritance.NONE);
}
