package io.callswitch.webhooks;

import io.callswitch.client.model.Event;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The events that have failed, and those that follow them. The methods other than {@link #mayBeBlocked} are operations of the database.
 *
 * <p>An event has a row in {@code webhook_calls} for its call and for each source and target, and is blocked while one of those calls has a row with a
 * lower offset. A causal subscription passes an event on only after the handlers of its ancestors have returned, and a handler returns only after its
 * event is delivered or stored here. So an undelivered ancestor blocks the event, through the rows of each join and split between them.
 */
final class SetAsideEvents {
    /** The {@code due_ms} of an event that waits for an earlier one. */
    private static final long BLOCKED = Long.MAX_VALUE - 1;

    /** The {@code due_ms} of an event that waits for a redrive. */
    static final long FAILED = Long.MAX_VALUE;

    private static final String SELECT_ENTRIES =
            "SELECT event, attempt_count, failure_count, attempted_ms, error, due_ms FROM webhook_events WHERE name = :name AND ";

    private final Database database;

    /** Includes every call of this instance's partitions that has a row. */
    private final Set<String> callIds = ConcurrentHashMap.newKeySet();

    /**
     * A stored event.
     *
     * @param failureCount the attempts that failed although the receiver had accepted another event since the previous one
     */
    record Entry(Event event, int attemptCount, int failureCount, long attemptedMillis, String error, long dueMillis) {

        static Entry createUnattempted(Event event) {
            return new Entry(event, 0, 0, 0, "", 0);
        }
    }

    SetAsideEvents(Database database) {
        this.database = database;
    }

    /** Returns false only if {@link #isBlocked} would. A join's other source may be in another instance's partition. */
    boolean mayBeBlocked(Event event) {
        return callIds.contains(event.getCallId()) || !event.getSources().isEmpty();
    }

    /** An event that is stored already counts as blocked, so that a seek does not send it twice. */
    boolean isBlocked(Event event) throws SQLException {
        return hasRowThrough(event, event.getOffset());
    }

    void loadCallIds() throws SQLException {
        var storedIds = Set.copyOf(database.queryRows(
                "SELECT DISTINCT call_id FROM webhook_calls WHERE name = :name", row -> row.getString(1)));
        callIds.addAll(storedIds);
        callIds.retainAll(storedIds);
    }

    void addEntry(Entry entry) throws SQLException {
        Event event = entry.event();
        database.executeUpdate(
                "INSERT INTO webhook_events VALUES (:name, ?, ?, ?, ?, ?, ?, ?) ON CONFLICT DO NOTHING",
                event.getOffset(),
                event.toString(),
                hasRowThrough(event, event.getOffset() - 1) ? BLOCKED : entry.dueMillis(),
                entry.attemptCount(),
                entry.failureCount(),
                entry.attemptedMillis(),
                entry.error());
        for (String callId : listCallIds(event)) {
            callIds.add(callId);
            database.executeUpdate(
                    "INSERT INTO webhook_calls VALUES (:name, ?, ?) ON CONFLICT DO NOTHING", callId, event.getOffset());
        }
    }

    /** Returns up to {@code maxCount} events that are due and not blocked. No instance gets them again before {@code leaseEndMillis}. */
    List<Entry> claimEntries(long nowMillis, long leaseEndMillis, int maxCount) throws SQLException {
        List<Entry> entries = database.queryRows(
                SELECT_ENTRIES + "due_ms <= ? ORDER BY due_ms, event_offset LIMIT ?",
                SetAsideEvents::readEntry,
                nowMillis,
                maxCount);
        for (Entry entry : entries) {
            setDueMillis(entry.event().getOffset(), leaseEndMillis);
        }
        return entries;
    }

    void updateEntry(Entry entry) throws SQLException {
        database.executeUpdate(
                "UPDATE webhook_events SET due_ms = ?, attempt_count = ?, failure_count = ?, attempted_ms = ?, error = ? WHERE name = :name AND event_offset = ?",
                entry.dueMillis(),
                entry.attemptCount(),
                entry.failureCount(),
                entry.attemptedMillis(),
                entry.error(),
                entry.event().getOffset());
    }

    /** Deletes {@code event}, and makes the events due that only it has blocked. */
    void removeEvent(Event event) throws SQLException {
        database.executeUpdate("DELETE FROM webhook_events WHERE name = :name AND event_offset = ?", event.getOffset());
        Set<String> eventCallIds = listCallIds(event);
        for (String callId : eventCallIds) {
            database.executeUpdate(
                    "DELETE FROM webhook_calls WHERE name = :name AND call_id = ? AND event_offset = ?",
                    callId,
                    event.getOffset());
        }
        for (String callId : eventCallIds) {
            for (long offset : findFirstOffset(callId)) {
                for (Entry next : database.queryRows(
                        SELECT_ENTRIES + "event_offset = ? AND due_ms = ?",
                        SetAsideEvents::readEntry,
                        offset,
                        BLOCKED)) {
                    if (!hasRowThrough(next.event(), offset - 1)) {
                        setDueMillis(offset, 0);
                    }
                }
            }
        }
    }

    void redriveEvent(Event event) throws SQLException {
        database.executeUpdate(
                "UPDATE webhook_events SET due_ms = 0, attempt_count = 0, failure_count = 0 WHERE name = :name AND event_offset = ? AND due_ms = ?",
                event.getOffset(),
                FAILED);
    }

    long countEvents() throws SQLException {
        return database.queryRows("SELECT COUNT(*) FROM webhook_events WHERE name = :name", row -> row.getLong(1))
                .getFirst();
    }

    /** Returns the events that have had an attempt, in offset order. */
    List<Entry> listAttemptedEntries(long afterOffset, int maxCount) throws SQLException {
        return database.queryRows(
                SELECT_ENTRIES + "attempt_count > 0 AND event_offset > ? ORDER BY event_offset LIMIT ?",
                SetAsideEvents::readEntry,
                afterOffset,
                maxCount);
    }

    private void setDueMillis(long offset, long dueMillis) throws SQLException {
        database.executeUpdate(
                "UPDATE webhook_events SET due_ms = ? WHERE name = :name AND event_offset = ?", dueMillis, offset);
    }

    private boolean hasRowThrough(Event event, long offset) throws SQLException {
        for (String callId : listCallIds(event)) {
            if (findFirstOffset(callId).stream().anyMatch(firstOffset -> firstOffset <= offset)) {
                return true;
            }
        }
        return false;
    }

    /** Returns no element if the call has no row. */
    private List<Long> findFirstOffset(String callId) throws SQLException {
        return database.queryRows(
                "SELECT event_offset FROM webhook_calls WHERE name = :name AND call_id = ? ORDER BY event_offset LIMIT 1",
                row -> row.getLong(1),
                callId);
    }

    private static Set<String> listCallIds(Event event) {
        Set<String> ids = new LinkedHashSet<>(List.of(event.getCallId()));
        event.getSources().forEach(source -> ids.add(source.callId()));
        event.getTargets().forEach(target -> ids.add(target.callId()));
        return ids;
    }

    private static Entry readEntry(ResultSet row) throws SQLException {
        return new Entry(
                Event.fromJson(row.getString(1).getBytes(StandardCharsets.UTF_8)),
                row.getInt(2),
                row.getInt(3),
                row.getLong(4),
                row.getString(5),
                row.getLong(6));
    }
}
