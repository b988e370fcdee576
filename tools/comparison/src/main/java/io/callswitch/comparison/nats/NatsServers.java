package io.callswitch.comparison.nats;

import io.callswitch.comparison.broker.Servers;
import io.callswitch.comparison.broker.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Starts NATS servers with JetStream. */
final class NatsServers {
    private static final String NAME_PREFIX = "server-";

    private NatsServers() {}

    static void startServers(Tuning tuning, Servers servers) {
        for (int index = 0; index < Servers.COUNT; index++) {
            List<String> command = new ArrayList<>(List.of("env"));
            tuning.getSection("environment").forEach((name, value) -> command.add(name + "=" + value));
            command.add(tuning.getString("executable"));
            command.add("--config=" + servers.writeConfigFile(index, formatConfig(tuning, servers, index)));
            servers.startServer(command);
        }
    }

    static int parseServerIndex(String serverName) {
        return Integer.parseInt(serverName.substring(NAME_PREFIX.length()));
    }

    private static String formatConfig(Tuning tuning, Servers servers, int index) {
        return """
                server_name: "%s"
                listen: "%s"
                jetstream {
                  store_dir: "%s"
                  %s
                }
                cluster { name: peers, listen: "%s", routes: [%s] }
                """.formatted(
                        NAME_PREFIX + index,
                        servers.getClientAddress(index),
                        servers.getDataDirectory(index),
                        tuning.getSection("jetstream").entrySet().stream()
                                .map(entry -> entry.getKey() + ": " + entry.getValue())
                                .collect(Collectors.joining("\n")),
                        servers.getClusterAddress(index),
                        Servers.joinValues(route -> "\"nats://" + servers.getClusterAddress(route) + "\""));
    }
}
