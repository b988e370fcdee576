package io.callswitch.cli.testing;

import io.callswitch.bench.report.BenchResult;
import io.callswitch.bench.report.HtmlReport;
import io.callswitch.bench.report.TextReport;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say where a workload's result goes. */
final class ResultOutput {
    @Mixin
    private JsonOutput json = new JsonOutput();

    @Option(
            names = "--report",
            paramLabel = "FILE",
            description = "Write an HTML report with plots of latency over time.")
    private @Nullable Path reportFile;

    @Option(
            names = "--enforce-limits",
            description = "Also exit with 1 if the run misses one of the workload's limits.")
    private boolean enforceLimits;

    void checkFiles() {
        json.checkFile();
        JsonOutput.checkWritable(reportFile);
    }

    /** Returns the command's exit status. */
    int writeResult(BenchResult result, PrintWriter out) {
        out.printf("%s", TextReport.formatResult(result));
        json.writeJson(result.toJson());
        JsonOutput.writeFile(reportFile, HtmlReport.formatResult(result));
        return result.passed() && !(enforceLimits && result.getMissedLimitCount() > 0) ? 0 : 1;
    }
}
