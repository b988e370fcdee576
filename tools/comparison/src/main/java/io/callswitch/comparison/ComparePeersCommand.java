package io.callswitch.comparison;

import io.callswitch.cli.testing.BenchCommand;
import io.callswitch.cli.testing.JsonOutput;
import io.callswitch.comparison.broker.Tunings;
import io.callswitch.launcher.LaunchException;
import io.callswitch.transport.affinity.ThreadPinning;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command {@code callswitch bench compare}. */
@Command(
        name = "compare",
        description = {
            "Run callswitch, Kafka and NATS JetStream alternately under equal load.",
            "Exits with 1 if a system cannot run, or if callswitch violates a promise."
        },
        sortOptions = false)
final class ComparePeersCommand implements Callable<Integer> {
    private final Path defaultTuningsFile;
    private final List<String> callswitchCommand;

    @Spec
    private CommandSpec spec;

    @Option(names = "--mode", paramLabel = "MODE", description = "latency, rate, failover or sites.")
    private Mode mode = Mode.LATENCY;

    @Option(
            names = "--systems",
            split = ",",
            paramLabel = "NAME",
            showDefaultValue = Visibility.NEVER,
            description = "callswitch and names of tunings. Default: callswitch and the best tunings for the mode.")
    private List<String> systemNames = new ArrayList<>();

    @Option(
            names = "--tunings",
            paramLabel = "FILE",
            showDefaultValue = Visibility.NEVER,
            description = "A file that adds to or overrides tools/comparison/tunings.yaml.")
    private List<Path> tuningsFiles = new ArrayList<>();

    @Option(
            names = {"--repetitions", "--rounds"},
            paramLabel = "N",
            description = "The number of measurements of each system.")
    private int repetitionCount = 3;

    @Option(names = "--scale", paramLabel = "F", description = "Multiplies the load. The rate search starts here.")
    private double scale = 1;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "The time under load before each measurement.")
    private int warmUpSeconds = 30;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured time of each run.")
    private int durationSeconds = 30;

    @Option(names = "--base-port", paramLabel = "PORT", description = "Servers listen on the 20 ports above this one.")
    private int basePort = 7860;

    @Mixin
    private JsonOutput output = new JsonOutput();

    @Option(
            names = "--profile",
            description = "Print the cost per event and the stages' latencies of each callswitch run.")
    private boolean printProfile;

    ComparePeersCommand(Path defaultTuningsFile, List<String> callswitchCommand) {
        this.defaultTuningsFile = defaultTuningsFile;
        this.callswitchCommand = callswitchCommand;
    }

    @Override
    public Integer call() {
        BenchCommand.refuseParentOptions(spec);
        checkRange("--repetitions", repetitionCount, 1, 100);
        checkRange("--scale", scale, RateSearch.MIN_SCALE, RateSearch.MAX_SCALE);
        checkRange("--warm-up", warmUpSeconds, 1, 600);
        checkRange("--duration", durationSeconds, 1, 600);
        checkRange("--base-port", basePort, 1024, 65_000);
        List<SystemUnderTest> systems = createSystems();
        var report = new Report(mode);
        output.checkFile();
        // The peers' clients get the same placement as callswitch's load generator.
        ThreadPinning.start();
        var comparison = new Comparison(mode, systems, run -> {
            spec.commandLine().getErr().println(Report.formatRun(run));
            if (printProfile && run.measurement() != null && run.measurement().serverProfile() != null) {
                spec.commandLine()
                        .getErr()
                        .println(run.measurement().serverProfile().formatTables());
            }
            report.addRun(run);
            output.writeJson(report.formatJson());
        });
        for (int repetition = 1; repetition <= repetitionCount; repetition++) {
            comparison.runRepetition(new RunPlan(repetition, scale, warmUpSeconds, durationSeconds, LeaderFault.NONE));
        }
        spec.commandLine().getOut().printf("%s", report.formatTable());
        return report.hasFailure() ? 1 : 0;
    }

    private List<SystemUnderTest> createSystems() {
        Tunings tunings = Tunings.readFiles(Stream.concat(Stream.of(defaultTuningsFile), tuningsFiles.stream())
                .toList());
        return (systemNames.isEmpty() ? mode.getDefaultSystemNames() : systemNames)
                .stream()
                        .<SystemUnderTest>map(name -> name.equals(CallswitchSystem.NAME)
                                ? new CallswitchSystem(callswitchCommand, basePort)
                                : new PeerSystem(tunings.resolveTuning(name), basePort))
                        .toList();
    }

    private static void checkRange(String option, Number value, Number min, Number max) {
        if (!(min.doubleValue() <= value.doubleValue() && value.doubleValue() <= max.doubleValue())) {
            throw new LaunchException(option + " must be from " + min + " to " + max + ", but is " + value + ".");
        }
    }
}
