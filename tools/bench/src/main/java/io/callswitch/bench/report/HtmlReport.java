package io.callswitch.bench.report;

import io.callswitch.bench.report.BenchResult.Second;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** Formats a run as one self-contained page with plots over time. */
public final class HtmlReport {
    private static final int WIDTH = 900;
    private static final int HEIGHT = 260;
    private static final int TIME_TICK_COUNT = 10;

    private final BenchResult result;
    private final Formatter html = new Formatter(Locale.ROOT);
    private final int lastSecond;

    private record Series(String label, String color, ToDoubleFunction<Second> value) {}

    private HtmlReport(BenchResult result) {
        this.result = result;
        lastSecond = result.timeline().stream().mapToInt(Second::second).max().orElse(0) + 1;
    }

    public static String formatResult(BenchResult result) {
        return new HtmlReport(result).formatPage();
    }

    private String formatPage() {
        html.format(
                "<!doctype html><html lang='en'><meta charset='utf-8'><title>callswitch bench: %s</title>%n",
                escapeText(result.workload()));
        html.format(
                "<style>body{font:14px sans-serif;max-width:1000px;margin:2em auto}svg{font-size:11px}</style><h1>%s</h1>%n",
                escapeText(result.workload()));
        formatPlot(
                "Latency in ms, by scheduled time",
                List.of(
                        new Series(
                                "max", "#c44e52", second -> second.latencyMs().max()),
                        new Series(
                                "p99", "#dd8452", second -> second.latencyMs().p99()),
                        new Series(
                                "p50", "#4c72b0", second -> second.latencyMs().p50())));
        formatPlot(
                "Load",
                List.of(
                        new Series("events/s", "#4c72b0", second -> (double) second.events()),
                        new Series("live calls", "#55a868", Second::liveCalls)));
        return html.format("<pre>%s</pre></html>%n", escapeText(TextReport.formatResult(result)))
                .toString();
    }

    /** The vertical axis is logarithmic from 1, so that a stall and the normal level are both readable. */
    private void formatPlot(String title, List<Series> allSeries) {
        double maxValue = allSeries.stream()
                .flatMapToDouble(series -> result.timeline().stream().mapToDouble(series.value()))
                .max()
                .orElse(0);
        int decadeCount = (int) Math.ceil(Math.log10(Math.max(10, maxValue)));
        html.format("<h2>%s</h2><p>", title);
        allSeries.forEach(series -> html.format("<b style='color:%s'>%s</b> ", series.color(), series.label()));
        html.format("(the warm-up is shaded)</p><svg role='img' viewBox='-70 -10 %d %d'>%n", WIDTH + 100, HEIGHT + 35);
        formatAxes(decadeCount);
        for (Series series : allSeries) {
            html.format("<polyline fill='none' stroke-width='1.5' stroke='%s' points='", series.color());
            result.timeline()
                    .forEach(second -> html.format(
                            "%.1f,%.1f ",
                            toX(second.second() + 0.5), toY(series.value().applyAsDouble(second), decadeCount)));
            html.format("'/>%n");
        }
        result.faults()
                .forEach(fault -> html.format(
                        "<g transform='translate(%.1f)'><path d='M0 0V%d' stroke='#555' stroke-dasharray='3'/><text transform='rotate(90)' y='-3'>%s</text></g>%n",
                        toX(fault.startSeconds()), HEIGHT, escapeText(fault.type() + " " + fault.target())));
        html.format("</svg>%n");
    }

    private void formatAxes(int decadeCount) {
        int firstMeasuredSecond = result.timeline().stream()
                .filter(Second::measured)
                .mapToInt(Second::second)
                .min()
                .orElse(0);
        html.format("<rect width='%.1f' height='%d' fill='#f2f2f2'/>%n", toX(firstMeasuredSecond), HEIGHT);
        for (int decade = 0; decade <= decadeCount; decade++) {
            double value = Math.pow(10, decade);
            html.format(
                    "<g transform='translate(0 %.1f)'><path d='M0 0H%d' stroke='#ccc'/><text x='-6' y='4' text-anchor='end'>%,.0f</text></g>%n",
                    toY(value, decadeCount), WIDTH, value);
        }
        for (int second = 0; second <= lastSecond; second += Math.ceilDiv(lastSecond, TIME_TICK_COUNT)) {
            html.format("<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>%n", toX(second), HEIGHT + 16, second);
        }
    }

    private double toX(double seconds) {
        return WIDTH * seconds / lastSecond;
    }

    private static double toY(double value, int decadeCount) {
        return HEIGHT * (1 - Math.log10(Math.max(1, value)) / decadeCount);
    }

    private static String escapeText(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;");
    }
}
