package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.shard.proto.StoredDecision;

/** A committed join, until the shard of its other source has superseded that call. */
public record Decision(TransactionId transaction, String sourceId, String successorId) {
    static Decision readDecision(WireReader input) {
        var decision = new Decision(
                TransactionId.readField(input, StoredDecision.TRANSACTION_FIELD_NUMBER),
                input.readString(StoredDecision.SOURCE_ID_FIELD_NUMBER),
                input.readString(StoredDecision.SUCCESSOR_ID_FIELD_NUMBER));
        ShardFormat.requireEnd("StoredDecision", input);
        return decision;
    }

    ByteString encodeDecision() {
        var output = new WireWriter(JoinStep.USUAL_BYTES);
        transaction.writeField(output, StoredDecision.TRANSACTION_FIELD_NUMBER);
        output.writeString(StoredDecision.SOURCE_ID_FIELD_NUMBER, sourceId);
        output.writeString(StoredDecision.SUCCESSOR_ID_FIELD_NUMBER, successorId);
        return output.toByteString();
    }
}
