package io.callswitch.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Measures replication alone, in three processes with real sockets and disks. It runs only when it is named. */
class CommitBenchmark {
    @Test
    void measureCommitLatency(@TempDir Path directory) throws IOException, InterruptedException {
        List<Process> processes = new ArrayList<>();
        try {
            for (int index = 0; index < BenchmarkNode.REPLICA_COUNT; index++) {
                processes.add(startNode(directory, index));
            }
            for (int index = 0; index < BenchmarkNode.REPLICA_COUNT; index++) {
                assertThat(processes.get(index).waitFor(2, TimeUnit.MINUTES)).isTrue();
                System.out.print(Files.readString(directory.resolve(index + ".log")));
                assertThat(processes.get(index).exitValue()).isZero();
            }
        } finally {
            processes.forEach(Process::destroyForcibly);
        }
    }

    private static Process startNode(Path directory, int index) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-Xms512m",
                "-Xmx512m",
                "-XX:+AlwaysPreTouch",
                "--enable-native-access=ALL-UNNAMED"));
        System.getProperties().stringPropertyNames().stream()
                .filter(name -> name.startsWith("replication."))
                .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
        Path dataDirectory = Files.createDirectory(directory.resolve("data-" + index));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), BenchmarkNode.class.getName()));
        command.addAll(List.of(Integer.toString(index), dataDirectory.toString()));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(index + ".log").toFile())
                .start();
    }
}
