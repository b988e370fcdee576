package io.callswitch.launcher;

import io.callswitch.server.http.Json;
import io.callswitch.transport.disk.FileOperations;
import io.callswitch.trunkclient.PhoneRecord;
import io.callswitch.trunkclient.TrunkClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Appends each finished phone's own record to a file, as one line of JSON. */
final class PhoneRecordWriter implements TrunkClient.Listener {
    private final Path file;

    /** Creates {@code file} if it is missing, so that an unwritable path fails at the start. */
    PhoneRecordWriter(Path file) {
        this.file = file;
        appendText("");
    }

    @Override
    public void onLegFinished(PhoneRecord phoneRecord) {
        byte[] json = Json.writeObject(generator -> {
            generator.writeStringProperty("leg_id", phoneRecord.legId());
            generator.writeNumberProperty("answered_at_micros", phoneRecord.answeredAtMicros());
            generator.writeNumberProperty("hung_up_at_micros", phoneRecord.hungUpAtMicros());
            generator.writeNumberProperty("released_at_micros", phoneRecord.releasedAtMicros());
            Json.writeStrings(generator, "playback_ids", phoneRecord.playbackIds());
            generator.writeStringProperty("heard_digits", phoneRecord.heardDigits());
        });
        appendText(new String(json, StandardCharsets.UTF_8) + "\n");
    }

    private void appendText(String text) {
        FileOperations.runUnchecked(
                "write",
                file,
                () -> Files.writeString(file, text, StandardOpenOption.CREATE, StandardOpenOption.APPEND));
    }
}
