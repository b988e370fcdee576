package io.callswitch.shard.state;

import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.shard.proto.StoredTransactionId;

/** One run of a join across shards. Only the leader of {@code epoch} of the coordinating {@code shard} may decide it. */
public record TransactionId(int shard, long epoch, long number) {
    public static TransactionId readField(WireReader input, int field) {
        WireReader content = input.readMessage(field);
        var transaction = new TransactionId(
                (int) content.readVarint(StoredTransactionId.SHARD_FIELD_NUMBER),
                content.readVarint(StoredTransactionId.EPOCH_FIELD_NUMBER),
                content.readVarint(StoredTransactionId.NUMBER_FIELD_NUMBER));
        ShardFormat.requireEnd("StoredTransactionId", content);
        return transaction;
    }

    public void writeField(WireWriter output, int field) {
        int start = output.beginMessage(field);
        output.writeVarint(StoredTransactionId.SHARD_FIELD_NUMBER, shard);
        output.writeVarint(StoredTransactionId.EPOCH_FIELD_NUMBER, epoch);
        output.writeVarint(StoredTransactionId.NUMBER_FIELD_NUMBER, number);
        output.endContent(start);
    }
}
