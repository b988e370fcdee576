package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.proto.StoredLock;

/**
 * The lock of a join's other source.
 *
 * @param startedAtMicros the start of the join's first run, which is its age for wait-die
 */
public record Lock(TransactionId transaction, long callNumber, long startedAtMicros) implements JoinStep {
    static Lock readLock(WireReader input) {
        var lock = new Lock(
                TransactionId.readField(input, StoredLock.TRANSACTION_FIELD_NUMBER),
                input.readVarint(StoredLock.CALL_NUMBER_FIELD_NUMBER),
                input.readFixed64(StoredLock.STARTED_AT_MICROS_FIELD_NUMBER));
        ShardFormat.requireEnd("StoredLock", input);
        return lock;
    }

    ByteString encodeLock() {
        var output = new WireWriter(USUAL_BYTES);
        transaction.writeField(output, StoredLock.TRANSACTION_FIELD_NUMBER);
        output.writeVarint(StoredLock.CALL_NUMBER_FIELD_NUMBER, callNumber);
        output.writeFixed64(StoredLock.STARTED_AT_MICROS_FIELD_NUMBER, startedAtMicros);
        return output.toByteString();
    }

    @Override
    public void writeStep(WireWriter output) {
        output.writeContent(Control.LOCK_FIELD_NUMBER, encodeLock());
    }
}
