package io.callswitch.feed.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.callswitch.feed.CallScript;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.proto.FeedEntry;
import io.callswitch.feed.proto.Operation;
import io.callswitch.feed.proto.OperationBatch;
import io.callswitch.protocol.PublicationBuilder;
import io.callswitch.protocol.PublishedEntry;
import io.callswitch.protocol.proto.Publication;
import io.callswitch.protocol.wire.WireWriter;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedEntriesTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 2_000, 600_000})
    void roundTripsIncompressibleEventsInBothForms(int eventBytes) {
        byte[] events = new byte[eventBytes];
        random.nextBytes(events);
        FeedEntry.Builder entry = createEntry(events);

        assertThat(FeedEntries.decodeEntry(FeedEntries.encodeCompressed(entry.build())).toBuilder()
                        .clearCompressedEvents()
                        .clearFormatVersion()
                        .build())
                .isEqualTo(entry.build());
        assertThat(FeedEntries.decodeEntry(FeedEntries.encodeEntry(entry))).isEqualTo(entry.build());
    }

    @Test
    void refusesASubscriptionOperationOfALaterRelease() throws InvalidProtocolBufferException {
        var operation = Operation.parseFrom(WireWriter.wrapField(99, ByteString.copyFromUtf8("action")));
        ByteString payload = FeedEntries.encodeEntry(FeedEntry.newBuilder()
                .addOperationBatches(OperationBatch.newBuilder().addOperations(operation)));

        assertThatThrownBy(() -> FeedEntries.decodeEntry(payload)).hasMessageContaining("Operation has field 99");
    }

    @Test
    void compressesRepetitiveEvents() {
        assertThat(FeedEntries.encodeCompressed(createEntry(new byte[10_000]).build())
                        .size())
                .isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void decodesOrCleanlyRejectsMutatedPayloads(boolean compressed) {
        var script = new CallScript(1);
        script.runRandomActions(random, 12);
        var publication = new PublicationBuilder();
        script.getEntries(0, 0, Integer.MAX_VALUE).forEach(publication::addEntry);
        var entry = FeedEntry.newBuilder().setPublication(publication.takePublication());
        ByteString payload = compressed ? FeedEntries.encodeCompressed(entry.build()) : FeedEntries.encodeEntry(entry);
        assertThat(decodeEvents(payload)).isEqualTo(script.getEvents());

        int rejectedCount = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] mutated = payload.toByteArray();
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
            }
            try {
                decodeEvents(ByteString.copyFrom(mutated)).forEach(EventHeader::parse);
            } catch (IllegalStateException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isGreaterThan(2_000);
    }

    private static List<ByteString> decodeEvents(ByteString payload) {
        return PublishedEntry.decodeEntries(FeedEntries.decodeEntry(payload).getPublication()).stream()
                .flatMap(entry ->
                        new EventBatch(1, entry.eventCount(), entry.events().toByteArray()).getEvents().stream())
                .toList();
    }

    private static FeedEntry.Builder createEntry(byte[] events) {
        return FeedEntry.newBuilder().setPublication(Publication.newBuilder().setEvents(ByteString.copyFrom(events)));
    }
}
