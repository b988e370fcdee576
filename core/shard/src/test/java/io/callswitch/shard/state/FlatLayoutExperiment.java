package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.calls.CallContext;
import io.callswitch.calls.CallEngine;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.signal.SignalResult;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.proto.Control;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Times a speech signal, from its call's lookup until three replicas have applied it, on encoded calls and on fixed-width records.
 * Both produce the same event. The arguments are the number of calls, the events in a round, and the pause between rounds in ms.
 */
public final class FlatLayoutExperiment implements CallContext {
    static final int SHARD_COUNT = 64;
    static final boolean PREFETCH = Boolean.getBoolean("prefetch");
    static final int BATCH_SIZE = 32;
    static final int REPLICA_COUNT = 3;
    static final long NOW_MICROS = 1_799_398_800_000_000L;
    static final Bookkeeping NO_BOOKKEEPING = new Bookkeeping(0, new long[0], List.of(), null);

    // A record has the sequence, two legs' last signal numbers and masking flags, and the event's constant fields.
    static final int RECORD_BYTES = 128;
    static final int LEG_OFFSET = 8;
    static final int LEG_BYTES = 16;
    static final int TEMPLATE_OFFSET = 40;

    final ShardState[][] states = new ShardState[REPLICA_COUNT][SHARD_COUNT];
    final Long2IntOpenHashMap[][] offsetsByNumber = new Long2IntOpenHashMap[REPLICA_COUNT][SHARD_COUNT];
    final ByteBuffer[] records = new ByteBuffer[REPLICA_COUNT];
    final WireWriter eventBuffer = new WireWriter(2048);
    final WireWriter entryBuffer = new WireWriter(2048);
    final WireWriter[] followerEntries = {new WireWriter(0), new WireWriter(0), new WireWriter(0)};
    final List<Integer> followerShards = new ArrayList<>();
    final CallPrefetcher prefetcher = new CallPrefetcher();
    final List<String> callIds = new ArrayList<>();
    long logIndex;
    ByteString lastEvent = ByteString.EMPTY;

    @Override
    public long getNowMicros() {
        return NOW_MICROS;
    }

    @Override
    public long getEpoch() {
        return 3;
    }

    @Override
    public String getOwner() {
        return "switch-2";
    }

    @Override
    public String allocateCallId() {
        callIds.add(CallIds.formatCallId(callIds.size() % SHARD_COUNT, 1_000_000_000L + callIds.size()));
        return callIds.getLast();
    }

    @Override
    public WireWriter getEventBuffer() {
        return eventBuffer;
    }

    WireCall findCall(String callId) {
        return states[0][CallIds.parseShard(callId)]
                .getCalls()
                .getCall(CallIds.parseCallNumber(callId))
                .wrapState();
    }

    void commitTransition(int shard, Transition transition) {
        var entry = new WireEntry(NOW_MICROS, transition, null, null, Control.getDefaultInstance(), NO_BOOKKEEPING);
        entry.writePayload(entryBuffer);
        ByteString payload = UnsafeByteOperations.unsafeWrap(entryBuffer.toByteArray());
        entry.attachPayload(payload);
        states[0][shard].applyEntry(++logIndex, entry);
        for (int replica = 1; replica < REPLICA_COUNT; replica++) {
            WireEntry.appendWithoutEvents(followerEntries[replica], payload);
        }
        followerShards.add(shard);
        lastEvent = entry.getEventBlock();
    }

    /** Applies the followers' entries of one round, after loading their calls if the property prefetch is set. */
    void applyFollowerEntries() {
        for (int replica = 1; replica < REPLICA_COUNT; replica++) {
            WireReader input = followerEntries[replica].createReader();
            for (int first = 0; first < followerShards.size(); first += BATCH_SIZE) {
                var entries = new WireEntry[Math.min(BATCH_SIZE, followerShards.size() - first)];
                for (int index = 0; index < entries.length; index++) {
                    entries[index] = WireEntry.readWithoutEvents(input);
                    if (PREFETCH) {
                        prefetcher.addCall(
                                states[replica][followerShards.get(first + index)].getCalls(),
                                entries[index].getChange(0).number());
                    }
                }
                prefetcher.loadCalls();
                for (int index = 0; index < entries.length; index++) {
                    states[replica][followerShards.get(first + index)].applyEntry(++logIndex, entries[index]);
                }
            }
            followerEntries[replica].clear();
        }
        followerShards.clear();
    }

