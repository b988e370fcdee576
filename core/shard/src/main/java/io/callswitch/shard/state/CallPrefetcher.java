package io.callswitch.shard.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads the calls of many actions into the processor's cache before any of them runs. One action would wait for each step from
 * the table to the call's bytes in turn. A short loop over all calls waits for each step once. See journal/decisions/parallel-stages.md.
 */
public final class CallPrefetcher {
    /** More calls would evict each other before their use. */
    private static final int MAX_CALL_COUNT = 256;

    private final List<CallTable> tables = new ArrayList<>();
    private final LongArrayList numbers = new LongArrayList();
    private final List<CallRecord> calls = new ArrayList<>();

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("unused")
    private int loadedSum;

    public boolean hasCapacity() {
        return tables.size() < MAX_CALL_COUNT;
    }

    public void addCall(CallTable table, long number) {
        tables.add(table);
        numbers.add(number);
    }

    public void loadCalls() {
        for (int index = 0; index < tables.size(); index++) {
            CallRecord call = tables.get(index).findActiveCall(numbers.getLong(index));
            if (call != null) {
                calls.add(call);
            }
        }
        int sum = 0;
        for (int index = 0; index < calls.size(); index++) {
            CallRecord call = calls.get(index);
            sum += call.getCapacityBytes() + call.getOutcomes().getCapacityBytes();
        }
        for (int index = 0; index < calls.size(); index++) {
            CallRecord call = calls.get(index);
            sum += call.loadCacheLines() + call.getOutcomes().loadCacheLines();
        }
        loadedSum = sum;
        tables.clear();
        numbers.clear();
        calls.clear();
    }
}
