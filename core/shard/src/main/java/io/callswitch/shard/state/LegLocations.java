package io.callswitch.shard.state;

import io.callswitch.calls.Successor;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.CallIds;
import io.callswitch.shard.proto.LegLocation;
import io.callswitch.shard.proto.ShardSnapshot;
import io.callswitch.shard.routing.RequestIds;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest known call of each leg that a join or split of this shard moved. A signal that names an old call skips
 * the calls in between, and still finds its leg after they have expired.
 */
public final class LegLocations {
    private static final int NUMBER_BITS = 46;

    private Long2LongOpenHashMap callKeysByLegKey = new Long2LongOpenHashMap();

    public static int getShard(long callKey) {
        return (int) (callKey >>> NUMBER_BITS);
    }

    public static long getCallNumber(long callKey) {
        return callKey & ((1L << NUMBER_BITS) - 1);
    }

    public @Nullable String findCallId(String legId) {
        return formatCallKey(callKeysByLegKey.get(toLegKey(legId)));
    }

    static @Nullable String formatCallKey(long callKey) {
        return callKey == 0 ? null : CallIds.formatCallId(getShard(callKey), getCallNumber(callKey));
    }

    public boolean containsLeg(long legKey) {
        return callKeysByLegKey.containsKey(legKey);
    }

    /** Returns the legs whose newest known call is not in {@code localShard}. */
    public List<LegLocation> listRemoteLegs(int localShard) {
        var legs = new ArrayList<LegLocation>();
        callKeysByLegKey.long2LongEntrySet().fastForEach(entry -> {
            if (getShard(entry.getLongValue()) != localShard) {
                legs.add(LegLocation.newBuilder()
                        .setLegKey(entry.getLongKey())
                        .setCallKey(entry.getLongValue())
                        .build());
            }
        });
        return legs;
    }

    /** Records the inherited legs of a new call of this shard, including those that its first entry hung up. */
    void addArrivals(WireCall call) {
        long callKey = toCallKey(call.getCallId());
        call.getEndedInheritedLegIds().forEach(legId -> callKeysByLegKey.put(toLegKey(legId), callKey));
        for (WireLeg leg : call.getLegs()) {
            String legId = leg.getLegId();
            if (toCallKey(legId) != callKey) {
                callKeysByLegKey.put(toLegKey(legId), callKey);
            }
        }
    }

    /** Records where the legs of a superseded call went. */
    void addDepartures(WireCall source) {
        long sourceKey = toCallKey(source.getCallId());
        for (Successor successor : source.getSuccessors()) {
            long successorKey = toCallKey(successor.callId());
            for (String legId : successor.legIds()) {
                long legKey = toLegKey(legId);
                // A second join can bring the leg back before this shard learns of the first join's decision.
                if (callKeysByLegKey.getOrDefault(legKey, sourceKey) == sourceKey) {
                    callKeysByLegKey.put(legKey, successorKey);
                }
            }
        }
    }

    /** Forgets the legs that hung up in an expiring call. */
    void removeEndedLegs(WireCall call) {
        call.getEndedInheritedLegIds().forEach(legId -> callKeysByLegKey.remove(toLegKey(legId)));
    }

    void removeLeg(LegLocation leg) {
        callKeysByLegKey.remove(leg.getLegKey(), leg.getCallKey());
    }

    Consumer<ShardSnapshot.Builder> captureSnapshot() {
        Long2LongOpenHashMap copy = callKeysByLegKey.clone();
        return snapshot -> snapshot.setLegLocations(PackedMap.packMap(copy).encodeMap());
    }

    void restoreSnapshot(ShardSnapshot snapshot) {
        callKeysByLegKey = PackedMap.decodeMap(snapshot.getLegLocations()).unpackMap();
    }

    static long toCallKey(String id) {
        return ((long) CallIds.parseShard(id) << NUMBER_BITS) | CallIds.parseCallNumber(id);
    }

    public static long toLegKey(String legId) {
        return RequestIds.hashName(legId);
    }
}
