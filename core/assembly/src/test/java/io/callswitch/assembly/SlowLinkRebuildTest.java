package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.controller.ControllerSettings;
import io.callswitch.delivery.DeliverySettings;
import io.callswitch.feed.FeedSettings;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.Command;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.shard.ShardSettings;
import io.callswitch.storage.StorageSettings;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A link that carries only one large message for a while looks inactive, and the change to a relay drops that message. */
class SlowLinkRebuildTest {
    private static final String REBUILT_ID = "gateway-2";

    @Test
    void rebuildsASequencerOverLinksThatNeedASecondForEachMebibyte() {
        FeedSettings feed = FeedSettings.createDefault();
        var cluster = new TestCluster(
                1,
                3,
                TestCluster.SHARD_COUNT,
                new NodeSettings(
                        StorageSettings.createDefault(),
                        ReplicationSettings.createDefault(),
                        ControllerSettings.createDefault(),
                        ShardSettings.createDefault(),
                        feed.withSizes(2 << 20, feed.blockBytes(), feed.cacheBytes(), feed.maxHoldbackBytes()),
                        DeliverySettings.createSmall()));
        publishLargeEvents(cluster);
        var sites = cluster.simulation.getNetwork().getSites();
        cluster.simulation.getMachines().forEach(machine -> sites.assignMachines(machine.getId(), machine.getId()));
        sites.getLinks(REBUILT_ID).forEach(link -> link.setBytesPerSecond(1 << 20));

        cluster.loseDisks(List.of(REBUILT_ID));
        cluster.simulation.runFor(40 * SECOND);

        assertThat(cluster.getNode(REBUILT_ID).isReady()).isTrue();
        assertThat(cluster.readFeed(REBUILT_ID)).hasSameSizeAs(cluster.readFeed("gateway-1"));
    }

    /** Publishes about 5 MB, and removes them from the feed's log. */
    private static void publishLargeEvents(TestCluster cluster) {
        var traffic = new TestTraffic(cluster);
        String callId = traffic.createCall().getCallId();
        byte[] value = new byte[18_000];
        for (int count = 0; count < 200; count++) {
            cluster.simulation.getRandom().nextBytes(value);
            var attribute = Attribute.newBuilder()
                    .setKey("value")
                    .setValueJson('"' + Base64.getEncoder().encodeToString(value) + '"');
            TestCluster.getValue(cluster.sendCommand(
                    callId,
                    traffic.createCommand(Command.Type.SET_ATTRIBUTES)
                            .addAttributes(attribute)
                            .build()));
        }
        cluster.simulation.runFor(SECOND);
        cluster.gatewayIds.forEach(
                nodeId -> cluster.getNode(nodeId).getReplication().getLogs().forEach(ReplicatedLog::requestSnapshot));
        cluster.simulation.runFor(20 * SECOND);
    }
}
