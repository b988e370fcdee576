package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.controller.Controller;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.ReplicationSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The events that a recovery makes for a call have that call's tenant. */
class TenantRecoveryTest {
    private final TestCluster cluster = new TestCluster(1, 3, ReplicationSettings.createDefault());
    private final TestTraffic traffic = new TestTraffic(cluster);
    private final TestTenant acme = new TestTenant(cluster, traffic);

    @Test
    void keepsTenantsThroughRecoveryOfShardsAndController() {
        acme.createCall();
        loseWhileIsolated("switch-3", List.of("switch-1", "switch-2"), acme::createCall);

        acme.verifyConfiguration();
        assertThat(cluster.readFeed("gateway-1"))
                .anyMatch(event -> event.getReason() == Event.Reason.DATA_LOSS)
                .allMatch(event -> event.getTenant().equals(TestTenant.ID));
    }

    @Test
    void remembersThatItHadTenantsAfterTheLastIsDeleted() {
        Controller controller = cluster.getEntryNode().getController();
        cluster.<Long>waitForValue(callback -> controller.getAdmin().assignTrunk("carrier", Tenants.ALL, callback));
        cluster.<Long>waitForValue(callback -> controller.getAdmin().removeTenant(TestTenant.ID, callback));

        assertThat(controller.getTenants()).containsOnlyKeys(Tenants.DEFAULT);
        assertThat(controller.hasTenants()).isTrue();
    }

    @Test
    void keepsTenantInResynchronizedCalls() {
        CommandResult ended = acme.createCall();
        loseWhileIsolated("gateway-3", List.of("gateway-1", "gateway-2", "gateway-4"), () -> {
            acme.hangUp(ended);
            acme.createCall();
            cluster.simulation.runFor(SECOND);
            cluster.switchIds.forEach(nodeId ->
                    cluster.getNode(nodeId).getReplication().getLogs().forEach(ReplicatedLog::requestSnapshot));
        });

        List<Event> events = cluster.readFeed("gateway-1");
        assertThat(events).allMatch(event -> event.getTenant().equals(TestTenant.ID));
        assertThat(events)
                .filteredOn(event -> event.getType() == EventType.CALL_RESYNCHRONIZED)
                .extracting(Event::hasCall)
                .containsExactlyInAnyOrder(true, false);
    }

    /** Recovers from {@code seedId}, which lacks the effects of {@code action}. */
    private void loseWhileIsolated(String seedId, List<String> lostNodeIds, Runnable action) {
        cluster.simulation.runFor(SECOND);
        cluster.simulation.getNetwork().isolate(seedId);
        cluster.simulation.runFor(5 * SECOND);
        action.run();
        cluster.simulation.runFor(10 * SECOND);
        cluster.loseDisks(lostNodeIds);
        cluster.simulation.getNetwork().heal();
        cluster.recoverGroups();
    }
}
