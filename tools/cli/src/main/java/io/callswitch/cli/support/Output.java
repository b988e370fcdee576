package io.callswitch.cli.support;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** A command's results on standard output, as text or JSON, and its progress on standard error. */
public final class Output {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

    @Spec
    private CommandSpec spec;

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    public boolean isJson() {
        return json;
    }

    /** Prints one line. Control characters are escaped, so that a caller's text cannot drive the terminal. */
    public void printLine(String line) {
        spec.commandLine().getOut().println(escapeControlCharacters(line));
    }

    /** Throws if a write to standard output has failed, as on a full disk or a closed pipe. */
    public void requireWritten() {
        requireWritten(spec.commandLine());
    }

    public static void requireWritten(CommandLine commandLine) {
        if (commandLine.getOut().checkError()) {
            throw new CommandException("cannot write to standard output.");
        }
    }

    public void printResult(JsonNode result, String text) {
        printLine(json ? result.toString() : text);
    }

    public static String formatValue(JsonNode value) {
        if (value.isNull() || value.isMissingNode()) {
            return "none";
        }
        return value.isArray()
                ? value.valueStream().map(JsonNode::asString).collect(Collectors.joining(","))
                : value.asString();
    }

    /** Prints the {@code fields} of each of {@code objects} in left-aligned columns. */
    public void printTable(List<String> header, List<String> fields, JsonNode objects) {
        List<List<String>> rows = new ArrayList<>(List.of(header));
        objects.forEach(object -> rows.add(
                fields.stream().map(field -> formatValue(object.path(field))).toList()));
        StringBuilder format = new StringBuilder();
        for (int column = 0; column < rows.getFirst().size(); column++) {
            int index = column;
            format.append("%-")
                    .append(rows.stream()
                                    .mapToInt(row -> row.get(index).length())
                                    .max()
                                    .orElseThrow()
                            + 2)
                    .append('s');
        }
        rows.forEach(row -> printLine(format.toString().formatted(row.toArray()).stripTrailing()));
    }

    public void printProgress(String line) {
        spec.commandLine().getErr().println(escapeControlCharacters(line));
    }

    /** Waits for {@code operation}, and prints {@code progress} every second meanwhile. */
    public <T> T waitWithProgress(CompletableFuture<T> operation, Supplier<String> progress) {
        while (!operation
                .handle((_, _) -> true)
                .completeOnTimeout(false, PROGRESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                .join()) {
            printProgress(progress.get());
        }
        return operation.join();
    }

    private static String escapeControlCharacters(String text) {
        return CONTROL_CHARACTER
                .matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(
                        "\\u%04x".formatted((int) match.group().charAt(0))));
    }
}
