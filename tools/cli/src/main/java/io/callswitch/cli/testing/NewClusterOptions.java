package io.callswitch.cli.testing;

import io.callswitch.bench.BenchOptions;
import io.callswitch.launcher.ClusterPlan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options of the local cluster that a benchmark starts. */
public final class NewClusterOptions {
    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "Each new node takes the next two ports above this one.")
    private int basePort = 7820;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "Keep a new cluster's files here, not in a temporary directory.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            showDefaultValue = Visibility.NEVER,
            description = "A key of node.yaml, for every new node.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--jvm-option",
            paramLabel = "OPTION",
            showDefaultValue = Visibility.NEVER,
            description = "A JVM option, for every new node.")
    private List<String> jvmOptions = new ArrayList<>();

    public int getBasePort() {
        return basePort;
    }

    /** The user's options override the settings of {@code plan} and {@code defaultJvmOptions}. */
    public BenchOptions.NewCluster createTarget(ClusterPlan plan, List<String> defaultJvmOptions) {
        Map<String, String> allSettings = new LinkedHashMap<>(plan.settings());
        allSettings.putAll(settings);
        return new BenchOptions.NewCluster(
                plan.withSettings(allSettings),
                dataDirectory,
                Stream.concat(defaultJvmOptions.stream(), jvmOptions.stream()).toList());
    }
}
