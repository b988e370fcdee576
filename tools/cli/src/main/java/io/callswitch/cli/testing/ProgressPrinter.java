package io.callswitch.cli.testing;

import io.callswitch.bench.BenchListener;
import io.callswitch.bench.report.BenchResult;
import io.callswitch.bench.report.TextReport;
import java.io.PrintWriter;

/** Prints a run's stages, faults and seconds. */
public record ProgressPrinter(PrintWriter writer) implements BenchListener {
    @Override
    public void onStatus(String message) {
        writer.println(message);
    }

    @Override
    public void onSecond(BenchResult.Second second) {
        writer.println(TextReport.formatSecond(second));
    }
}