    void applyEncoded(Signal signal) {
        var result = (SignalResult.Applied) CallEngine.applySignal(findCall(signal.getCallId()), signal, this);
        commitTransition(CallIds.parseShard(signal.getCallId()), result.transition());
    }

    void applyFlat(Signal signal) {
        int shard = CallIds.parseShard(signal.getCallId());
        long number = CallIds.parseCallNumber(signal.getCallId());
        int offset = offsetsByNumber[0][shard].get(number);
        int legOffset = LEG_OFFSET
                + LEG_BYTES * (signal.getLegId().charAt(signal.getLegId().length() - 1) - '1');
        ByteBuffer owner = records[0];
        if (owner.getLong(offset + legOffset) + 1 != signal.getSignalSequence()
                || owner.getLong(offset + legOffset + Long.BYTES) != 0) {
            throw new IllegalStateException("The flat path cannot apply " + signal);
        }
        long sequence = owner.getLong(offset) + 1;
        WireWriter output = entryBuffer;
        output.clear();
        output.appendFixed64(number);
        output.appendFixed64(sequence);
        output.appendFixed64(legOffset);
        output.appendFixed64(signal.getSignalSequence());
        int start = output.beginContent();
        int position = copyTemplatePart(offset + TEMPLATE_OFFSET);
        output.writeVarint(Event.SEQUENCE_FIELD_NUMBER, sequence);
        output.writeVarint(Event.EPOCH_FIELD_NUMBER, getEpoch());
        output.writeString(Event.OWNER_FIELD_NUMBER, getOwner());
        output.writeVarint(Event.TYPE_FIELD_NUMBER, EventType.SPEECH_TRANSCRIBED_VALUE);
        output.writeFixed64(Event.TIME_MICROS_FIELD_NUMBER, NOW_MICROS);
        position = copyTemplatePart(position);
        output.writeString(Event.LEG_ID_FIELD_NUMBER, signal.getLegId());
        copyTemplatePart(position);
        output.writeVarint(Event.SIGNAL_SEQUENCE_FIELD_NUMBER, signal.getSignalSequence());
        output.writeFixed64(Event.OCCURRED_AT_MICROS_FIELD_NUMBER, signal.getOccurredAtMicros());
        output.writeString(Event.USER_DATA_FIELD_NUMBER, signal.getUserData());
        output.writeString(Event.TEXT_FIELD_NUMBER, signal.getText());
        output.endContent(start);
        byte[] payload = output.toByteArray();
        for (int replica = 0; replica < REPLICA_COUNT; replica++) {
            var input = new WireReader(payload, 0, payload.length);
            int recordOffset = offsetsByNumber[replica][shard].get(input.readRawFixed64());
            records[replica].putLong(recordOffset, input.readRawFixed64());
            records[replica].putLong(recordOffset + (int) input.readRawFixed64(), input.readRawFixed64());
        }
        lastEvent = UnsafeByteOperations.unsafeWrap(payload, 4 * Long.BYTES, payload.length - 4 * Long.BYTES);
    }

    int copyTemplatePart(int position) {
        int end = position + 1 + records[0].get(position);
        entryBuffer.appendRange(records[0].array(), position + 1, end);
        return end;
    }

