package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.GATEWAY;
import static io.callswitch.shard.TestCluster.SECOND;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.replication.ReplicationSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One application's commands to {@code targetId}, or its new calls if that is empty, at a fixed rate. */
final class RequestFlow {
    static final long STEP_MICROS = 10_000;

    /** The failures with the code {@code overloaded}. */
    final List<Problem> refusals = new ArrayList<>();

    /** Every other failure. */
    final List<Problem> errors = new ArrayList<>();

    final List<CommandResult> results = new ArrayList<>();
    /** Of the requests that succeeded, from their first attempt. */
    final LongSummaryStatistics latencyMicros = new LongSummaryStatistics();

    private final TestCluster cluster;
    private final String application;
    private final String targetId;
    private final int rate;
    private final Supplier<Command.Builder> createCommand;
    private boolean retrying;
    private long stepCount;

    RequestFlow(
            TestCluster cluster,
            String application,
            String targetId,
            int rate,
            Supplier<Command.Builder> createCommand) {
        this.cluster = cluster;
        this.application = application;
        this.targetId = targetId;
        this.rate = rate;
        this.createCommand = createCommand;
    }

    /** Returns a cluster of format 4 whose processes count as warm, and whose owners' first credit has expired. */
    static TestCluster createWarmCluster(long targetDelayMicros) {
        ShardSettings defaults = ShardSettings.createDefault();
        var settings = new ShardSettings(
                defaults.tickMicros(),
                defaults.resendMicros(),
                defaults.offlineTimeoutMicros(),
                defaults.unknownTimeoutMicros(),
                defaults.lockTimeoutMicros(),
                defaults.maintenanceMicros(),
                defaults.applyDelayMicros(),
                defaults.retention(),
                defaults.limits(),
                new ShardSettings.Overload(targetDelayMicros, /* coldTargetFactor= */ 0));
        var cluster = new TestCluster(1, settings, ReplicationSettings.createDefault());
        TestCluster.NODE_IDS.forEach(id -> cluster.getNode(id).formats.raiseActiveFormat(4));
        cluster.runFor(8 * SECOND);
        return cluster;
    }

    /** Runs {@code flows} for {@code seconds}. The last requests' results may come later. */
    static void runFlows(double seconds, RequestFlow... flows) {
        for (long step = 0; step < Math.round(seconds * SECOND / STEP_MICROS); step++) {
            Stream.of(flows).forEach(RequestFlow::sendRequests);
            flows[0].cluster.runFor(STEP_MICROS);
        }
    }

    /** From now on, a refused request is repeated after its delay and a jitter, as by an SDK. */
    RequestFlow enableRetries() {
        retrying = true;
        return this;
    }

    /** Sends the requests of one step. */
    void sendRequests() {
        long sentCount = rate * stepCount * STEP_MICROS / SECOND;
        stepCount++;
        for (; sentCount < rate * stepCount * STEP_MICROS / SECOND; sentCount++) {
            sendRequest(createCommand.get().build(), cluster.simulation.getNowMicros());
        }
    }

    private void sendRequest(Command command, long startMicros) {
        CallRequests requests = cluster.getNode(GATEWAY).requests;
        if (targetId.isEmpty()) {
            requests.createCall(application, command, result -> handleResult(command, startMicros, result));
        } else {
            requests.sendCommand(application, targetId, command, result -> handleResult(command, startMicros, result));
        }
    }

    private void handleResult(Command command, long startMicros, Result<CommandResult> result) {
        if (result instanceof Result.Success<CommandResult>(CommandResult value)) {
            results.add(value);
            latencyMicros.accept(cluster.simulation.getNowMicros() - startMicros);
        } else if (result instanceof Result.Failure<CommandResult>(Problem problem)
                && problem.code() == ErrorCode.OVERLOADED) {
            refusals.add(problem);
            if (retrying) {
                long jitterMicros = cluster.simulation.getRandom().nextLong(SECOND / 5);
                cluster.simulation.schedule(
                        problem.retryAfterMillis() * 1000L + jitterMicros, () -> sendRequest(command, startMicros));
            }
        } else if (result instanceof Result.Failure<CommandResult>(Problem problem)) {
            errors.add(problem);
        }
    }
}
