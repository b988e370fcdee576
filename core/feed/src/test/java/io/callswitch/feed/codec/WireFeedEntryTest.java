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
import io.callswitch.feed.proto.RecoveryStep;
import io.callswitch.feed.proto.Retention;
import io.callswitch.protocol.PublicationBuilder;
import io.callswitch.protocol.PublicationReader;
import io.callswitch.protocol.proto.Publication;
import io.callswitch.protocol.proto.Truncation;
import io.callswitch.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WireFeedEntryTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 2_000, 600_000})
    void roundTripsIncompressibleEventsInBothForms(int eventBytes) {
        byte[] events = new byte[eventBytes];
        random.nextBytes(events);

        for (boolean compressed : List.of(false, true)) {
            PublicationReader entry =
                    new WireFeedEntry(encodeEntry(createPublication(events), compressed)).readPublication(null);

            assertThat(entry.readEntry()).isTrue();
            assertThat(entry.getEvents().toByteArray()).isEqualTo(events);
            assertThat(entry.readEntry()).isFalse();
        }
    }

    /** Release 0.1.0 wrote its entries with the generated encoder. */
    @Test
    void encodesAndReadsEveryFieldAsTheGeneratedCodeDoes() {
        var gap = Truncation.newBuilder().setShard(3).setLastCallNumber(9).build();
        FeedEntry expected = FeedEntry.newBuilder()
                .setTimeMicros(77)
                .setPublication(Publication.newBuilder()
                        .addAllEntryFields(List.of(200L, 1L << 50, 2L, 5L, 2L, 3L, 0L, 8L, 6L, 3L))
                        .setEvents(ByteString.copyFromUtf8("\1a\2bc"))
                        .addGaps(gap))
                .addOperationBatches(OperationBatch.newBuilder().setBatchId(4))
                .setRetention(Retention.newBuilder().setAgedOffset(5))
                .setMaxHoldbackBytes(6)
                .addRecoverySteps(RecoveryStep.newBuilder().setStart(true))
                .setFormatVersion(4)
                .build();
        var decoded = new WireFeedEntry(expected.toByteString());

        var builder = new FeedEntryBuilder(decoded.getMaxHoldbackBytes());
        decoded.getRecoverySteps().forEach(builder::addRecoveryStep);
        builder.setRetention(decoded.getRetention());
        decoded.getOperationBatches().forEach(builder::addOperations);
        for (PublicationReader entry = decoded.readPublication(null); entry.readEntry(); ) {
            builder.addShardEntry(entry);
        }

        assertThat(builder.takePayload(decoded.getTimeMicros())).isEqualTo(expected.toByteString());
        assertThat(builder.isEmpty()).isTrue();
    }

    @Test
    void refusesAFieldOfALaterRelease() {
        ByteString payload = new FeedEntryBuilder(1).takePayload(1).concat(WireWriter.wrapField(99, ByteString.EMPTY));

        assertThatThrownBy(() -> new WireFeedEntry(payload)).hasMessageContaining("FeedEntry has field 99");
    }

    @Test
    void refusesASubscriptionOperationOfALaterRelease() throws InvalidProtocolBufferException {
        var operation = Operation.parseFrom(WireWriter.wrapField(99, ByteString.copyFromUtf8("action")));
        var entry = new FeedEntryBuilder(1);
        entry.addOperations(OperationBatch.newBuilder().addOperations(operation).build());

        assertThatThrownBy(new WireFeedEntry(entry.takePayload(1))::getOperationBatches)
                .hasMessageContaining("Operation has field 99");
    }

    @Test
    void compressesRepetitiveEvents() {
        assertThat(encodeEntry(createPublication(new byte[10_000]), /* compressed= */ true)
                        .size())
                .isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void decodesOrCleanlyRejectsMutatedPayloads(boolean compressed) {
        var script = new CallScript(1);
        script.runRandomActions(random, 12);
        ByteString payload = encodeEntry(script.getEntries(0, 0, Integer.MAX_VALUE), compressed);
        assertThat(decodeEvents(payload)).isEqualTo(script.getEvents());

        int rejectedCount = 0;
        for (int iteration = 0; iteration < 20_000; iteration++) {
            byte[] mutated = payload.toByteArray();
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
            }
            try {
                decodeEvents(ByteString.copyFrom(mutated)).forEach(EventHeader::copyEvent);
            } catch (IllegalStateException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isGreaterThan(2_000);
    }

    private static List<ByteString> decodeEvents(ByteString payload) {
        List<ByteString> events = new ArrayList<>();
        for (PublicationReader entry = new WireFeedEntry(payload).readPublication(null); entry.readEntry(); ) {
            events.addAll(
                    new EventBatch(1, entry.getEventCount(), entry.getEvents().toByteArray()).getEvents());
        }
        return events;
    }

    private static ByteString createPublication(byte[] events) {
        var publication = new PublicationBuilder();
        publication.addEntry(0, 0, 1, /* hasRemoteSource= */ false, ByteString.copyFrom(events), 1);
        return publication.takePublication();
    }

    private static ByteString encodeEntry(ByteString publication, boolean compressed) {
        var builder = new FeedEntryBuilder(1);
        for (var entry = new PublicationReader(publication); entry.readEntry(); ) {
            builder.addShardEntry(entry);
        }
        if (!compressed) {
            return builder.takePayload(1);
        }
        byte[] plainEvents = builder.takeEvents();
        return FeedEntryBuilder.appendCompressedEvents(builder.takePayload(1), plainEvents);
    }
}
