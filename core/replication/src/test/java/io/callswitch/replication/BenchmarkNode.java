package io.callswitch.replication;

import com.google.protobuf.ByteString;
import io.callswitch.runtime.Environment;
import io.callswitch.storage.Storage;
import io.callswitch.storage.StorageSettings;
import io.callswitch.storage.WalStorage;
import io.callswitch.testkit.SimulatedMetrics;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.disk.FileDisk;
import io.callswitch.transport.peer.NetworkSettings;
import io.callswitch.transport.peer.NodeSecrets;
import io.callswitch.transport.peer.PeerCredentials;
import io.callswitch.transport.peer.PeerNetwork;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** One process of {@link CommitBenchmark}. It proposes its share of an open-loop load to the groups that it leads. */
final class BenchmarkNode {
    static final int REPLICA_COUNT = 3;
    private static final int GROUP_COUNT = Integer.getInteger("replication.groupCount", 48);
    private static final int ENTRIES_PER_SECOND = Integer.getInteger("replication.entriesPerSecond", 25_000);
    private static final int ROUND_INTERVAL_MICROS = Integer.getInteger("replication.roundIntervalMicros", 0);
    private static final boolean IDLE_AFTER_WARM_UP = Boolean.getBoolean("replication.idleAfterWarmUp");
    private static final int BASE_PORT = Integer.getInteger("replication.basePort", 11_000);
    private static final Duration WARM_UP = Duration.ofSeconds(16);
    private static final Duration MEASUREMENT = Duration.ofSeconds(8);
    private static final ByteString PAYLOAD = ByteString.copyFrom(new byte[150]);

    private final EventLoopScheduler scheduler;
    private final List<TimingStateMachine> leaders = new ArrayList<>();
    private final Histogram latencyMicros = new Histogram(3);
    private double nextProposalMicros;

    private BenchmarkNode(EventLoopScheduler scheduler) {
        this.scheduler = scheduler;
    }

    public static void main(String[] arguments) throws InterruptedException {
        int index = Integer.parseInt(arguments[0]);
        var disk = FileDisk.open(Path.of(arguments[1]));
        WalStorage.format(disk, index + 1L);
        WalStorage.editOffline(
                disk, new SplittableRandom(), StorageSettings.createDefault(), BenchmarkNode::writeGenesis);
        var scheduler = EventLoopScheduler.start("core", 0, ROUND_INTERVAL_MICROS, error -> {
            error.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        var metrics = new SimulatedMetrics();
        var environment = new Environment("node-" + index, scheduler, connectPeers(scheduler, index), disk, metrics);
        var node = new BenchmarkNode(scheduler);
        scheduler.runAndWait(() -> {
            Storage storage = WalStorage.open(environment, StorageSettings.createDefault());
            new RaftReplication(environment, storage, ReplicationSettings.createDefault())
                    .start(log -> node.new TimingStateMachine(log));
        });
        Thread.sleep(WARM_UP);
        if (IDLE_AFTER_WARM_UP) {
            scheduler.runAndWait(
                    () -> node.nextProposalMicros += Duration.ofHours(1).toMillis() * 1e3);
            Thread.sleep(Duration.ofSeconds(3));
        }
        scheduler.runAndWait(node.latencyMicros::reset);
        long startCpuMillis = getCpuMillis();
        Thread.sleep(MEASUREMENT);
        double cores = (double) (getCpuMillis() - startCpuMillis) / MEASUREMENT.toMillis();
        Histogram result = scheduler.callAndWait(node.latencyMicros::copy);
        System.out.printf(
                "node-%d: %d entries/s, p50 %d us, p99 %d us, %.3f cores, %.0f elections, %.0f rewinds%n",
                index,
                result.getTotalCount() / MEASUREMENT.toSeconds(),
                result.getValueAtPercentile(50),
                result.getValueAtPercentile(99),
                cores,
                scheduler.callAndWait(() -> metrics.getValue("elections")),
                scheduler.callAndWait(() -> metrics.getValue("append_rewinds")));
        // The other processes may have started later, and still need this one.
        Thread.sleep(Duration.ofSeconds(1));
        System.exit(0);
    }

    private static void writeGenesis(Storage storage) {
        for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
            var members = IntStream.range(groupId, groupId + REPLICA_COUNT)
                    .mapToObj(i -> new GroupGenesis.Member("node-" + i % REPLICA_COUNT, i % REPLICA_COUNT + 1L, true))
                    .toList();
            GroupGenesis.writeGroup(storage, groupId, members, null);
        }
    }

    private static PeerNetwork connectPeers(EventLoopScheduler scheduler, int index) {
        var credentials = new PeerCredentials(
                "node-" + index, "benchmark", new NodeSecrets("benchmark", "benchmark", Map.of()), null);
        var network = new PeerNetwork(scheduler, credentials, NetworkSettings.createDefault(), Map.of());
        network.listen(new HostPort("127.0.0.1", BASE_PORT + index));
        scheduler.runAndWait(() ->
                IntStream.range(0, index).forEach(i -> network.addPeer("node-" + i, "127.0.0.1:" + (BASE_PORT + i))));
        return network;
    }

    private static long getCpuMillis() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    }

    private void proposeDueEntries() {
        long nowMicros = scheduler.getMonotonicMicros();
        while (nextProposalMicros <= nowMicros && !leaders.isEmpty()) {
            TimingStateMachine leader = leaders.get(scheduler.getRandom().nextInt(leaders.size()));
            if (!leader.log.canPropose()) {
                break;
            }
            leader.scheduledMicros.enqueue((long) nextProposalMicros);
            leader.log.propose(PAYLOAD);
            nextProposalMicros += scheduler.getRandom().nextExponential() * 1e6 * REPLICA_COUNT / ENTRIES_PER_SECOND;
        }
        if (ROUND_INTERVAL_MICROS == 0 || nextProposalMicros - nowMicros > ROUND_INTERVAL_MICROS) {
            scheduler.schedule(Math.max(100, (long) nextProposalMicros - nowMicros), this::proposeDueEntries);
        } else {
            // Like a client's socket, the generator wakes nothing between rounds.
            scheduler.runAtRoundEnd(() -> scheduler.runAtRoundStart(this::proposeDueEntries));
        }
    }

    /** Records the time from each proposal's scheduled time until it is applied. */
    private final class TimingStateMachine implements StateMachine {
        final ReplicatedLog log;
        final LongArrayFIFOQueue scheduledMicros = new LongArrayFIFOQueue();

        TimingStateMachine(ReplicatedLog log) {
            this.log = log;
        }

        @Override
        public void applyEntry(long index, long term, ByteString payload) {
            if (log.isLeader()) {
                latencyMicros.recordValue(scheduler.getMonotonicMicros() - scheduledMicros.dequeueLong());
            }
        }

        @Override
        public Supplier<ByteString> captureSnapshot() {
            return () -> PAYLOAD;
        }

        @Override
        public void restoreSnapshot(long index, ByteString content) {}

        @Override
        public void onLeadershipAcquired(long term) {
            leaders.add(this);
            if (nextProposalMicros == 0 && ENTRIES_PER_SECOND > 0) {
                nextProposalMicros = (double) scheduler.getMonotonicMicros();
                scheduler.execute(BenchmarkNode.this::proposeDueEntries);
            }
        }

        @Override
        public void onLeadershipLost() {
            leaders.remove(this);
            scheduledMicros.clear();
        }
    }
}
