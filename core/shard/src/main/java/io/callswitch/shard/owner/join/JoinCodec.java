package io.callswitch.shard.owner.join;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.owner.join.JoinMessage.Abort;
import io.callswitch.shard.owner.join.JoinMessage.Budget;
import io.callswitch.shard.owner.join.JoinMessage.Commit;
import io.callswitch.shard.owner.join.JoinMessage.Committed;
import io.callswitch.shard.owner.join.JoinMessage.ExpiredLegs;
import io.callswitch.shard.owner.join.JoinMessage.InDoubt;
import io.callswitch.shard.owner.join.JoinMessage.Inquiry;
import io.callswitch.shard.owner.join.JoinMessage.Prepare;
import io.callswitch.shard.owner.join.JoinMessage.PrepareFailure;
import io.callswitch.shard.owner.join.JoinMessage.Prepared;
import io.callswitch.shard.owner.join.JoinMessage.Probe;
import io.callswitch.shard.proto.BudgetStatus;
import io.callswitch.shard.proto.JoinBatch;
import io.callswitch.shard.proto.LegProbe;
import io.callswitch.shard.routing.Failures;
import io.callswitch.shard.state.Decision;
import io.callswitch.shard.state.TransactionId;
import java.util.ArrayList;
import java.util.List;

/** Encodes a {@link JoinMessage} as its kind and then its components, in their order. */
public final class JoinCodec {
    private static final int USUAL_BYTES = 64;
    private static final int TRANSACTION_FIELD = 1;

    private static final int PREPARE = 1;
    private static final int PREPARED = 2;
    private static final int PREPARE_FAILURE = 3;
    private static final int INQUIRY = 4;
    private static final int COMMIT = 5;
    private static final int COMMITTED = 6;
    private static final int ABORT = 7;
    private static final int IN_DOUBT = 8;
    private static final int PROBE = 9;
    private static final int EXPIRED_LEGS = 10;
    private static final int BUDGET = 11;

    /** A prepare that ends with its tenant, which is not the default one. Only format 4 has such tenants. */
    private static final int TENANT_PREPARE = 12;

    private JoinCodec() {}

    public static ByteString encodeMessage(JoinMessage message) {
        var output = new WireWriter(USUAL_BYTES);
        switch (message) {
            case Prepare prepare -> {
                writeHeader(
                        output,
                        prepare.tenant().isEmpty() ? PREPARE : TENANT_PREPARE,
                        prepare.shard(),
                        prepare.transaction());
                output.appendString(prepare.sourceId());
                output.appendFixed64(prepare.startedAtMicros());
                if (!prepare.tenant().isEmpty()) {
                    output.appendString(prepare.tenant());
                }
            }
            case Prepared prepared -> {
                writeHeader(output, PREPARED, prepared.senderShard(), prepared.transaction());
                output.reserveBytes(
                        prepared.source().size() + prepared.inheritance().size());
                output.appendDelimited(prepared.source());
                output.appendDelimited(prepared.inheritance());
                output.appendVarint(prepared.lastEventIndex());
            }
            case PrepareFailure failure -> {
                writeHeader(output, PREPARE_FAILURE, failure.senderShard(), failure.transaction());
                output.appendDelimited(Failures.encodeProblem(failure.problem()));
            }
            case Inquiry inquiry -> writeHeader(output, INQUIRY, inquiry.senderShard(), inquiry.transaction());
            case Commit(Decision decision) -> {
                writeHeader(output, COMMIT, 0, decision.transaction());
                output.appendString(decision.sourceId());
                output.appendString(decision.successorId());
            }
            case Committed committed -> writeHeader(output, COMMITTED, 0, committed.transaction());
            case Abort abort -> writeHeader(output, ABORT, abort.shard(), abort.transaction());
            case InDoubt inDoubt -> writeHeader(output, IN_DOUBT, inDoubt.shard(), inDoubt.transaction());
            case Probe probe -> {
                writeWithoutTransaction(output, PROBE, probe.shard(), probe.legs());
                output.appendVarint(probe.senderShard());
            }
            case ExpiredLegs expired -> writeWithoutTransaction(output, EXPIRED_LEGS, expired.shard(), expired.legs());
            case Budget budget -> writeWithoutTransaction(output, BUDGET, budget.shard(), budget.status());
        }
        return output.toByteString();
    }

    /** The messages share the memory of {@code batch}. */
    public static List<JoinMessage> decodeBatch(JoinBatch batch) {
        var messages = new ArrayList<JoinMessage>(2);
        WireReader input = WireReader.wrapContent(batch.getMessages());
        while (input.getRemainingBytes() > 0) {
            messages.add(readMessage(input));
        }
        return messages;
    }

    private static JoinMessage readMessage(WireReader input) {
        int kind = (int) input.readRawVarint();
        int shard = (int) input.readRawVarint();
        return switch (kind) {
            case PREPARE, TENANT_PREPARE ->
                new Prepare(
                        shard,
                        readTransaction(input),
                        input.readRawString(),
                        input.readRawFixed64(),
                        kind == PREPARE ? Tenants.DEFAULT : input.readRawString());
            case PREPARED ->
                new Prepared(
                        readTransaction(input),
                        shard,
                        input.readRawBytes(),
                        input.readRawBytes(),
                        input.readRawVarint());
            case PREPARE_FAILURE ->
                new PrepareFailure(readTransaction(input), shard, Failures.decodeProblem(input.readRawBytes()));
            case INQUIRY -> new Inquiry(readTransaction(input), shard);
            case COMMIT ->
                new Commit(new Decision(readTransaction(input), input.readRawString(), input.readRawString()));
            case COMMITTED -> new Committed(readTransaction(input));
            case ABORT -> new Abort(shard, readTransaction(input));
            case IN_DOUBT -> new InDoubt(shard, readTransaction(input));
            case PROBE -> {
                LegProbe legs = Messages.parseMessage(LegProbe.parser(), input.readRawBytes());
                yield new Probe(shard, (int) input.readRawVarint(), legs);
            }
            case EXPIRED_LEGS -> new ExpiredLegs(shard, Messages.parseMessage(LegProbe.parser(), input.readRawBytes()));
            case BUDGET -> new Budget(shard, Messages.parseMessage(BudgetStatus.parser(), input.readRawBytes()));
            default -> throw new IllegalStateException("A join message has the unknown kind " + kind);
        };
    }

    /** {@code participantShard} is 0 if the message does not name it. */
    private static void writeHeader(WireWriter output, int kind, int participantShard, TransactionId transaction) {
        output.appendVarint(kind);
        output.appendVarint(participantShard);
        transaction.writeField(output, TRANSACTION_FIELD);
    }

    private static void writeWithoutTransaction(WireWriter output, int kind, int shard, MessageLite content) {
        output.appendVarint(kind);
        output.appendVarint(shard);
        output.appendDelimited(content.toByteString());
    }

    private static TransactionId readTransaction(WireReader input) {
        return TransactionId.readField(input, TRANSACTION_FIELD);
    }
}
