package io.callswitch.launcher;

import io.callswitch.server.NodeMain;
import io.callswitch.server.config.NodeRole;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** The command lines of a cluster's processes, on this process's JDK. */
public final class JvmCommands {
    private static final String OPTIONS_RESOURCE = "node-jvm.options";
    private static final String TOOL_CLASS_PATH = System.getProperty("java.class.path");

    /** The {@code callswitch} script sets this property to the server's jar. Maven's tests run before that jar exists. */
    static final String SERVER_JAR_PROPERTY = "callswitch.node.class.path";

    private static final String NODE_CLASS_PATH = System.getProperty(SERVER_JAR_PROPERTY, TOOL_CLASS_PATH);

    /** The switch nodes divide the calls, and so this heap size, among themselves. */
    private static final int TOTAL_SWITCH_HEAP_MIB = 6144;

    private static final int MIN_HEAP_MIB = 384;
    private static final int MAX_SWITCH_HEAP_MIB = 2048;
    private static final int FEED_REPLICA_HEAP_MIB = 1024;

    private JvmCommands() {}

    /** Returns the initial content of {@link ClusterDirectory#getJvmOptionsFile}. */
    static String formatOptionsFile(List<NodeRole> roles, int switchCount, double heapScale) {
        int heapMib = roles.equals(List.of(NodeRole.SWITCH))
                ? Math.min(TOTAL_SWITCH_HEAP_MIB / switchCount, MAX_SWITCH_HEAP_MIB)
                : FEED_REPLICA_HEAP_MIB;
        return """
            # This node's JVM options. Growing the heap delays requests, so -Xms should cover the peak. See docs/operators/sizing.md.
            -Xms%dm
            """.formatted(Math.max(MIN_HEAP_MIB, Math.round(heapScale * heapMib)));
    }

    /** {@code jvmOptions} come last, so they override the defaults. */
    static List<String> createNodeCommand(List<Path> configFiles, List<String> jvmOptions) {
        List<String> options = new ArrayList<>(jvmOptions);
        AotCache.findOption().ifPresent(options::addFirst);
        return createCommand(NODE_CLASS_PATH, NodeMain.class, options, configFiles);
    }

    /** Runs {@code mainClass} with a node's class path and options. */
    static List<String> createServerCommand(Class<?> mainClass, List<String> jvmOptions) {
        return createCommand(NODE_CLASS_PATH, mainClass, jvmOptions, List.of());
    }

    static List<String> createPhonesCommand(List<Path> configFiles) {
        return createCommand(TOOL_CLASS_PATH, PhonesMain.class, List.of(), configFiles);
    }

    private static List<String> createCommand(
            String classPath, Class<?> mainClass, List<String> jvmOptions, List<Path> configFiles) {
        List<String> options = new ArrayList<>(readCommonOptions());
        options.addAll(jvmOptions);
        return createJavaCommand(
                classPath,
                options,
                mainClass.getName(),
                configFiles.stream()
                        .map(file -> file.toAbsolutePath().toString())
                        .toList());
    }

    public static List<String> createJavaCommand(List<String> jvmOptions, String mainClass, List<String> arguments) {
        return createJavaCommand(TOOL_CLASS_PATH, jvmOptions, mainClass, arguments);
    }

    private static List<String> createJavaCommand(
            String classPath, List<String> jvmOptions, String mainClass, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", toAbsoluteClassPath(classPath), mainClass));
        command.addAll(arguments);
        return command;
    }

    private static List<String> readCommonOptions() {
        try (InputStream input = Objects.requireNonNull(NodeMain.class.getResourceAsStream(OPTIONS_RESOURCE))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static String toAbsoluteClassPath(String classPath) {
        return Arrays.stream(classPath.split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
