package io.callswitch.cli.testing;

import io.callswitch.bench.Bench;
import io.callswitch.bench.BenchOptions;
import io.callswitch.bench.report.BenchResult;
import io.callswitch.bench.report.TextReport;
import io.callswitch.launcher.ClusterPlan;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the {@code demo} workload. */
@Command(
        name = "demo",
        description = "Run calls on a temporary cluster through a drain and a crash, and check every promise.")
public final class DemoCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--base-port", paramLabel = "PORT", description = "The cluster takes the 12 ports above this one.")
    private int basePort = 7800;

    @Override
    public Integer call() {
        PrintWriter out = spec.commandLine().getOut();
        var cluster = new BenchOptions.NewCluster(ClusterPlan.createLocal(3, 3, basePort), null, List.of());
        var options = new BenchOptions(
                "demo",
                cluster,
                /* scale= */ 1,
                /* durationSeconds= */ null,
                /* seed= */ 1,
                /* threadCount= */ 1,
                /* injectFaults= */ true,
                /* historyFile= */ null);
        BenchResult result = Bench.runWorkload(options, new ProgressPrinter(out));
        out.printf("%n%s", TextReport.formatResult(result));
        return result.passed() ? 0 : 1;
    }
}
