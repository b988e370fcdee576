package io.callswitch.webhooks;

import io.callswitch.webhooks.SetAsideEvents.Entry;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** An operator's access to the calls that one destination has set aside. It works while instances run, and while none does. */
public final class SetAsideCalls implements AutoCloseable {
    private static final int PAGE_SIZE = 1_000;

    private final Database database;
    private final SetAsideEvents events;

    public SetAsideCalls(WebhooksConfig config, String destinationName) {
        database = new Database(config.database(), destinationName);
        events = new SetAsideEvents(database);
    }

    /** Describes each event whose failure holds a call and its successors. */
    public void listCalls(Consumer<ObjectNode> consumer) {
        visitEntries(entry -> consumer.accept(JsonNodeFactory.instance
                .objectNode()
                .put("call_id", entry.event().getCallId())
                .put("offset", entry.event().getOffset())
                .put("type", entry.event().getTypeName())
                .put("state", entry.dueMillis() == SetAsideEvents.FAILED ? "failed" : "retrying")
                .put("attempt_count", entry.attemptCount())
                .put(
                        "attempted_at",
                        Instant.ofEpochMilli(entry.attemptedMillis()).toString())
                .put("error", entry.error())));
    }

    /** Returns the number of stored events, including those that only wait for a failed one. */
    public long countEvents() {
        return database.runOperation(events::countEvents);
    }

    /**
     * Resumes the calls {@code callIds}, or all failed ones if that is empty, and passes each one's id to {@code onResumed}.
     *
     * @param skipsEvent whether the failed event is deleted, and not sent again
     */
    public void redriveCalls(Collection<String> callIds, boolean skipsEvent, Consumer<String> onResumed) {
        // An event that this redrive unblocks could fail before the loop reaches it, and must not be skipped too.
        long startMillis = System.currentTimeMillis();
        var remainingIds = new HashSet<>(callIds);
        visitEntries(entry -> {
            String callId = entry.event().getCallId();
            boolean failed = entry.dueMillis() == SetAsideEvents.FAILED && entry.attemptedMillis() <= startMillis;
            if (callIds.isEmpty() ? failed : remainingIds.remove(callId)) {
                database.runOperation(() -> {
                    if (skipsEvent) {
                        events.removeEvent(entry.event());
                    } else {
                        events.redriveEvent(entry.event());
                    }
                    return true;
                });
                onResumed.accept(callId);
            }
        });
    }

    @Override
    public void close() {
        database.close();
    }

    private void visitEntries(Consumer<Entry> visitor) {
        for (List<Entry> page = readPage(0);
                !page.isEmpty();
                page = readPage(page.getLast().event().getOffset())) {
            page.forEach(visitor);
        }
    }

    private List<Entry> readPage(long afterOffset) {
        return database.runOperation(() -> events.listAttemptedEntries(afterOffset, PAGE_SIZE));
    }
}
