package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.proto.StoredUnlock;
import org.jspecify.annotations.Nullable;

/** One shard's step of a join across shards. These are the only frequent fields of a {@link Control}, and precede the others. */
public sealed interface JoinStep permits Lock, JoinStep.Unlock, JoinStep.Decide {
    int USUAL_BYTES = 64;

    /** Reads the first fields of a {@link Control}, and returns null if they are no step. */
    static @Nullable JoinStep readStep(WireReader input) {
        return switch (input.peekField()) {
            case Control.LOCK_FIELD_NUMBER -> Lock.readLock(input.readMessage(Control.LOCK_FIELD_NUMBER));
            case Control.UNLOCK_FIELD_NUMBER -> {
                WireReader content = input.readMessage(Control.UNLOCK_FIELD_NUMBER);
                var unlock = new Unlock(content.readVarint(StoredUnlock.CALL_NUMBER_FIELD_NUMBER));
                ShardFormat.requireEnd("StoredUnlock", content);
                yield unlock;
            }
            case Control.DECISION_FIELD_NUMBER ->
                new Decide(
                        Decision.readDecision(input.readMessage(Control.DECISION_FIELD_NUMBER)),
                        input.readBytes(Control.INHERITED_OUTCOMES_FIELD_NUMBER),
                        input.readBytes(Control.INHERITANCE_FIELD_NUMBER));
            default -> null;
        };
    }

    void writeStep(WireWriter output);

    /** Removes the lock of a call. */
    record Unlock(long callNumber) implements JoinStep {
        @Override
        public void writeStep(WireWriter output) {
            int start = output.beginMessage(Control.UNLOCK_FIELD_NUMBER);
            output.writeVarint(StoredUnlock.CALL_NUMBER_FIELD_NUMBER, callNumber);
            output.endContent(start);
        }
    }

    /**
     * Commits a join.
     *
     * @param legacyOutcomes the other source's recent outcomes, which only release 0.1.0 wrote
     * @param inheritance the result of {@link InheritedOutcomes#exportInheritance} for the other source
     */
    record Decide(Decision decision, ByteString legacyOutcomes, ByteString inheritance) implements JoinStep {
        @Override
        public void writeStep(WireWriter output) {
            output.writeContent(Control.DECISION_FIELD_NUMBER, decision.encodeDecision());
            output.writeContent(Control.INHERITANCE_FIELD_NUMBER, inheritance);
        }
    }
}
