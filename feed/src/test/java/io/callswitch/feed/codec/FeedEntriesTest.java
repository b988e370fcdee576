package io.callswitch.feed.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.feed.proto.FeedEntry;
import io.callswitch.protocol.proto.ShardEvents;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedEntriesTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 2_000, 2_048, 600_000})
    void roundTripsIncompressibleEvents(int eventBytes) {
        byte[] event = new byte[eventBytes];
        new SplittableRandom(1).nextBytes(event);
        FeedEntry entry = createEntry(event);

        assertThat(FeedEntries.decodeEntry(FeedEntries.encodeEntry(entry))).isEqualTo(entry);
    }

    @Test
    void compressesLargeEntryAndDecodesBothForms() {
        FeedEntry entry = createEntry(new byte[10_000]);

        ByteString payload = FeedEntries.encodeEntry(entry);

        assertThat(payload.size()).isLessThan(1_000);
        assertThat(FeedEntries.decodeEntry(payload)).isEqualTo(entry);
        assertThat(FeedEntries.decodeEntry(entry.toByteString())).isEqualTo(entry);
    }

    private static FeedEntry createEntry(byte[] event) {
        return FeedEntry.newBuilder()
                .addPublications(ShardEvents.newBuilder().addEvents(ByteString.copyFrom(event)))
                .build();
    }
}
