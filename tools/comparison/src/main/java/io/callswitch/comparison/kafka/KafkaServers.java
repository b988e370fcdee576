package io.callswitch.comparison.kafka;

import io.callswitch.comparison.broker.Processes;
import io.callswitch.comparison.broker.Servers;
import io.callswitch.comparison.broker.Tuning;
import io.callswitch.launcher.ChildProcess;
import io.callswitch.launcher.JvmCommands;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;

/** Formats and starts Kafka servers, each of which is a broker and a KRaft controller. */
public final class KafkaServers {
    private KafkaServers() {}

    public static void startServers(Tuning tuning, Servers servers) {
        startServers(tuning, servers, List.of());
    }

    /**
     * A broker advertises one address for each of its listeners, so it has a listener for each site. It dials the other
     * brokers on the listener of its own site.
     *
     * @param addressesBySite the addresses at which each site reaches the servers
     */
    static void startServers(Tuning tuning, Servers servers, List<List<String>> addressesBySite) {
        List<String> configFiles = IntStream.range(0, Servers.COUNT)
                .mapToObj(index -> servers.writeConfigFile(index, formatConfig(tuning, servers, addressesBySite, index))
                        .toString())
                .toList();
        formatStorage(servers, configFiles);
        for (String configFile : configFiles) {
            servers.startServer(createCommand(tuning.getString("jvm_options"), "kafka.Kafka", configFile));
        }
    }

    /** Returns the name of a site's listener and rack. */
    static String formatSiteName(int siteIndex) {
        return "SITE" + siteIndex;
    }

    private static void formatStorage(Servers servers, List<String> configFiles) {
        String clusterOption = "--cluster-id=" + Uuid.randomUuid();
        List<ChildProcess> formatters = configFiles.stream()
                .map(file -> createCommand(
                        "-XX:TieredStopAtLevel=1",
                        "kafka.tools.StorageTool",
                        "format",
                        clusterOption,
                        "--config=" + file))
                .map(command -> Processes.startProcess("storage-tool", command, servers.getDirectory()))
                .toList();
        List<ChildProcess> failures = formatters.stream()
                .filter(formatter -> formatter.waitForExit() != 0)
                .toList();
        if (!failures.isEmpty()) {
            throw failures.getFirst().createFailure("failed");
        }
    }

    private static String formatConfig(Tuning tuning, Servers servers, List<List<String>> addressesBySite, int index) {
        Map<String, String> config = tuning.getSection("server");
        config.put("process.roles", "broker,controller");
        config.put("node.id", Integer.toString(index));
        config.put(
                "controller.quorum.voters",
                Servers.joinValues(voter -> voter + "@" + servers.getClusterAddress(voter)));
        config.put("controller.listener.names", "CONTROLLER");
        config.put(
                "listeners",
                "PLAINTEXT://" + servers.getClientAddress(index) + ",CONTROLLER://" + servers.getClusterAddress(index));
        if (!addressesBySite.isEmpty()) {
            config.merge(
                    "listeners",
                    Servers.joinValues(site -> formatSiteName(site) + "://" + servers.getSiteAddress(index, site)),
                    (first, second) -> first + "," + second);
            config.put(
                    "advertised.listeners",
                    "PLAINTEXT://" + servers.getClientAddress(index) + ","
                            + Servers.joinValues(site -> formatSiteName(site) + "://"
                                    + addressesBySite.get(site).get(index)));
            config.put(
                    "listener.security.protocol.map",
                    "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,"
                            + Servers.joinValues(site -> formatSiteName(site) + ":PLAINTEXT"));
            config.put("inter.broker.listener.name", formatSiteName(index));
            config.put("broker.rack", formatSiteName(index));
        }
        config.put("log.dirs", servers.getDataDirectory(index).toString());
        config.put("auto.create.topics.enable", "false");
        return config.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + entry.getValue() + "\n")
                .collect(Collectors.joining());
    }

    private static List<String> createCommand(String jvmOptions, String mainClass, String... arguments) {
        List<String> options = new ArrayList<>(List.of(jvmOptions.split(" +")));
        options.addAll(List.of("-Dlogback.configurationFile=peers-logback.xml", "-Dpeers.log.level=WARN"));
        return JvmCommands.createJavaCommand(options, mainClass, List.of(arguments));
    }
}
