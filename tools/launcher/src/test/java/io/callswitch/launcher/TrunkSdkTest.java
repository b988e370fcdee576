package io.callswitch.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.CommandResult;
import io.callswitch.server.config.NodeRole;
import io.callswitch.testkit.PortRange;
import io.callswitch.trunk.Directive;
import io.callswitch.trunk.Leg;
import io.callswitch.trunk.Phone;
import io.callswitch.trunk.Trunk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrunkSdkTest {
    private static final LocalCluster.Options OPTIONS =
            new LocalCluster.Options(false, Set.of(), List.of("-XX:TieredStopAtLevel=1"));

    @Test
    void adoptsLegOverTlsAndHangsUpInboundLegWithoutPhone(@TempDir Path root) throws IOException {
        var original = new LoggingPhone();
        var standby = new LoggingPhone();
        List<Path> configFiles = List.of(root.resolve("phones/phones.yaml"));
        try (PortRange ports = PortRange.reservePorts();
                LocalCluster cluster = LocalCluster.start(
                        ClusterPlan.createLocal(1, 1, ports.getBasePort())
                                .withShardCount(2)
                                .withTls(new TlsPlan.Generated()),
                        root,
                        OPTIONS);
                CallswitchClient api = createClient(cluster.getClusterFile());
                Trunk first = Trunk.create(configFiles);
                Trunk second = Trunk.create(configFiles)) {
            first.start((leg, _) -> {
                leg.sendAnswer();
                return original;
            });
            CommandResult call = api.createCall(Command.originate("2041")).join();
            api.sendCommand(call.getCallId(), Command.sendDtmf(call.getLegId(), "12"))
                    .join();
            await().atMost(ApiClient.TIMEOUT).until(() -> original.log.containsAll(List.of("CONNECT", "12")));

            second.start((_, _) -> new LoggingPhone());
            second.execute(() -> second.adoptLeg(call.getCallId(), call.getLegId(), standby));
            await().atMost(ApiClient.TIMEOUT)
                    .until(() -> standby.log.contains("CONNECT") && original.log.contains("lost"));
            api.sendCommand(call.getCallId(), Command.sendDtmf(call.getLegId(), "3"))
                    .join();
            await().atMost(ApiClient.TIMEOUT).until(() -> standby.log.contains("3"));
            api.sendCommand(call.getCallId(), Command.hangup()).join();
            String orphanId = api.createCall(Command.incoming("800")).join().getCallId();

            await().atMost(ApiClient.TIMEOUT)
                    .until(() -> standby.log.contains("RELEASE")
                            && api.getCall(orphanId).join().getStatus().equals("ended"));
            assertThat(standby.log).doesNotContain("RING", "12");
            assertThat(original.log).endsWith("lost");
        }
    }

    private static CallswitchClient createClient(ClusterFile cluster) {
        return CallswitchClient.builder()
                .gatewayUrls(cluster.getUris(NodeRole.GATEWAY))
                .token(cluster.token())
                .sslContext(cluster.createSslContext())
                .build();
    }

    private static final class LoggingPhone implements Phone {
        final List<String> log = new CopyOnWriteArrayList<>();

        @Override
        public void onDirective(Leg leg, Directive directive) {
            log.add(directive.state().name());
        }

        @Override
        public void playDigits(Leg leg, String digits) {
            log.add(digits);
        }

        @Override
        public void onLost(Leg leg) {
            log.add("lost");
        }
    }
}
