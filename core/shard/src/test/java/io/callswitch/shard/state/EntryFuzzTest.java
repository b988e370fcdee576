package io.callswitch.shard.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.callswitch.calls.CallContext;
import io.callswitch.calls.CallEngine;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.proto.CallChange;
import io.callswitch.shard.proto.Cleanup;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.proto.SavedOutcome;
import io.callswitch.shard.proto.ShardEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EntryFuzzTest implements CallContext {
    private long callCount;

    @Test
    void appliesOrCleanlyRejectsMutatedEntries() {
        List<byte[]> entries = createEntries();
        var random = new Random(1);
        int rejectionCount = 0;
        for (int run = 0; run < 50_000; run++) {
            var state = new ShardState(0, ShardSettings.createDefault().retention());
            int mutatedIndex = random.nextInt(entries.size());
            try {
                for (int index = 0; index < entries.size(); index++) {
                    byte[] entry = entries.get(index).clone();
                    if (index == mutatedIndex) {
                        mutateBytes(entry, random);
                    }
                    state.applyEntry(index + 1L, WireEntry.wrapPayload(ByteString.copyFrom(entry)));
                }
            } catch (IllegalStateException _) {
                rejectionCount++;
            }
        }
        assertThat(rejectionCount).isBetween(5000, 45_000);
    }

    @Test
    void restoresOrCleanlyRejectsMutatedSnapshots() {
        ShardSettings.Retention retention = ShardSettings.createDefault().retention();
        ByteString snapshot = createSnapshot(retention);
        assertThat(ShardState.restoreSnapshot(0, retention, snapshot).getCalls().findCall(2))
                .isNotNull();
        var random = new Random(1);
        int rejectionCount = 0;
        for (int run = 0; run < 50_000; run++) {
            byte[] mutated = snapshot.toByteArray();
            mutateBytes(mutated, random);
            try {
                ShardState.restoreSnapshot(0, retention, ByteString.copyFrom(mutated));
            } catch (IllegalStateException _) {
                rejectionCount++;
            }
        }
        assertThat(rejectionCount).isBetween(5000, 45_000);
    }

    @Test
    void refusesAnUnknownFieldInAnyPartOfAnEntry() throws InvalidProtocolBufferException {
        ByteString field = WireWriter.wrapField(99, ByteString.copyFromUtf8("new"));
        ShardEntry entry = ShardEntry.parseFrom(createEntries().getFirst());
        for (ShardEntry.Builder extended : List.of(
                entry.toBuilder().mergeFrom(field),
                entry.toBuilder().setControl(Control.parseFrom(field)),
                entry.toBuilder().setCleanup(Cleanup.parseFrom(field)),
                entry.toBuilder().mergeOutcome(SavedOutcome.parseFrom(field)),
                entry.toBuilder().addChanges(CallChange.parseFrom(field)))) {
            var state = new ShardState(0, ShardSettings.createDefault().retention());
            assertThatThrownBy(() -> state.applyEntry(
                            1, WireEntry.wrapPayload(extended.build().toByteString())))
                    .hasMessageContaining("has field 99");
        }
    }

    private static void mutateBytes(byte[] bytes, Random random) {
        int start = random.nextInt(bytes.length);
        int end = Math.min(bytes.length, start + (random.nextBoolean() ? 1 : random.nextInt(12)));
        Arrays.fill(bytes, start, end, (byte) random.nextInt());
    }

    /** The snapshot has a superseded call, its successors, their leg locations and a creation id. */
    private ByteString createSnapshot(ShardSettings.Retention retention) {
        var state = new ShardState(0, retention);
        long index = 0;
        for (byte[] entry : createEntries()) {
            state.applyEntry(++index, WireEntry.wrapPayload(ByteString.copyFrom(entry)));
        }
        state.getCreations().addCreation(5, getNowMicros(), 4, new CreationTable.Creation(6, 1));
        return state.captureSnapshot().get();
    }

    private List<byte[]> createEntries() {
        var transitions = new ArrayList<Transition>();
        var command = Command.newBuilder().setTo("1").setAgentId("a1");
        transitions.add(CallEngine.createCall(
                Tenants.DEFAULT, command.setType(Command.Type.INCOMING).build(), this));
        for (Command.Type type : List.of(Command.Type.ANSWER, Command.Type.DIAL, Command.Type.BLIND_TRANSFER)) {
            WireCall call = transitions.getLast().changes().getFirst().call();
            transitions.add(CallEngine.executeCommand(
                    call, command.setType(type).setLegId("c0-1-1").build(), this));
        }
        var output = new WireWriter(0);
        var entries = new ArrayList<byte[]>();
        for (Transition transition : transitions) {
            var outcome = new NewOutcome(
                    NewOutcome.Kind.SUCCESS,
                    entries.size(),
                    1,
                    1,
                    0,
                    0,
                    transition.result().toByteString(),
                    4,
                    true,
                    entries.size());
            new WireEntry(
                            getNowMicros(),
                            transition,
                            outcome,
                            null,
                            Control.getDefaultInstance(),
                            new Bookkeeping(0, new long[0], List.of(), null))
                    .writePayload(output);
            entries.add(output.toByteArray());
        }
        return entries;
    }

    @Override
    public long getNowMicros() {
        return 1_000_000;
    }

    @Override
    public long getEpoch() {
        return 1;
    }

    @Override
    public String getOwner() {
        return "switch-1";
    }

    @Override
    public String allocateCallId() {
        return CallIds.formatCallId(0, ++callCount);
    }
}
