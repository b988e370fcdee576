package io.callswitch.bench.traffic;

import io.callswitch.bench.workload.Flow;
import io.callswitch.bench.workload.Step;
import io.callswitch.runtime.Scheduler;
import java.util.List;

/**
 * Runs the {@code other_site} steps of one generator thread's sessions with the client and trunk of another site. The
 * session and its variables pass between the two threads, so only one of them uses those at a time.
 */
final class OtherSites {
    /** A generator thread. {@code weight} is its fraction of the whole workload's sessions. */
    record Partner(String site, double weight, Scheduler scheduler, StepRunner runner) {}

    private final Partner home;
    private final List<Partner> partners;
    private final WeightedChoice choice;

    OtherSites(Partner home, List<Partner> allThreads) {
        this.home = home;
        partners = allThreads.stream()
                .filter(thread -> !thread.site().equals(home.site()))
                .toList();
        choice = new WeightedChoice(partners.stream().mapToDouble(Partner::weight));
    }

    /** Must run on the home thread. */
    void runTeardown(Flow flow, Variables variables, long startMicros) {
        var random = home.runner().random().random;
        if (partners.isEmpty() || flow.otherSiteFraction() == 0 || random.nextDouble() >= flow.otherSiteFraction()) {
            home.runner().runSteps(flow.teardown(), variables, startMicros, _ -> {});
        } else {
            runSteps(flow.teardown(), partners.get(choice.drawIndex(random)), variables, startMicros);
        }
    }

    /** Runs the leading steps that belong to one site, and then the rest. The hand-off counts toward the next latency. */
    private void runSteps(List<Step> steps, Partner partner, Variables variables, long startMicros) {
        boolean otherSite = steps.getFirst().otherSite();
        int count = (int)
                steps.stream().takeWhile(step -> step.otherSite() == otherSite).count();
        Partner thread = otherSite ? partner : home;
        StepRunner runner = thread.runner();
        thread.scheduler().execute(() -> {
            variables.setRandom(runner.random());
            runner.runSteps(steps.subList(0, count), variables, startMicros, succeeded -> {
                if (succeeded && count < steps.size()) {
                    runSteps(
                            steps.subList(count, steps.size()),
                            partner,
                            variables,
                            runner.clock().getMicros());
                }
            });
        });
    }
}
