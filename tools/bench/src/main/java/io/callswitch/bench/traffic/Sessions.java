package io.callswitch.bench.traffic;

import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.workload.Activity;
import io.callswitch.bench.workload.Flow;
import io.callswitch.bench.workload.Phase;
import io.callswitch.bench.workload.Step;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** One generator thread's share of the sessions: their arrivals, conversations and activities. */
final class Sessions {

    private final TrafficPlan plan;
    private final double share;
    private final StepRunner runner;
    private final Timers timers;
    private final RandomValues values;
    private final double[] conversationSecondsByPhase;
    private @Nullable OtherSites otherSites;
    private final WeightedPool<Session> idleSessions;
    private int unfilledCount;
    private long warmUpStartMicros;
    private double surgeSessionRate;

    /** {@code share} is this thread's fraction of all traffic. */
    Sessions(TrafficPlan plan, double share, StepRunner runner) {
        this.plan = plan;
        this.share = share;
        this.runner = runner;
        timers = runner.timers();
        values = runner.random();
        conversationSecondsByPhase = plan.workload().phases().stream()
                .mapToDouble(plan::getMeanConversationSeconds)
                .toArray();
        double sigma = plan.workload().distributions().activitySigma();
        idleSessions = new WeightedPool<>(Math.exp(3 * sigma - sigma * sigma / 2));
    }

    /** Must precede the first session. */
    void setOtherSites(OtherSites otherSites) {
        this.otherSites = otherSites;
    }

    /** Sets up, evenly over the fill time, the conversations that are in progress when the first phase is steady. */
    void startFill() {
        Phase phase = plan.workload().phases().getFirst();
        List<String> names = phase.flowsPerSecond().keySet().stream()
                .filter(name -> plan.getFlow(name).hasConversation())
                .toList();
        var flows = new WeightedChoice(names.stream().mapToDouble(name -> plan.getFlowRate(phase, name)));
        unfilledCount = (int) Math.round(plan.getConversationRate(phase) * conversationSecondsByPhase[0] * share);
        long fillStartMicros = timers.getMicros();
        for (int index = 0; index < unfilledCount; index++) {
            var session = new Session(plan.getFlow(names.get(flows.drawIndex(values.random))));
            long startMicros =
                    fillStartMicros + RunClock.toMicros(plan.workload().fillSeconds() * index / unfilledCount);
            runner.runSteps(session.flow.setup(), session.variables, startMicros, succeeded -> {
                unfilledCount--;
                session.continueConversation(succeeded);
            });
        }
    }

    int getUnfilledCount() {
        return unfilledCount;
    }

    /** Starts the arrivals. The filled conversations get residual lengths, so every rate is steady from the start. */
    void startArrivals(long startMicros) {
        warmUpStartMicros = startMicros;
        idleSessions
                .streamItems()
                .forEach(session -> session.scheduleTeardown(
                        startMicros + RunClock.toMicros(values.drawResidualDuration(conversationSecondsByPhase[0]))));
        plan.workload()
                .flows()
                .forEach((name, flow) ->
                        startProcess(phase -> plan.getFlowRate(phase, name), micros -> startSession(flow, micros)));
        plan.workload()
                .activities()
                .forEach((name, activity) -> startProcess(
                        phase -> plan.getActivityRate(phase, name), micros -> startActivity(activity, micros)));
    }

    /** Adds sessions of {@code flow} that offer {@code eventRate} in all generators together. A rate of 0 ends them. */
    void setSurgeRate(Flow flow, double eventRate) {
        boolean starting = surgeSessionRate == 0;
        surgeSessionRate = eventRate * share / Step.countEvents(flow.getAllSteps());
        if (starting) {
            RandomGenerator random = values.random.split();
            PrimitiveIterator.OfDouble arrivals = DoubleStream.iterate(
                            getElapsedSeconds(), seconds -> seconds + random.nextExponential() / surgeSessionRate)
                    .iterator();
            scheduleArrival(arrivals::nextDouble, micros -> startSession(flow, micros));
        }
    }

    /** Returns the time since the start of the warm-up. */
    double getElapsedSeconds() {
        return (timers.getMicros() - warmUpStartMicros) / 1e6;
    }

    private void startProcess(ToDoubleFunction<Phase> rate, LongConsumer onArrival) {
        var arrivals = new PoissonArrivals(plan, values.random.split(), phase -> rate.applyAsDouble(phase) * share);
        scheduleArrival(arrivals::drawNextSeconds, onArrival);
    }

    /** Starts every arrival that is already due, so that a late thread never lowers the rate. */
    private void scheduleArrival(DoubleSupplier arrivals, LongConsumer onArrival) {
        long nowMicros = timers.getMicros();
        for (double seconds = arrivals.getAsDouble(); Double.isFinite(seconds); seconds = arrivals.getAsDouble()) {
            long micros = warmUpStartMicros + RunClock.toMicros(seconds);
            if (micros > nowMicros) {
                timers.scheduleAt(micros, () -> {
                    onArrival.accept(micros);
                    scheduleArrival(arrivals, onArrival);
                });
                return;
            }
            onArrival.accept(micros);
        }
    }

    private void startSession(Flow flow, long micros) {
        double meanSeconds = conversationSecondsByPhase[plan.findPhaseIndex((micros - warmUpStartMicros) / 1e6)];
        var session = new Session(flow);
        runner.runArrival(flow.setup(), session.variables, micros, succeeded -> {
            if (succeeded && flow.hasConversation()) {
                session.continueConversation(true);
                session.scheduleTeardown(timers.getMicros() + RunClock.toMicros(values.drawDuration(meanSeconds)));
            }
        });
    }

    private void startActivity(Activity activity, long micros) {
        if (idleSessions.isEmpty()) {
            runner.statistics().selectByTime(runner.clock(), micros).recordSkippedActivity();
            return;
        }
        Session session = idleSessions.drawItem(values.random);
        idleSessions.removeItem(session);
        runner.runSteps(activity.steps(), session.variables, micros, session::continueConversation);
    }

    /** One customer. It is idle while it is in its conversation and runs no activity. A failed step abandons it. */
    private final class Session extends WeightedPool.Item {
        private final Flow flow;
        private final Variables variables;
        private boolean teardownDue;

        Session(Flow flow) {
            super(values.drawLognormal(1, plan.workload().distributions().activitySigma()));
            this.flow = flow;
            variables = new Variables(values, flow);
        }

        void continueConversation(boolean succeeded) {
            if (succeeded && teardownDue) {
                startTeardown(timers.getMicros());
            } else if (succeeded) {
                idleSessions.addItem(this);
            }
        }

        void scheduleTeardown(long micros) {
            timers.scheduleAt(micros, () -> {
                teardownDue = true;
                if (isInPool()) {
                    idleSessions.removeItem(this);
                    startTeardown(micros);
                }
            });
        }

        private void startTeardown(long micros) {
            Objects.requireNonNull(otherSites).runTeardown(flow, variables, micros);
        }
    }
}
