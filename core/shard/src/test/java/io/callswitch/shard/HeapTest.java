package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.GATEWAY;
import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Measures the JVM's live heap, which has all nodes and their simulated disks, instead of the nodes' own estimates. */
@Isolated
class HeapTest {
    private static final long MEBIBYTE = 1 << 20;
    private static final String LONG_ADDRESS = Character.toString(0x1F4DE).repeat(256);

    private TestCluster cluster = new TestCluster();

    @Test
    void boundsStateCopiesOfBurstToLargeCall() {
        String callId = createCall(Trunks.MANUAL, 100, LONG_ADDRESS);

        assertThat(measureRecordingBurst(callId, 500)).isLessThan(16 * MEBIBYTE);
    }

    @Test
    void boundsDirectivesOfBurstToCallWithLongPlayback() {
        String callId = createCall(Trunks.SIMULATOR, 16, "200");
        playText(callId, 60_000);

        assertThat(measureRecordingBurst(callId, 100)).isLessThan(16 * MEBIBYTE);
    }

    @Test
    void freesMemoryOfStoppedPlaybacks() {
        long startBytes = measureHeapBytes();
        for (int index = 0; index < 300; index++) {
            String callId = createCall(Trunks.MANUAL, 1, "200");
            runCommand(
                    callId, cluster.createCommand(Command.Type.STOP_PLAYBACK).setPlaybackId(playText(callId, 60_000)));
        }
        cluster.runFor(12 * SECOND);

        assertThat(measureHeapBytes() - startBytes).isLessThan(24 * MEBIBYTE);
    }

    @Test
    void repeatsAllDirectivesToRestartedTrunkWithoutHoldingThem() {
        for (int index = 0; index < 150; index++) {
            playText(createCall(Trunks.SIMULATOR, 16, "200"), 60_000);
        }
        cluster.runFor(5 * SECOND);
        long startBytes = measureHeapBytes();
        TestTrunk trunk = cluster.simulation.addMachine(TestTrunk.PEER_ID).start(TestTrunk::new);
        trunk.acknowledging = false;
        var directedLegIds = new HashSet<String>();

        cluster.simulation.runUntil(
                () -> {
                    trunk.directives.forEach(directive -> directedLegIds.add(directive.getLegId()));
                    trunk.directives.clear();
                    return directedLegIds.size() == 150 * 16;
                },
                10 * SECOND);

        assertThat(measureHeapBytes() - startBytes).isLessThan(48 * MEBIBYTE);
    }

    @Test
    void refusesApplicationWhoseUnacknowledgedReleasesFillMemory() {
        cluster = new TestCluster(
                1,
                ShardSettings.createDefault()
                        .withLimits(new ShardSettings.Limits(
                                64 << 20, 8192, 32 << 20, 4_000_000, 2 * MEBIBYTE, 64 << 20, 128 << 20)));
        long startBytes = measureHeapBytes();
        String callId = createCall(Trunks.MANUAL, 2, "200");
        ErrorCode error = null;
        for (int index = 0; index < 6000 && error == null; index++) {
            var dial = cluster.sendCommand(callId, createDial(Trunks.SIMULATOR, LONG_ADDRESS));
            error = dial.awaitError();
            if (error == null) {
                runCommand(
                        callId,
                        cluster.createCommand(Command.Type.HANGUP)
                                .setLegId(dial.awaitValue().getLegId()));
            }
        }

        assertThat(measureHeapBytes() - startBytes).isLessThan(24 * MEBIBYTE);
        assertThat(error).isEqualTo(ErrorCode.OVERLOADED);
        cluster.sendCommandAs("billing", callId, cluster.createUpdate()).awaitValue();
    }

    /** Returns the growth of the heap when the owner has started a burst of commands, all of which must then succeed. */
    private long measureRecordingBurst(String callId, int commandCount) {
        runCommand(callId, cluster.createCommand(Command.Type.START_RECORDING));
        String ownerId = cluster.getOwnerId(CallIds.parseShard(callId));
        long startBytes = measureHeapBytes();
        long entryCount = cluster.getCounter("shard_entries");
        List<Response<CommandResult>> responses = IntStream.range(0, commandCount)
                .mapToObj(index -> index % 2 == 0 ? Command.Type.PAUSE_RECORDING : Command.Type.RESUME_RECORDING)
                .map(type -> cluster.sendCommand(ownerId, callId, cluster.createCommand(type)))
                .toList();
        cluster.simulation.runUntil(() -> cluster.getCounter("shard_entries") > entryCount, SECOND);
        long addedBytes = measureHeapBytes() - startBytes;
        responses.forEach(Response::awaitValue);
        return addedBytes;
    }

    private String createCall(String trunk, int legCount, String address) {
        String callId = cluster.createCall(GATEWAY, cluster.createOriginate().setTrunk(trunk))
                .awaitValue()
                .getCallId();
        for (int index = 1; index < legCount; index++) {
            runCommand(callId, createDial(trunk, address));
        }
        return callId;
    }

    private Command.Builder createDial(String trunk, String address) {
        return cluster.createCommand(Command.Type.DIAL)
                .setTrunk(trunk)
                .setTo(address)
                .setFrom(address)
                .setRingTimeoutMs(3_600_000);
    }

    private String playText(String callId, int length) {
        return runCommand(callId, cluster.createCommand(Command.Type.PLAY).setText("x".repeat(length)))
                .getPlaybackId();
    }

    private CommandResult runCommand(String callId, Command.Builder command) {
        return cluster.sendCommand(callId, command).awaitValue();
    }

    private long measureHeapBytes() {
        cluster.feed.events.clear();
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
