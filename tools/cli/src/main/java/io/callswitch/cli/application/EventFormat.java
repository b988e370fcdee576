package io.callswitch.cli.application;

import io.callswitch.client.model.Event;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Objects;

/** Formats an event as one line of text. */
final class EventFormat {
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);

    private EventFormat() {}

    static String formatEvent(Event event) {
        return "%8d  %s  %-14s %3d  %-23s %-16s %s"
                .formatted(
                        event.getOffset(),
                        TIME_FORMAT.format(event.getTime()),
                        event.getCallId(),
                        event.getSequence(),
                        event.getTypeName(),
                        Objects.toString(event.getLegId(), "-"),
                        event.getData());
    }
}
