package io.callswitch.cli.testing;

import io.callswitch.bench.report.BenchResult;
import io.callswitch.bench.report.ResultMerger;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Gives one verdict on a run with several generators. */
@Command(
        name = "merge-results",
        description = "Combine the results of all partitions of a 'bench' run. Exits with 1 unless each one passed.")
public final class MergeResultsCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ResultOutput output = new ResultOutput();

    @Parameters(paramLabel = "RESULT", arity = "1..*", description = "The --json file of each partition.")
    private List<Path> resultFiles;

    @Override
    public Integer call() {
        output.checkFiles();
        return output.writeResult(
                ResultMerger.mergeResults(
                        resultFiles.stream().map(BenchResult::readFile).toList()),
                spec.commandLine().getOut());
    }
}
