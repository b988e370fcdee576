package io.callswitch.cli.testing;

import io.callswitch.bench.LocalRun;
import io.callswitch.bench.paths.PathBenchmark;
import io.callswitch.bench.report.JsonReport;
import io.callswitch.cli.support.CommandException;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.launcher.FaultTargets;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs {@link PathBenchmark}. */
@Command(
        name = "paths",
        sortOptions = false,
        description = "Time snapshots, journals, catch-up, conferences and restarts on a new local cluster.")
final class PathsCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Option(names = "--scale", paramLabel = "N", description = "Multiplies the size of each path, from 1 to 99.")
    private int scale = 1;

    @Option(
            names = "--consumer",
            paramLabel = "COMMAND",
            showDefaultValue = Visibility.NEVER,
            description =
                    "Also time this shell command's catch-up. It gets two more arguments: the path of cluster.json and the last offset to read.")
    private List<String> consumerCommands = new ArrayList<>();

    @Mixin
    private JsonOutput output = new JsonOutput();

    @Mixin
    private NewClusterOptions newCluster = new NewClusterOptions();

    @Override
    public void run() {
        BenchCommand.refuseParentOptions(spec);
        if (scale < 1 || scale > 99) {
            throw new CommandException("--scale must be from 1 to 99, but is " + scale + ".");
        }
        output.checkFile();
        var target = newCluster.createTarget(ClusterPlan.createLocal(3, 3, newCluster.getBasePort()), List.of());
        try (var run = new LocalRun(
                target,
                FaultTargets.NONE,
                new ProgressPrinter(spec.commandLine().getErr()))) {
            output.writeJson(JsonReport.formatResult(PathBenchmark.timePaths(
                    run, scale, consumerCommands, spec.commandLine().getOut())));
            run.setPassed(true);
        }
    }
}
