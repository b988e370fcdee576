package io.callswitch.comparison;

import io.callswitch.cli.Main;
import io.callswitch.cli.support.ErrorPrinter;
import io.callswitch.comparison.feed.FeedBenchmark;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;

/** The command line with the benchmarks that only a source checkout has: {@code bench compare} and {@code bench feed}. */
public final class CheckoutMain {
    private CheckoutMain() {}

    public static void main(String[] arguments) {
        Path root = Path.of(System.getProperty("callswitch.root", "."));
        System.exit(createCommandLine(
                        root.resolve("tools/comparison/tunings.yaml"),
                        List.of(root.resolve("callswitch").toString()))
                .execute(arguments));
    }

    static CommandLine createCommandLine(Path defaultTuningsFile, List<String> callswitchCommand) {
        CommandLine commandLine = Main.createCommandLine();
        Objects.requireNonNull(commandLine.getSubcommands().get("bench"))
                .addSubcommand(new ComparePeersCommand(defaultTuningsFile, callswitchCommand))
                .addSubcommand(new FeedBenchmark());
        // A setting applies only to the subcommands that exist when it is set.
        return commandLine.setCaseInsensitiveEnumValuesAllowed(true).setExecutionExceptionHandler(new ErrorPrinter());
    }
}
