package io.callswitch.feed.subscription;

import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.SubscriptionState;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The subscriptions' states, by key. A plain one is also found by its consumer epoch, and its cursor moves without a copy of its state. */
public final class SubscriptionRows {
    private static final int ABSENT = -1;

    private final List<Row> rows = new ArrayList<>();
    private final Map<SubscriptionKey, Integer> indexesByKey = new HashMap<>();
    private final Long2IntMap plainIndexesByEpoch = new Long2IntOpenHashMap();

    /** One subscription. The last three components replace those fields of {@code base}. Immutable. */
    public record Row(
            SubscriptionKey key, SubscriptionState base, long cursor, long unmatchedEventCount, long lastAckMicros) {
        Row(SubscriptionKey key, SubscriptionState state) {
            this(key, state, state.getAckedOffset(), state.getUnmatchedEventCount(), state.getLastAckMicros());
        }

        public SubscriptionState toState() {
            return cursor == base.getAckedOffset()
                            && unmatchedEventCount == base.getUnmatchedEventCount()
                            && lastAckMicros == base.getLastAckMicros()
                    ? base
                    : base.toBuilder()
                            .setAckedOffset(cursor)
                            .setUnmatchedEventCount(unmatchedEventCount)
                            .setLastAckMicros(lastAckMicros)
                            .build();
        }
    }

    /** Returns whether a cumulative acknowledgment changes nothing of {@code state} but the three fields of a {@link Row}. */
    private static boolean isPlain(SubscriptionState state) {
        return state.getConsumerEpoch() != 0
                && state.getPartitionsCount() == 0
                && state.getAckedOffsetsAboveCursorCount() == 0
                && !state.hasPendingChange();
    }

    /** Returns the {@code maxCount} rows with the lowest cursors, lowest first. It sorts only the cursors of the others, which is far cheaper. */
    public static Stream<Row> selectLowestCursors(List<Row> rows, int maxCount) {
        long maxCursor = rows.stream()
                .mapToLong(Row::cursor)
                .sorted()
                .limit(maxCount)
                .max()
                .orElse(0);
        return rows.stream()
                .filter(row -> row.cursor() <= maxCursor)
                .sorted(Comparator.comparingLong(Row::cursor))
                .limit(maxCount);
    }

    List<Row> listRows() {
        return Collections.unmodifiableList(rows);
    }

    @Nullable
    SubscriptionState findState(SubscriptionKey key) {
        Integer index = indexesByKey.get(key);
        if (index == null) {
            return null;
        }
        Row row = rows.get(index);
        SubscriptionState state = row.toState();
        rows.set(index, new Row(row.key, state));
        return state;
    }

    /** Returns the plain subscription that has {@code consumerEpoch}. */
    @Nullable
    Row findPlainRow(long consumerEpoch) {
        int index = plainIndexesByEpoch.getOrDefault(consumerEpoch, ABSENT);
        return index == ABSENT ? null : rows.get(index);
    }

    /** {@code row} must differ from the result of {@link #findPlainRow} only in its last three components. */
    void replacePlainRow(long consumerEpoch, Row row) {
        rows.set(plainIndexesByEpoch.get(consumerEpoch), row);
    }

    void putState(SubscriptionKey key, SubscriptionState state) {
        int index = indexesByKey.computeIfAbsent(key, _ -> rows.size());
        if (index == rows.size()) {
            rows.add(new Row(key, state));
        }
        removeEpoch(rows.get(index));
        setRow(index, new Row(rows.get(index).key, state));
    }

    void removeState(SubscriptionKey key) {
        int index = Objects.requireNonNull(indexesByKey.remove(key));
        removeEpoch(rows.get(index));
        Row last = rows.removeLast();
        if (index < rows.size()) {
            indexesByKey.put(last.key, index);
            setRow(index, last);
        }
    }

    private void setRow(int index, Row row) {
        rows.set(index, row);
        if (isPlain(row.base)) {
            plainIndexesByEpoch.put(row.base.getConsumerEpoch(), index);
        }
    }

    private void removeEpoch(Row row) {
        plainIndexesByEpoch.remove(row.base.getConsumerEpoch());
    }
}
