package io.callswitch.shard.state;

import io.callswitch.calls.Successor;
import io.callswitch.calls.WireCall;
import io.callswitch.shard.proto.CallSuccessor;
import io.callswitch.shard.proto.Cleanup;
import io.callswitch.shard.proto.ShardSnapshot;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A descendant of each expired call that had one successor, for as long as a descendant is stored. No split with two targets lies
 * between the two. A missing record only makes a command that follows the call get 410, so the limits can drop any.
 */
public final class SuccessorTable {
    /** Bounds the records of a conference that parties keep joining and hanging up from. The newest stay. */
    static final int MAX_ANCESTOR_COUNT = 1024;

    private static final int MAX_RECORD_COUNT = 262_144;

    private final int shard;
    private final CallTable calls;
    private Long2LongOpenHashMap successorKeysByNumber = new Long2LongOpenHashMap();

    /** False until an entry of format 4, because release 0.3.0 could not read the records in a snapshot. */
    private boolean enabled;

    SuccessorTable(int shard, CallTable calls) {
        this.shard = shard;
        this.calls = calls;
    }

    public boolean isEnabled() {
        return enabled;
    }

    public int getSize() {
        return successorKeysByNumber.size();
    }

    public @Nullable String findSuccessorId(long callNumber) {
        return LegLocations.formatCallKey(successorKeysByNumber.get(callNumber));
    }

    /** Returns whether a command that follows the call {@code callNumber} of this shard may still reach a stored call. */
    public boolean canResolve(long callNumber) {
        return successorKeysByNumber.containsKey(callNumber) || calls.containsCall(callNumber);
    }

    /** Returns the records whose successors are in other shards. */
    public List<CallSuccessor> listRemoteSuccessors() {
        return successorKeysByNumber.long2LongEntrySet().stream()
                .filter(entry -> LegLocations.getShard(entry.getLongValue()) != shard)
                .map(entry -> CallSuccessor.newBuilder()
                        .setCallNumber(entry.getLongKey())
                        .setSuccessorKey(entry.getLongValue())
                        .build())
                .toList();
    }

    void addExpiredCall(WireCall call) {
        if (enabled && getSize() < MAX_RECORD_COUNT) {
            List<Successor> successors = call.getSuccessors();
            if (successors.size() == 1) {
                successorKeysByNumber.put(
                        call.getNumber(),
                        LegLocations.toCallKey(successors.getFirst().callId()));
            }
        }
    }

    void applyCleanup(Cleanup cleanup) {
        cleanup.getExpiredSuccessorsList()
                .forEach(expired -> successorKeysByNumber.remove(expired.getCallNumber(), expired.getSuccessorKey()));
        if (cleanup.getCompactsSuccessors()) {
            enabled = true;
            compactRecords();
        }
    }

    /** Makes each record name a stored or remote call, or removes it. A local successor has a higher number, so it is compacted first. */
    private void compactRecords() {
        long[] numbers = successorKeysByNumber.keySet().toLongArray();
        Arrays.sort(numbers);
        var ancestorCounts = new Long2IntOpenHashMap();
        for (int index = numbers.length - 1; index >= 0; index--) {
            long key = successorKeysByNumber.get(numbers[index]);
            if (LegLocations.getShard(key) == shard && !calls.containsCall(LegLocations.getCallNumber(key))) {
                key = successorKeysByNumber.get(LegLocations.getCallNumber(key));
            }
            if (key == 0 || ancestorCounts.addTo(key, 1) >= MAX_ANCESTOR_COUNT) {
                successorKeysByNumber.remove(numbers[index]);
            } else {
                successorKeysByNumber.put(numbers[index], key);
            }
        }
    }

    Consumer<ShardSnapshot.Builder> captureSnapshot() {
        if (!enabled) {
            return _ -> {};
        }
        Long2LongOpenHashMap copy = successorKeysByNumber.clone();
        return snapshot -> snapshot.setSuccessors(PackedMap.packMap(copy).encodeMap());
    }

    void restoreSnapshot(ShardSnapshot snapshot) {
        enabled = snapshot.hasSuccessors();
        successorKeysByNumber = PackedMap.decodeMap(snapshot.getSuccessors()).unpackMap();
    }
}
