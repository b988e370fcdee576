package io.callswitch.feed.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.proto.EventBlock;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Each event is one letter, and so takes two bytes of a block. */
class ReleasedEventsTest {
    private final byte[] source = createBatch("abcdefghijklm").getBlock().toByteArray();
    private final ByteString compressedSource = ByteString.copyFrom(Zstd.compress(source));
    private final ReleasedEvents released = new ReleasedEvents(source);

    @Test
    void storesOnlyTheBytesThatNoRunCovers() {
        released.addHeldEvent(ByteString.copyFromUtf8("1"));
        released.addRun(0, 4, 2);
        released.addRun(4, 10, 3);
        released.addHeldEvent(ByteString.copyFromUtf8("2"));
        released.addRun(10, 12, 1);
        released.addRun(14, 24, 5);
        released.addHeldEvent(ByteString.copyFromUtf8("3"));

        EventBatch batch = released.toBatch(1, compressedSource);

        assertThat(batch).isEqualTo(createBatch("1abcde2fhijkl3"));
        EventBlock stored = batch.getCompressedBlock();
        assertThat(stored.getRunsList()).containsExactly(2, 0, 10, 14, 10, 2, 16, 14, 10);
        assertThat(stored.getEvents()).isEqualTo(createBatch("123").getBlock());
        assertThat(ReleasedEvents.decodeBlock(stored))
                .isEqualTo(batch.getBlock().toByteArray());
    }

    @Test
    void doesNotStoreASourceThatIsMostlyUnused() {
        released.addRun(0, 18, 9);

        assertThat(released.toBatch(1, compressedSource).getCompressedBlock()).isNull();
    }

    @Test
    void sharesTheSourceOnlyIfItUsesHalfOfIt() {
        released.addRun(2, 12, 5);
        EventBatch smallBatch = released.toBatch(1, ByteString.EMPTY);
        released.addRun(12, 16, 2);
        EventBatch largeBatch = released.toBatch(1, ByteString.EMPTY);
        assertThat(largeBatch).isEqualTo(createBatch("bcdefgh"));

        Arrays.fill(source, (byte) 'x');

        assertThat(smallBatch).isEqualTo(createBatch("bcdef"));
        assertThat(largeBatch.getEvents()).isEqualTo(createBatch("xxxxxxx").getEvents());
    }

    private static EventBatch createBatch(String letters) {
        return new EventBatch(
                1,
                letters.chars()
                        .mapToObj(Character::toString)
                        .map(ByteString::copyFromUtf8)
                        .toList());
    }
}
