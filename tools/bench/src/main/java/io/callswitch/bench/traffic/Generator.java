package io.callswitch.bench.traffic;

import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.cluster.TenantClients;
import io.callswitch.bench.measurement.MeasuredOnly;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.workload.Workload;
import io.callswitch.checker.Checker;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.RequestIds;
import io.callswitch.launcher.TrunkRuntime;
import io.callswitch.protocol.Tenants;
import io.callswitch.transport.EventLoopScheduler;
import java.util.Iterator;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** One thread's client, trunk and sessions. They share its event loop, so an action needs no thread hand-off. */
final class Generator {
    private static final int CONCURRENT_HANGUP_COUNT = 128;

    final EventLoopScheduler scheduler;
    final Sessions sessions;
    final OtherSites.Partner partner;
    final TrunkInstances instances;
    private final TrunkRuntime runtime;
    private final TenantClients clients;
    private final StepRunner runner;

    /** What all generators of a site share. */
    record Context(
            TargetCluster cluster, TrafficPlan plan, RunClock clock, Checker checker, String site, int threadCount) {}

    /** Must run on the scheduler of {@code runtime}, as must every method but {@link #close}. */
    Generator(Context context, TrunkRuntime runtime, String trunkName, SplittableRandom random) {
        this.runtime = runtime;
        scheduler = runtime.getScheduler();
        Workload workload = context.plan().workload();
        var entryNodes = new EntryNodeSelector(
                WeightedChoice.createZipf(
                        context.cluster().getEntryNodeCount(),
                        context.cluster().listEntryNodeIndexes(context.site()),
                        workload.distributions().entryNodeExponent()),
                random);
        clients = new TenantClients(
                workload,
                () -> context.cluster()
                        .configureClient(scheduler, workload.retries(), context.site())
                        .commandTransport(workload.commandTransport())
                        .nodeSelector(entryNodes)
                        .ownerRouting(workload.ownerRouting())
                        .retryRefusedCalls(workload.retries().callAttempts() == 0));
        runner = new StepRunner(
                context.clock(),
                new Timers(scheduler, context.clock()),
                new RandomValues(context.plan(), random.split()),
                entryNodes,
                new CheckedCommands(scheduler, clients, context.checker(), random, workload),
                new CheckedPhones(runtime, trunkName, context.site(), context.checker()),
                new MeasuredOnly<>(ActionStatistics::new),
                context.plan().partition());
        instances = runner.phones().getInstances();
        sessions = new Sessions(
                context.plan(), context.plan().getOwnShare(context.site()) / context.threadCount(), runner);
        partner = new OtherSites.Partner(
                context.site(), context.plan().getSiteShare(context.site()) / context.threadCount(), scheduler, runner);
    }

    void stopActions() {
        runner.timers().stop();
    }

    int getPendingActionCount() {
        return runner.commands().getPendingCount() + runner.phones().getPendingCount();
    }

    int getLegCount() {
        return runner.phones().getLegCount();
    }

    Optional<String> findLiveCallId(Predicate<String> condition) {
        return runner.phones().streamLiveCallIds().filter(condition).findFirst();
    }

    void hangUpCalls() {

        Iterator<String> callIds = runner.phones().streamLiveCallIds().toList().iterator();
        for (int index = 0; index < CONCURRENT_HANGUP_COUNT; index++) {
            hangUpNextCall(callIds);
        }
    }

    void addStatisticsTo(ActionStatistics total) {
        total.addAll(runner.statistics().getMeasured());
        runner.phones().streamFailures().forEach(total::recordFailure);
        total.recordLostActions(runner.phones().getLostSignalCount());
    }

    String getTrunkName() {
        return runner.phones().getTrunkName();
    }

    void close() {
        scheduler.runAndWait(clients::close);
        runtime.close();
    }

    private void hangUpNextCall(Iterator<String> callIds) {
        if (!callIds.hasNext()) {
            return;
        }
        String callId = callIds.next();
        runner.commands()
                .sendCommand(
                        Tenants.ALL,
                        callId,
                        RequestIds.generateId(),
                        Command.hangup(),
                        _ -> hangUpNextCall(callIds),
                        failure -> {
                            // The directive about a call's end or successor may still have been in flight.
                            if (failure.getCode().equals("call_superseded")) {
                                hangUpNextCall(failure.getSuccessors().iterator());
                            } else if (!failure.getCode().equals("call_ended")) {
                                runner.statistics()
                                        .getMeasured()
                                        .recordFailure("final hangup of " + callId + ": " + failure.getMessage());
                            }
                            scheduler.execute(() -> hangUpNextCall(callIds));
                        });
    }
}
