package io.callswitch.feed.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.FeedListener;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.Operation;
import io.callswitch.feed.proto.OperationBatch;
import io.callswitch.protocol.Result;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SubscriptionTableTest {
    private static final int MAX_TABLE_BYTES = 10_000;

    private final SubscriptionTable table =
            new SubscriptionTable(FeedSnapshot.getDefaultInstance(), new FeedListener() {});

    @Test
    void refusesGrowthOnlyToTheApplicationThatHasUsedItsBudget() {
        for (int index = 0; index < 5; index++) {
            assertThat(tryPut("archive", "s" + index, MAX_TABLE_BYTES)).isTrue();
        }
        assertThat(tryApply("archive", "s0", Operation.newBuilder().setSeekOffset(0)))
                .isTrue();

        assertThat(tryPut("archive", "s5", MAX_TABLE_BYTES)).isFalse();
        assertThat(tryAcknowledge(3)).isFalse();
        assertThat(tryAcknowledge(1))
                .as("an acknowledgment that only moves the cursor")
                .isTrue();
        assertThat(tryApply("archive", "s1", Operation.newBuilder().setDelete(true)))
                .isTrue();
        assertThat(tryPut("archive", "s5", MAX_TABLE_BYTES)).isTrue();
        assertThat(tryPut("crm", "s0", MAX_TABLE_BYTES)).isTrue();
        assertThat(tryPut("archive", "s6", 0))
                .as("an entry that was logged with no budget")
                .isTrue();
    }

    @Test
    void keepsAPendingChangeThroughASnapshotAndMovesItWithTheCursors() {
        var key = new SubscriptionKey("archive", "s0");
        tryPut("archive", "s0", 0);
        tryApply("archive", "s0", Operation.newBuilder().setSeekOffset(4));
        tryApply(
                "archive",
                "s0",
                Operation.newBuilder().setChange(Operation.Change.newBuilder().setPartitionCount(2)));
        var snapshot = FeedSnapshot.newBuilder();
        table.captureState().accept(snapshot);
        var restored = new SubscriptionTable(snapshot.build(), new FeedListener() {});

        restored.moveCursors(100, 0);
        restored.applyOperation(
                Operations.setKey(Operation.newBuilder(), key)
                        .setSeekOffset(109)
                        .build(),
                100,
                120);
        assertThat(restored.findSubscription(key).hasPendingChange()).isTrue();

        restored.applyOperation(
                Operations.setKey(Operation.newBuilder(), key)
                        .setSeekOffset(110)
                        .build(),
                100,
                120);
        restored.moveCursors(100, 0);
        assertThat(restored.findSubscription(key).getPartitionsList())
                .hasSize(2)
                .allMatch(partition -> partition.getAckedOffset() == 210 && partition.getDefinitionOffset() == 210);
    }

    @Test
    void appliesCompactAcknowledgmentsLikeTheirOperations() {
        var random = new SplittableRandom(1);
        var compact = new SubscriptionTable(FeedSnapshot.getDefaultInstance(), new FeedListener() {});
        int compactCount = 0;
        for (long endOffset = 10; endOffset < 20_000; endOffset++) {
            Operation operation = drawOperation(random, endOffset);
            boolean hasCompactForm = compact.hasCompactForm(operation);
            // Another gateway's operation can be committed first.
            Operation earlier = drawOperation(random, endOffset);
            assertThat(compact.applyOperation(earlier, 0, endOffset))
                    .isEqualTo(table.applyOperation(earlier, 0, endOffset));

            var batch = OperationBatch.newBuilder();
            CompactAcknowledgment.addToBatch(batch, operation.getAcknowledge());
            SubscriptionRows.Row row = hasCompactForm
                    ? compact.applyAcknowledgment(CompactAcknowledgment.readFromBatch(batch.build(), 0), endOffset)
                    : null;
            compactCount += row == null ? 0 : 1;

            assertThat(row == null ? compact.applyOperation(operation, 0, endOffset) : Result.of(row.toState()))
                    .isEqualTo(table.applyOperation(operation, 0, endOffset));
            assertThat(captureSnapshot(compact)).isEqualTo(captureSnapshot(table));
            if (random.nextInt(100) == 0) {
                compact = new SubscriptionTable(captureSnapshot(compact), new FeedListener() {});
            }
        }
        assertThat(compactCount).isGreaterThan(1_000);
    }

    private static FeedSnapshot captureSnapshot(SubscriptionTable source) {
        var snapshot = FeedSnapshot.newBuilder();
        source.captureState().accept(snapshot);
        return snapshot.build();
    }

    /** An acknowledgment may have another subscription's epoch, or an offset past {@code endOffset}. */
    private Operation drawOperation(SplittableRandom random, long endOffset) {
        var key = new SubscriptionKey("archive", "s" + random.nextInt(4));
        var epochKey = random.nextInt(10) == 0 ? new SubscriptionKey("archive", "s0") : key;
        var acknowledgment = Operation.Acknowledge.newBuilder()
                .setConsumerEpoch(table.getConsumerEpoch(epochKey))
                .setThroughOffset(endOffset + random.nextInt(-9, 2))
                .setUnmatchedEventCount(random.nextInt(12))
                .setMaxAckedOffsets(10)
                .setWallMicros(endOffset);
        var operation = Operations.setKey(Operation.newBuilder(), key);
        return (switch (random.nextInt(20)) {
                    case 0, 1, 2 ->
                        operation.setPut(Operation.Put.newBuilder()
                                .setApplicationQuota(9)
                                .setClusterQuota(9));
                    case 3 -> operation.setDelete(true);
                    case 4, 5 -> operation.setSeekOffset(endOffset - 5);
                    case 6 ->
                        operation.setChange(Operation.Change.newBuilder().setPartitionCount(random.nextInt(1, 3)));
                    case 7 -> operation.setAcknowledge(acknowledgment.addOffsets(endOffset));
                    default -> operation.setAcknowledge(acknowledgment);
                })
                .build();
    }

    private boolean tryPut(String application, String name, long maxTableBytes) {
        var put = Operation.Put.newBuilder()
                .setFilter(Filter.newBuilder().addQueues("q".repeat(1000)))
                .setApplicationQuota(100)
                .setClusterQuota(100)
                .setMaxTableBytes(maxTableBytes);
        return tryApply(application, name, Operation.newBuilder().setPut(put));
    }

    private boolean tryAcknowledge(long offset) {
        var acknowledgment = Operation.Acknowledge.newBuilder()
                .setConsumerEpoch(1)
                .addOffsets(offset)
                .setMaxAckedOffsets(100)
                .setMaxTableBytes(MAX_TABLE_BYTES);
        return tryApply("archive", "s0", Operation.newBuilder().setAcknowledge(acknowledgment));
    }

    private boolean tryApply(String application, String name, Operation.Builder operation) {
        return table.applyOperation(
                        operation.setApplication(application).setName(name).build(), 0, 10)
                instanceof Result.Success;
    }
}
