package io.callswitch.cli.testing;

import io.callswitch.bench.report.BenchResult;
import io.callswitch.bench.report.HtmlReport;
import io.callswitch.bench.report.TextReport;
import io.callswitch.cli.support.CommandException;
import io.callswitch.transport.disk.FileOperations;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where a workload's result goes. */
final class ResultOutput {
    @Option(names = "--json", paramLabel = "FILE", description = "Write the result as JSON.")
    private @Nullable Path jsonFile;

    @Option(
            names = "--report",
            paramLabel = "FILE",
            description = "Write an HTML report with plots of latency over time.")
    private @Nullable Path reportFile;

    /** Refuses a wrong path before the run, whose result would otherwise be lost. */
    static void checkWritable(@Nullable Path file) {
        if (file != null
                && (Files.isDirectory(file)
                        || !Files.isWritable(Files.exists(file) ? file : file.resolveSibling(".")))) {
            throw new CommandException("Cannot write " + file + ". Name a file in a writable directory that exists.");
        }
    }

    void checkFiles() {
        checkWritable(jsonFile);
        checkWritable(reportFile);
    }

    /** Returns the command's exit status. */
    int writeResult(BenchResult result, PrintWriter out) {
        out.printf("%s", TextReport.formatResult(result));
        writeFile(jsonFile, result.toJson());
        writeFile(reportFile, HtmlReport.formatResult(result));
        return result.passed() ? 0 : 1;
    }

    private static void writeFile(@Nullable Path file, String content) {
        if (file != null) {
            FileOperations.runUnchecked("write", file, () -> Files.writeString(file, content));
        }
    }
}
