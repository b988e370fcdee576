package io.callswitch.comparison;

import io.callswitch.comparison.broker.Broker;
import io.callswitch.comparison.broker.Servers;
import io.callswitch.comparison.broker.Tuning;
import io.callswitch.comparison.kafka.KafkaBroker;
import io.callswitch.comparison.nats.NatsBroker;
import io.callswitch.launcher.LaunchException;
import java.nio.file.Path;
import org.apache.kafka.common.KafkaException;

/** Kafka or NATS JetStream with one tuning. */
record PeerSystem(Tuning tuning, int basePort) implements SystemUnderTest {
    @Override
    public String getName() {
        return tuning.name();
    }

    @Override
    public Measurement measureRun(RunPlan plan, TrafficShape shape, Path directory) {
        try (var servers = new Servers(directory, basePort);
                Broker broker = startBroker(servers, plan)) {
            return new PeerRun(plan, shape, servers, broker).measureLoad();
        } catch (KafkaException failure) {
            throw new LaunchException("The Kafka client failed: " + failure.getMessage(), failure);
        }
    }

    private Broker startBroker(Servers servers, RunPlan plan) {
        String system = tuning.getString("system");
        return switch (system) {
            case "kafka" -> new KafkaBroker(tuning, servers);
            case "nats" -> new NatsBroker(tuning, servers, plan.fault() != LeaderFault.NONE);
            default ->
                throw new LaunchException(tuning.name() + ": system must be kafka or nats, but is " + system + ".");
        };
    }
}
