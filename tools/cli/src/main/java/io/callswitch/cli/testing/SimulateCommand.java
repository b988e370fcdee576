package io.callswitch.cli.testing;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.callswitch.simulation.SeedResult;
import io.callswitch.simulation.SimulationReport;
import io.callswitch.simulation.SimulationRunner;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs seeds of the deterministic simulation. */
@Command(
        name = "simulate",
        description = {
            "Run simulated clusters under random faults, and check every promise.",
            "A seed replays exactly. Exits with 1 if any seed fails."
        })
public final class SimulateCommand implements Callable<Integer> {
    private static final int RUNS_PER_PROGRESS_LINE = 50;

    @Spec
    private CommandSpec spec;

    @Option(names = "--seed", paramLabel = "N", description = "The first seed.")
    private long firstSeed = 1;

    @Option(names = "--runs", paramLabel = "N", description = "The number of consecutive seeds.")
    private long runCount = 1;

    @Option(names = "--threads", paramLabel = "N", description = "The number of seeds that run at once.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--trace", description = "Print each seed's faults, final node states and trace hash.")
    private boolean trace;

    private long finishedCount;

    @Override
    public Integer call() {
        if (runCount < 1 || threadCount < 1) {
            throw new ParameterException(spec.commandLine(), "--runs and --threads must be at least 1.");
        }
        // Injected faults make the nodes log warnings and errors all the time.
        ((Logger) LoggerFactory.getLogger("io.callswitch")).setLevel(Level.OFF);
        SimulationReport report = SimulationRunner.runSeeds(firstSeed, runCount, threadCount, this::printResult);
        PrintWriter output = spec.commandLine().getOut();
        output.println(report.formatPaths());
        output.println(report.formatSummary());
        if (report.getFailedSeeds().isEmpty()) {
            return ExitCode.OK;
        }
        output.println("Failed seeds: " + report.getFailedSeeds());
        output.println("Replay one with: ./callswitch simulate --trace --seed "
                + report.getFailedSeeds().getFirst());
        return ExitCode.SOFTWARE;
    }

    private void printResult(SeedResult result) {
        PrintWriter output = spec.commandLine().getOut();
        if (trace) {
            result.trace().forEach(output::println);
            output.printf("Seed %d has the trace hash %016x.%n", result.seed(), result.traceHash());
        }
        Throwable failure = result.failure();
        if (failure != null) {
            output.println("Seed " + result.seed() + " failed: " + failure.getMessage());
            if (trace) {
                failure.printStackTrace(output);
            }
        }
        if (++finishedCount % RUNS_PER_PROGRESS_LINE == 0) {
            spec.commandLine().getErr().println(finishedCount + " of " + runCount + " seeds finished");
        }
    }
}