    void createCall() {
        Command creation = Command.newBuilder()
                .setType(Command.Type.INCOMING)
                .setRequestId("r1")
                .setTrunk("bench-0")
                .setFrom("+14155550100")
                .setTo("+18005550100")
                .setQueue("queue-12")
                .build();
        int shard = callIds.size() % SHARD_COUNT;
        commitTransition(shard, CallEngine.createCall(creation, this));
        String callId = callIds.getLast();
        for (Command.Builder command : List.of(
                Command.newBuilder().setType(Command.Type.ANSWER).setLegId(callId + "-1"),
                Command.newBuilder()
                        .setType(Command.Type.DIAL)
                        .setTo("agent-1234")
                        .setAgentId("agent-1234"))) {
            commitTransition(
                    shard,
                    CallEngine.executeCommand(
                            findCall(callId), command.setRequestId("r2").build(), this));
        }
        WireCall call = findCall(callId);
        int offset = (callIds.size() - 1) * RECORD_BYTES;
        for (int replica = 0; replica < REPLICA_COUNT; replica++) {
            offsetsByNumber[replica][shard].put(call.getNumber(), offset);
            records[replica].putLong(offset, call.getSequence()).position(offset + TEMPLATE_OFFSET);
            for (Event.Builder part : List.of(
                    Event.newBuilder().setCallId(callId),
                    Event.newBuilder().setInteractionId(call.getInteractionId()),
                    Event.newBuilder().addAllAgentIds(call.getAgentIds()).setQueue(call.getQueue()))) {
                byte[] bytes = part.build().toByteArray();
                records[replica].put((byte) bytes.length).put(bytes);
            }
        }
    }

    /** Each variant gets the same signals in alternating slots, of which the first half are a warm-up. */
    public static void main(String[] arguments) {
        int callCount = Integer.parseInt(arguments[0]);
        int roundSize = Integer.parseInt(arguments[1]);
        long pauseNanos = Long.parseLong(arguments[2]) * 1_000_000;
        var experiment = new FlatLayoutExperiment();
        for (int replica = 0; replica < REPLICA_COUNT; replica++) {
            experiment.records[replica] =
                    ByteBuffer.allocate(callCount * RECORD_BYTES).order(ByteOrder.LITTLE_ENDIAN);
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                experiment.states[replica][shard] =
                        new ShardState(shard, new ShardSettings.Retention(1L << 40, 1L << 40));
                experiment.offsetsByNumber[replica][shard] = new Long2IntOpenHashMap();
            }
        }
        while (experiment.callIds.size() < callCount) {
            experiment.createCall();
            experiment.applyFollowerEntries();
        }
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long[][] signalCounts = new long[2][callCount];
        for (int slot = 0; slot < 12; slot++) {
            boolean flat = slot % 2 == 1;
            boolean measured = slot >= 6;
            var random = new SplittableRandom(slot / 2);
            int roundCount = measured ? 400 : 200_000 / roundSize;
            long[] nanos = new long[roundCount];
            long bytes = 0;
            for (int round = 0; round < roundCount; round++) {
                LockSupport.parkNanos(measured ? pauseNanos : 0);
                List<Signal> signals = new ArrayList<>();
                for (int count = 0; count < roundSize; count++) {
                    int index = random.nextInt(callCount);
                    String callId = new String(experiment.callIds.get(index).toCharArray());
                    signals.add(Signal.newBuilder()
                            .setCallId(callId)
                            .setLegId(callId + "-1")
                            .setType(Signal.Type.SPEECH)
                            .setSignalSequence(++signalCounts[slot % 2][index])
                            .setOccurredAtMicros(NOW_MICROS)
                            .setAppliedVersion(3)
                            .setText("a".repeat(130))
                            .setUserData("b".repeat(19))
                            .build());
                }
                bytes -= threads.getCurrentThreadAllocatedBytes();
                nanos[round] -= threads.getCurrentThreadCpuTime();
                signals.forEach(flat ? experiment::applyFlat : experiment::applyEncoded);
                experiment.applyFollowerEntries();
                nanos[round] += threads.getCurrentThreadCpuTime();
                bytes += threads.getCurrentThreadAllocatedBytes();
            }
            long eventCount = (long) roundCount * roundSize;
            if (measured) {
                java.util.Arrays.sort(nanos);
                System.out.printf(
                        "%s %d ns, %d bytes, last event %08x%n",
                        flat ? "flat" : "encoded",
                        nanos[roundCount / 10] / roundSize,
                        bytes / eventCount,
                        experiment.lastEvent.hashCode());
            }
        }
    }
}
