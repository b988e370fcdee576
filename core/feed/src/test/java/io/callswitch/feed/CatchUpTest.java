package io.callswitch.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.proto.CopyRequest;
import io.callswitch.feed.proto.FeedMessage;
import io.callswitch.testkit.LinkConditions;
import io.callswitch.testkit.MessageInterceptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpTest {
    private final List<CopyRequest> requests = new ArrayList<>();
    private final Set<String> sourceIds = new HashSet<>();

    /** For each request, the longest chain of round trips that could have preceded it, plus its own. */
    private final Map<Long, Integer> roundTripsByRequestId = new HashMap<>();

    private int roundTripCount;

    /** The larger segment is never sealed, so it is copied as events. */
    @ParameterizedTest
    @CsvSource({"1, 200000", "2, 200000", "3, 100000000", "4, 100000000"})
    void replicaCopiesSeveralChunksPerRoundTripAndNoneFromTheLeader(long seed, long segmentBytes) {
        var cluster =
                new FeedCluster(seed, FeedSettings.createDefault().withSizes(segmentBytes, 64, 1 << 20, 1 << 20), 3, 0);
        cluster.getMachine("gateway-3").crash();
        cluster.publishRandomActions(4000);
        cluster.simulation.runFor(1_000_000);
        // On a link faster than the disk, roundTripCount would count the waits for writes, whose times are random.
        cluster.simulation
                .getNetwork()
                .setConditions(LinkConditions.createDefault().withDelay(20_000, 20_000));
        cluster.simulation.getNetwork().addInterceptor(envelope -> {
            if (envelope.message() instanceof FeedMessage message) {
                recordMessage(envelope.senderId(), message);
            }
            return true;
        });

        cluster.startNodes();

        cluster.assertRetainedEvents("gateway-3");
        assertThat(requests).hasSizeGreaterThan(100);
        assertThat(requests.stream().anyMatch(request -> request.getChunkIndex() > 0))
                .isEqualTo(segmentBytes < 1 << 20);
        assertThat(roundTripCount).isBetween(1, requests.size() / 3);
        assertThat(sourceIds).doesNotContain(cluster.getLeaderId());
    }

    @Test
    void replayPausesWhileTheStoreCannotWriteItsEvents() {
        long trailingLogMicros = 30_000_000;
        var settings = new FeedSettings(4096, 256, 2048, 2048, 100, 5_000_000, 800_000, 1, 16, trailingLogMicros);
        var cluster = new FeedCluster(1, settings);
        cluster.publishRandomActions(3000);
        cluster.simulation.runFor(3 * trailingLogMicros);
        long compactedOffset = cluster.appliedEvents.size();
        cluster.publishRandomActions(3000);
        cluster.getMachine("gateway-4").crash();
        var disk = cluster.getMachine("gateway-4").getDisk();
        disk.delete("events/" + disk.listDirectory("events").get(1));
        MessageInterceptor copyBlocker = envelope -> !(envelope.message() instanceof FeedMessage);
        cluster.simulation.getNetwork().addInterceptor(copyBlocker);

        cluster.nodes.startNodes();
        cluster.simulation.runFor(3_000_000);
        assertThat(cluster.getFeed("gateway-4").getEndOffset()).isBetween(1L, compactedOffset + 500);

        cluster.simulation.getNetwork().removeInterceptor(copyBlocker);
        cluster.assertRetainedEvents("gateway-4");
    }

    private void recordMessage(String senderId, FeedMessage message) {
        if (message.hasCopyRequest()) {
            requests.add(message.getCopyRequest());
            roundTripsByRequestId.put(message.getCopyRequest().getRequestId(), roundTripCount + 1);
        } else if (message.hasCopyReply()) {
            sourceIds.add(senderId);
            roundTripCount = Math.max(
                    roundTripCount,
                    roundTripsByRequestId.get(message.getCopyReply().getRequestId()));
        }
    }
}
