package io.callswitch.feed.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.feed.proto.EventBlock;
import io.callswitch.feed.proto.FeedEntry;
import io.callswitch.protocol.proto.Publication;
import org.junit.jupiter.api.Test;

class BlockRunsTest {
    private static final String SOURCE = "abcdefghijklmnopqrstuvwxyz";

    private final BlockRuns runs = new BlockRuns();
    private final FeedEntry entry = FeedEntries.decodeEntry(FeedEntries.encodeCompressed(FeedEntry.newBuilder()
            .setPublication(Publication.newBuilder().setEvents(ByteString.copyFromUtf8(SOURCE)))
            .build()));

    @Test
    void storesOnlyTheBytesThatNoVerifiedRunCovers() {
        ByteString block = ByteString.copyFromUtf8("1abcdefghij2mnopqrstuvwx34");
        runs.addRun(1, 0, 4);
        runs.addRun(5, 4, 6);
        runs.addRun(12, 12, 12);
        // The source has other bytes here.
        runs.addRun(25, 25, 1);

        EventBlock stored = runs.encodeBlock(block, entry);

        assertThat(stored.getRunsList()).containsExactly(1, 0, 10, 12, 12, 12);
        assertThat(stored.getEvents().toStringUtf8()).isEqualTo("1234");
        assertThat(BlockRuns.decodeBlock(stored)).isEqualTo(block.toByteArray());
    }

    @Test
    void doesNotStoreASourceThatIsMostlyUnused() {
        runs.addRun(0, 0, 19);

        assertThat(runs.encodeBlock(ByteString.copyFromUtf8(SOURCE.substring(0, 19)), entry))
                .isNull();
    }
}
