package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.calls.Successor;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.shard.proto.StoredInheritance;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;

/** Passes {@link AddressOutcomes} from the sources of a join or split to its targets. It holds them only while one entry is applied. */
public final class AddressTransfers {
    private final Long2ObjectMap<AddressOutcomes> addressesByTargetNumber = new Long2ObjectArrayMap<>();

    /** Returns the part of a {@link StoredInheritance} that a locked {@code source} passes to a successor in another shard. */
    public static ByteString exportAddresses(CallRecord source) {
        AddressOutcomes addresses = source.getAddresses();
        if (addresses == null) {
            return ByteString.EMPTY;
        }
        AddressOutcomes moving = addresses.copyScopes(
                AddressOutcomes.listMovingKeys(source.wrapState().getLegIds(), /* isOnlySuccessor= */ true));
        return StoredInheritance.newBuilder()
                .setAddresses(moving.encodeAddresses())
                .build()
                .toByteString();
    }

    /** Reads the result of {@link #exportAddresses} from the other source's {@code inheritance}. */
    void importAddresses(long targetNumber, ByteString inheritance) {
        WireReader input = WireReader.wrapContent(inheritance);
        input.readFieldsBefore(StoredInheritance.ADDRESSES_FIELD_NUMBER);
        AddressOutcomes imported =
                AddressOutcomes.decodeAddresses(input.readBytes(StoredInheritance.ADDRESSES_FIELD_NUMBER));
        if (imported != null) {
            addressesByTargetNumber.put(targetNumber, imported);
        }
    }

    /** Leaves a closing {@code source} only the scopes whose addresses still resolve to it. */
    void takeFromSource(CallRecord source) {
        AddressOutcomes addresses = source.getAddresses();
        if (addresses == null) {
            return;
        }
        List<Successor> successors = source.wrapState().getSuccessors();
        for (Successor successor : successors) {
            addresses.moveScopes(
                    AddressOutcomes.listMovingKeys(successor.legIds(), successors.size() == 1),
                    addressesByTargetNumber.computeIfAbsent(
                            CallIds.parseCallNumber(successor.callId()), _ -> new AddressOutcomes()));
        }
    }

    void giveToTarget(CallRecord target) {
        target.setAddresses(addressesByTargetNumber.remove(target.getNumber()));
    }

    /** Drops the scopes for a successor in another shard, which has had its own copy since the join's decision. */
    void finishEntry() {
        if (!addressesByTargetNumber.isEmpty()) {
            addressesByTargetNumber.clear();
        }
    }
}
