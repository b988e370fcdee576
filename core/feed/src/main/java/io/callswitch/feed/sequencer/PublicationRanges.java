package io.callswitch.feed.sequencer;

import com.google.protobuf.ByteString;
import io.callswitch.feed.proto.FeedEntry;
import io.callswitch.feed.proto.RangeEntry;
import io.callswitch.protocol.PublicationBuilder;
import io.callswitch.protocol.PublicationReader;
import io.callswitch.protocol.proto.PublicationMessage;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.replication.RangeCodec;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Messages;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The recent publications that owners have sent to every replica, and the entries that name ranges of them. */
public final class PublicationRanges implements RangeCodec {
    private static final long MAX_CACHED_BYTES = 48 << 20;
    private static final int MAX_RANGE_ENTRIES = 200;
    private static final long FETCH_DELAY_MICROS = 20_000;

    private final Environment environment;
    private final Supplier<@Nullable String> leaderId;
    private final Long2ObjectLinkedOpenHashMap<ByteString> publicationsById = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<ByteString> rangesByIndex = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2LongLinkedOpenHashMap fetchMicrosById = new Long2LongLinkedOpenHashMap();
    private final PublicationBuilder builder = new PublicationBuilder();
    private final WireWriter output = new WireWriter(0);
    private final CycleEndTask retryTask;
    private Runnable retry = () -> {};
    private long cachedBytes;
    private long fetchCount;

    public PublicationRanges(Environment environment, Supplier<@Nullable String> leaderId) {
        this.environment = environment;
        this.leaderId = leaderId;
        retryTask = new CycleEndTask(environment.scheduler(), () -> retry.run());
        environment.scheduler().scheduleRepeating(FETCH_DELAY_MICROS, this::fetchPublications);
        environment
                .metrics()
                .registerCounter(
                        "feed_fetched_publications", "Publications requested from the leader.", () -> fetchCount);
    }

    public void handleMessage(String senderId, PublicationMessage message) {
        for (long id : message.getMissingIdsList()) {
            ByteString publication = publicationsById.get(id);
            if (publication != null && environment.network().isWritable(senderId)) {
                environment
                        .network()
                        .send(
                                senderId,
                                PublicationIntake.CHANNEL,
                                PublicationMessage.newBuilder()
                                        .setId(id)
                                        .setPublication(publication)
                                        .build());
            }
        }
        if (message.getId() != 0 && publicationsById.put(message.getId(), message.getPublication()) == null) {
            cachedBytes += message.getPublication().size();
            while (cachedBytes > MAX_CACHED_BYTES) {
                cachedBytes -= publicationsById.removeFirst().size();
            }
            fetchMicrosById.remove(message.getId());
            retryTask.requestRun();
        }
    }

    void clearRanges() {
        rangesByIndex.clear();
    }

    void addRanges(long index, RangeEntry.Builder ranges, ByteString payload) {
        WireMessage entry = WireMessage.wrapContent(payload, FeedEntry.PUBLICATION_FIELD_NUMBER);
        ranges.setPrefix(payload.substring(0, entry.getContentOffset(FeedEntry.PUBLICATION_FIELD_NUMBER)))
                .setSuffix(payload.substring(entry.getEndOffset(FeedEntry.PUBLICATION_FIELD_NUMBER)));
        rangesByIndex.put(index, ranges.build().toByteString());
        if (rangesByIndex.size() > MAX_RANGE_ENTRIES) {
            rangesByIndex.removeFirst();
        }
    }

    @Override
    public @Nullable ByteString findRanges(long index) {
        return rangesByIndex.get(index);
    }

    @Override
    public boolean prepareExpansion(ByteString payload, Runnable nextRetry) {
        retry = nextRetry;
        boolean complete = true;
        for (long id : parseRanges(payload).getPublicationIdsList()) {
            if (!publicationsById.containsKey(id)) {
                complete = false;
                fetchMicrosById.putIfAbsent(id, environment.scheduler().getMonotonicMicros() + FETCH_DELAY_MICROS);
            }
        }
        return complete;
    }

    @Override
    public ByteString expandPayload(ByteString payload) {
        RangeEntry ranges = parseRanges(payload);
        if (ranges.getPublicationIdsCount() == 0) {
            return payload;
        }
        for (int range = 0; range < ranges.getPublicationIdsCount(); range++) {
            var entry = new PublicationReader(publicationsById.get(ranges.getPublicationIds(range)));
            for (int number = 0; number < ranges.getEndNumbers(range) && entry.readEntry(); number++) {
                if (number >= ranges.getStartNumbers(range)) {
                    builder.addEntry(entry);
                }
            }
        }
        output.clear();
        output.appendBytes(ranges.getPrefix());
        builder.movePublicationTo(output);
        output.appendBytes(ranges.getSuffix());
        return output.toByteString();
    }

    private void fetchPublications() {
        var request = PublicationMessage.newBuilder();
        long nowMicros = environment.scheduler().getMonotonicMicros();
        while (!fetchMicrosById.isEmpty() && fetchMicrosById.get(fetchMicrosById.firstLongKey()) <= nowMicros) {
            request.addMissingIds(fetchMicrosById.firstLongKey());
            fetchMicrosById.removeFirstLong();
        }
        String targetId = leaderId.get();
        if (request.getMissingIdsCount() > 0 && targetId != null) {
            environment.network().send(targetId, PublicationIntake.CHANNEL, request.build());
        }
    }

    private static RangeEntry parseRanges(ByteString payload) {
        return WireReader.wrapContent(payload).peekField() == RangeEntry.PUBLICATION_IDS_FIELD_NUMBER
                ? Messages.parseMessage(RangeEntry.parser(), payload)
                : RangeEntry.getDefaultInstance();
    }
}
