package io.callswitch.webhooks;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.stream.Collectors;

/**
 * The events above the subscription's cursor that were delivered or set aside. The cluster sends them again after a crash, and skipping
 * them leaves only the requests in flight to be repeated. The methods other than {@link #wasHandled} are operations of the database.
 */
final class HandledOffsets {
    private final Database database;
    private final LongList unwrittenOffsets = new LongArrayList();
    private volatile LongSet loadedOffsets = LongSet.of();
    private long cursorOffset;

    HandledOffsets(Database database) {
        this.database = database;
        database.setBeforeCommit(this::writeOffsets);
    }

    /** Returns whether the event was handled before the latest {@link #loadOffsets}. */
    boolean wasHandled(long offset) {
        return loadedOffsets.contains(offset);
    }

    void addOffset(long offset) {
        unwrittenOffsets.add(offset);
    }

    /** Runs before a partition starts. {@code cursor} is the lowest of all partitions. */
    void loadOffsets(long cursor) throws SQLException {
        // A cursor moves back only by a seek, whose events must be delivered again.
        database.executeUpdate("DELETE FROM webhook_handled WHERE name = :name AND cursor_offset > ?", cursor);
        deleteThrough(cursor);
        var offsets = new LongOpenHashSet();
        for (String text :
                database.queryRows("SELECT offsets FROM webhook_handled WHERE name = :name", row -> row.getString(1))) {
            Arrays.stream(text.split(",")).mapToLong(Long::parseLong).forEach(offsets::add);
        }
        loadedOffsets = offsets;
    }

    void deleteThrough(long cursor) throws SQLException {
        cursorOffset = cursor;
        database.executeUpdate("DELETE FROM webhook_handled WHERE name = :name AND last_offset <= ?", cursor);
    }

    private boolean writeOffsets() throws SQLException {
        if (!unwrittenOffsets.isEmpty()) {
            database.executeUpdate(
                    "INSERT INTO webhook_handled VALUES (:name, ?, ?, ?)",
                    cursorOffset,
                    unwrittenOffsets.longStream().max().orElseThrow(),
                    unwrittenOffsets.longStream().mapToObj(Long::toString).collect(Collectors.joining(",")));
            unwrittenOffsets.clear();
        }
        return true;
    }
}
