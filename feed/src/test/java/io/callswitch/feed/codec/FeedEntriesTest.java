package io.callswitch.feed.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.feed.proto.FeedEntry;
import io.callswitch.protocol.proto.Publication;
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
        FeedEntry.Builder entry = createEntry(event);

        assertThat(FeedEntries.decodeEntry(FeedEntries.encodeEntry(entry, /* compress= */ true)))
                .isEqualTo(entry.build());
    }

    @Test
    void compressesLargeEntryAndDecodesBothForms() {
        FeedEntry.Builder entry = createEntry(new byte[10_000]);

        ByteString payload = FeedEntries.encodeEntry(entry, /* compress= */ true);

        assertThat(payload.size()).isLessThan(1_000);
        assertThat(FeedEntries.decodeEntry(payload)).isEqualTo(entry.build());
        assertThat(FeedEntries.decodeEntry(FeedEntries.encodeEntry(entry, /* compress= */ false)))
                .isEqualTo(entry.build());
    }

    private static FeedEntry.Builder createEntry(byte[] event) {
        return FeedEntry.newBuilder().setPublication(Publication.newBuilder().setEvents(ByteString.copyFrom(event)));
    }
}
