package io.callswitch.comparison;

import io.callswitch.bench.workload.Workloads;
import io.callswitch.comparison.broker.Broker;
import io.callswitch.comparison.broker.PeerSites;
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
        try (var sites = new PeerSites(Workloads.loadWorkload(plan.workload()), plan.scale());
                var servers = new Servers(directory, basePort);
                Broker broker = startBroker(servers, sites, plan)) {
            return new PeerRun(plan, shape, servers, broker, sites.getCount()).measureLoad();
        } catch (KafkaException failure) {
            throw new LaunchException("The Kafka client failed: " + failure.getMessage(), failure);
        }
    }

    private Broker startBroker(Servers servers, PeerSites sites, RunPlan plan) {
        String system = tuning.getString("system");
        if (!sites.isEmpty() && !system.equals("kafka")) {
            throw new LaunchException(tuning.name() + ": only Kafka can run in sites, but system is " + system + ".");
        }
        return switch (system) {
            case "kafka" -> new KafkaBroker(tuning, servers, sites);
            case "nats" -> new NatsBroker(tuning, servers, plan.fault() != LeaderFault.NONE);
            default ->
                throw new LaunchException(tuning.name() + ": system must be kafka or nats, but is " + system + ".");
        };
    }
}
