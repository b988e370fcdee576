package io.callswitch.comparison;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.callswitch.cli.Main;
import io.callswitch.client.model.Json;
import io.callswitch.launcher.JvmCommands;
import io.callswitch.testkit.PortRange;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ComparePeersCommandTest {
    @AutoClose
    private final PortRange ports = PortRange.reservePorts();

    private final StringWriter output = new StringWriter();

    @TempDir
    private Path directory;

    @Test
    void givesKafkaTheEventSizeAndDeliveriesOfCallswitch() {
        List<Measurement> measurements = measureSystems("callswitch,kafka-synced");

        Measurement callswitch = measurements.getFirst();
        Measurement kafka = measurements.getLast();
        assertThat(measurements).hasSize(2);
        assertThat(kafka.meanEventBytes()).isCloseTo(callswitch.meanEventBytes(), withinPercentage(15));
        assertThat(kafka.deliveriesPerSecond() / kafka.eventsPerSecond())
                .isCloseTo(callswitch.deliveriesPerSecond() / callswitch.eventsPerSecond(), withinPercentage(25));
    }

    @Test
    void deliversEveryEventThroughNats() {
        // On a loaded machine, NATS's replicated consumers can stall for longer than this run.
        assertThat(measureSystems("nats-unacknowledged")).hasSize(1);
    }

    @Test
    void delaysKafkaByTheDistancesBetweenSites() {
        // A consumer in the west is 22.5 ms from the leader, and the leader waits 22.5 ms or more for that site's
        // replica.
        assertThat(measureSystems("kafka-synced-sites", "--mode=sites")
                        .getFirst()
                        .latencyMs()
                        .p50())
                .isGreaterThan(45);
    }

    @ParameterizedTest
    @CsvSource({
        "--systems=redis, 1, The tuning redis is not one of",
        "--repetitions=0, 1, --repetitions must be from 1 to 100",
        "--scale=NaN, 1, --scale must be from",
        "--tunings=absent.yaml, 2, Cannot read absent.yaml",
        "--json=absent/result.json, 1, Cannot write absent/result.json"
    })
    void refusesInvalidOptionBeforeAnyRun(String option, int expectedStatus, String expectedMessage) {
        assertThat(runCommand(option)).isEqualTo(expectedStatus);
        assertThat(output.toString()).contains(expectedMessage).doesNotContain("Repetition 1");
    }

    @Test
    void failsIfPortIsInUse() throws IOException {
        try (var socket = new ServerSocket(ports.getBasePort() + 2, 1, InetAddress.getLoopbackAddress())) {
            assertThat(runCommand("--systems=kafka-synced", "--repetitions=1")).isOne();
            assertThat(output.toString()).contains("Cannot listen on port " + socket.getLocalPort(), "no result");
        }
    }

    private List<Measurement> measureSystems(String systems) {
        return measureSystems(systems, "--mode=latency");
    }

    private List<Measurement> measureSystems(String systems, String modeOption) {
        Path jsonFile = directory.resolve("result.json");
        int status = runCommand(
                "--systems=" + systems,
                modeOption,
                "--repetitions=1",
                "--scale=0.01",
                "--warm-up=3",
                "--duration=4",
                "--json=" + jsonFile);

        assertThat(status).as(output::toString).isZero();
        assertThat(ProcessHandle.current().descendants()).isEmpty();
        List<Measurement> measurements = Json.MAPPER.readValue(jsonFile, Report.Document.class).runs().stream()
                .map(Run::measurement)
                .toList();
        assertThat(measurements).allSatisfy(measurement -> {
            assertThat(measurement.hasExactDelivery()).isTrue();
            assertThat(measurement.deliveriesPerSecond()).isPositive();
            assertThat(measurement.serverCpuCores()).isPositive();
            assertThat(measurement.serverRssMib()).isPositive();
        });
        return measurements;
    }

    private int runCommand(String... options) {
        var writer = new PrintWriter(output, true);
        return CheckoutMain.createCommandLine(
                        Path.of("tunings.yaml"),
                        JvmCommands.createJavaCommand(List.of(), Main.class.getName(), List.of()))
                .setOut(writer)
                .setErr(writer)
                .execute(Stream.concat(
                                Stream.of("bench", "compare", "--base-port=" + ports.getBasePort()), Stream.of(options))
                        .toArray(String[]::new));
    }
}
