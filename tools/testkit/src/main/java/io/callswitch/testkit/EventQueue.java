package io.callswitch.testkit;

import io.callswitch.runtime.Scheduler;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The simulated clock and the future events, ordered by time and then by creation. */
final class EventQueue {
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowMicros;
    private long nextSequence;

    long getNowMicros() {
        return nowMicros;
    }

    Scheduler.Timer schedule(long delayMicros, Runnable task) {
        long timeMicros = nowMicros + Math.clamp(delayMicros, 0, Long.MAX_VALUE - nowMicros);
        var event = new Event(timeMicros, nextSequence++, task);
        events.add(event);
        return event;
    }

    /** Runs one event, or advances to {@code deadlineMicros} and returns false if none is due by then. */
    boolean runNextEvent(long deadlineMicros) {
        for (Event event = events.peek(); event != null && event.timeMicros <= deadlineMicros; event = events.peek()) {
            events.remove();
            if (event.task != null) {
                nowMicros = event.timeMicros;
                event.task.run();
                return true;
            }
        }
        nowMicros = Math.max(nowMicros, deadlineMicros);
        return false;
    }

    private static final class Event implements Scheduler.Timer, Comparable<Event> {
        private final long timeMicros;
        private final long sequence;
        private @Nullable Runnable task;

        Event(long timeMicros, long sequence, Runnable task) {
            this.timeMicros = timeMicros;
            this.sequence = sequence;
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public int compareTo(Event other) {
            return timeMicros == other.timeMicros
                    ? Long.compare(sequence, other.sequence)
                    : Long.compare(timeMicros, other.timeMicros);
        }
    }
}
