package io.callswitch.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest {
    @Test
    void eventsExpireByAgeOnlyUpToTheLowestCursor() {
        var cluster = new FeedCluster(1, FeedCluster.SMALL_SETTINGS);
        cluster.setRetention(10_000_000, 1 << 30);
        var client = new SubscriptionClient(cluster, "gateway-4");
        Feed feed = cluster.getFeed("gateway-4");
        long epoch = client.openConnection();
        cluster.publishRandomActions(500);
        cluster.awaitValue(client.acknowledge(epoch, 100));

        cluster.simulation.runFor(5_000_000);
        assertThat(feed.getFloorOffset()).isZero();
        cluster.simulation.runFor(10_000_000);
        assertThat(feed.getFloorOffset()).isEqualTo(100);
        assertThat(cluster.<EventBatch>awaitError(callback -> feed.readEvents(99, 100, callback)))
                .isEqualTo(ErrorCode.CURSOR_EXPIRED);
        assertThat(cluster.awaitError(client.seek(99))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
        cluster.assertRetainedEvents("gateway-4");

        cluster.awaitValue(client.acknowledge(epoch, feed.getEndOffset()));
        cluster.simulation.runFor(2_000_000);
        assertThat(feed.getFloorOffset()).isEqualTo(feed.getEndOffset());
        assertThat(cluster.getMetric("gateway-4", "feed_stored_bytes")).isLessThan(8192);
    }

    @Test
    void abandonedCursorGetsAWarningThenExpiresAndCannotFillTheDisk() {
        var cluster = new FeedCluster(2, FeedCluster.SMALL_SETTINGS);
        cluster.setRetention(86_400_000_000L, 40_000);
        var client = new SubscriptionClient(cluster, "gateway-4");
        FeedReplica feed = cluster.getFeed("gateway-4");
        client.openConnection();
        boolean warnedBeforeExpiry = false;
        for (int iteration = 0; iteration < 60; iteration++) {
            for (int count = 0; count < 30; count++) {
                cluster.script.endCall(cluster.script.createCall(0));
            }
            cluster.simulation.runFor(1_000_000);
            warnedBeforeExpiry |=
                    feed.getFloorOffset() == 0 && !feed.getWarnings().isEmpty();
            assertThat(cluster.getMetric("gateway-4", "feed_stored_bytes")).isLessThan(55_000);
        }

        assertThat(warnedBeforeExpiry).isTrue();
        assertThat(cluster.awaitValue(client.get()).expired()).isTrue();
        assertThat(feed.getWarnings()).singleElement().asString().contains("'invoices'", "expired");
        cluster.simulation.runFor(2_000_000);
        for (String nodeId : cluster.nodes.getNodeIds()) {
            assertThat(cluster.getFeed(nodeId).getFloorOffset()).isEqualTo(feed.getFloorOffset());
            cluster.assertRetainedEvents(nodeId);
        }
    }

    @Test
    @ExpectedFailure(bug = "tenants-1", message = "the idle tenant's cursor has expired")
    void keepsCursorOfOneTenantThroughTrafficOfAnother() {
        var cluster = new FeedCluster(2, FeedCluster.SMALL_SETTINGS).activateFormat4();
        cluster.setRetention(86_400_000_000L, 40_000);
        var client = new SubscriptionClient(cluster, "gateway-4", new SubscriptionKey("acme/billing", "invoices"));
        cluster.awaitValue(client.put(Filter.newBuilder().setTenant("acme").build(), /* startEarliest= */ true));

        cluster.publishRandomActions(3000);
        cluster.simulation.runFor(5_000_000);

        assertThat(cluster.awaitValue(client.get()).expired())
                .as("the idle tenant's cursor has expired")
                .isFalse();
    }

    @Test
    void lowersTheSizeCapOnASmallDisk() {
        var cluster = new FeedCluster(5, FeedCluster.SMALL_SETTINGS);
        cluster.nodes
                .getNodeIds()
                .forEach(nodeId -> cluster.getMachine(nodeId).getDisk().setTotalBytes(800_000));
        new SubscriptionClient(cluster, "gateway-4").openConnection();
        for (int iteration = 0; iteration < 200; iteration++) {
            for (int count = 0; count < 100; count++) {
                cluster.script.endCall(cluster.script.createCall(0));
            }
            cluster.simulation.runFor(200_000);
        }

        assertThat(cluster.getMetric("gateway-4", "feed_max_stored_bytes")).isEqualTo(200_000);
        assertThat(cluster.getMetric("gateway-4", "feed_stored_bytes")).isBetween(150_000.0, 300_000.0);
        assertThat(cluster.getFeed("gateway-4").getFloorOffset()).isPositive();
    }

    @Test
    void warnsOfADiskThatIsSmallerThanTheSizeCap() {
        var cluster = new FeedCluster(4, FeedCluster.SMALL_SETTINGS);
        cluster.publishRandomActions(3000);
        cluster.simulation.runFor(1_000_000);
        assertThat(cluster.getFeed("gateway-4").getWarnings()).isEmpty();

        var disk = cluster.getMachine("gateway-4").getDisk();
        disk.setTotalBytes(160_000);
        disk.setCapacityBytes(disk.getUsedBytes() + 20_000);
        cluster.simulation.runFor(500_000);
        cluster.assertRetainedEvents("gateway-4");
        assertThat(cluster.getFeed("gateway-4").getWarnings())
                .singleElement()
                .asString()
                .contains("disk will fill");
    }

    @Test
    void expiresNothingBySettingsThatMayBeStale() {
        var cluster = new FeedCluster(6, FeedCluster.SMALL_SETTINGS);
        cluster.view.setCurrent(false);
        cluster.setRetention(1_000_000, 1024);
        cluster.publishRandomActions(1000);
        cluster.simulation.runFor(5_000_000);
        Feed feed = cluster.getFeed("gateway-4");
        assertThat(feed.getFloorOffset()).isZero();

        cluster.view.setCurrent(true);
        cluster.runUntil(() -> feed.getFloorOffset() == feed.getEndOffset());
    }

    @ParameterizedTest
    @ValueSource(longs = {30, -30})
    void keepsRetentionWhenLeaderRestartsWhileAllClocksAreWrong(long jumpDays) {
        var cluster = new FeedCluster(7, FeedCluster.SMALL_SETTINGS);
        cluster.setRetention(30_000_000, 1 << 30);
        cluster.publishRandomActions(20);
        for (long sign : new long[] {1, -1}) {
            cluster.nodes
                    .getNodeIds()
                    .forEach(id -> cluster.getMachine(id).jumpWallClock(sign * jumpDays * 86_400_000_000L));
            cluster.getMachine(cluster.getLeaderId()).crash();
            cluster.startNodes();
            cluster.simulation.runFor(10_000_000);
            cluster.publishRandomActions(20);
        }
        Feed feed = cluster.getFeed("gateway-4");
        assertThat(feed.getFloorOffset()).isZero();

        cluster.simulation.runFor(35_000_000);
        assertThat(feed.getFloorOffset()).isEqualTo(feed.getEndOffset());
    }

    @Test
    void jumpsOfTheLeadersWallClockExpireNothing() {
        var cluster = new FeedCluster(3, FeedCluster.SMALL_SETTINGS);
        for (long jumpDays : new long[] {-10, 10, 10, -10}) {
            cluster.publishRandomActions(20);
            cluster.getMachine(cluster.getLeaderId()).jumpWallClock(jumpDays * 86_400_000_000L);
            cluster.publishRandomActions(20);
            cluster.simulation.runFor(3_000_000);
        }
        assertThat(cluster.getFeed("gateway-4").getFloorOffset()).isZero();
    }
}
