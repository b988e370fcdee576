package io.callswitch.sip;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The first audio stream of a session description, which is all that the adapter relays.
 *
 * @param audioLines its lines from {@code m=} on, with the session's address and without a direction
 * @param sends whether the endpoint that it describes sends audio
 * @param mediaLines every {@code m=} line, since later descriptions of a dialog must keep their order
 */
record Sdp(List<String> audioLines, boolean sends, boolean receives, List<String> mediaLines, int audioIndex) {
    /** Leaves capacity in a leg's media description for the lines that {@link #formatText} and {@link MediaDescription} add. */
    private static final int MAX_AUDIO_BYTES = 3800;

    private static final int MAX_STREAM_COUNT = 16;
    private static final Pattern MEDIA_LINE = Pattern.compile("m=[!-~]{1,32} [0-9/]{1,11} [!-~]{1,32} [ -~]{1,256}");
    private static final Pattern CONNECTION_LINE = Pattern.compile("c=IN IP[46] [!-~]+");
    private static final Pattern AUDIO_LINE = Pattern.compile("[cba]=\\P{Cc}*");
    private static final Pattern DIRECTION_LINE = Pattern.compile("a=(sendrecv|sendonly|recvonly|inactive)");
    private static final String NULL_CONNECTION = "c=IN IP4 0.0.0.0";

    /** The offer for an endpoint whose codecs are unknown. */
    static final Sdp SILENT_G711 = new Sdp(
            List.of("m=audio 9 RTP/AVP 0 8", NULL_CONNECTION), false, false, List.of("m=audio 9 RTP/AVP 0 8"), 0);

    /** Returns null if {@code text} is malformed or too large, or has no enabled audio stream. */
    static @Nullable Sdp parseText(String text) {
        List<List<String>> sections = new ArrayList<>(List.of(new ArrayList<>()));
        for (String line : text.lines().map(String::strip).toList()) {
            if (line.startsWith("m=")) {
                sections.add(new ArrayList<>());
            }
            sections.getLast().add(line);
        }
        List<String> sessionLines = sections.removeFirst();
        List<String> mediaLines = sections.stream().map(List::getFirst).toList();
        if (mediaLines.size() > MAX_STREAM_COUNT || !mediaLines.stream().allMatch(MEDIA_LINE.asMatchPredicate())) {
            return null;
        }
        for (int index = 0; index < mediaLines.size(); index++) {
            if (mediaLines.get(index).startsWith("m=audio ")
                    && !mediaLines.get(index).startsWith("m=audio 0 ")) {
                return parseAudio(sessionLines, sections.get(index), mediaLines, index);
            }
        }
        return null;
    }

    private static @Nullable Sdp parseAudio(
            List<String> sessionLines, List<String> section, List<String> mediaLines, int audioIndex) {
        String connection = findLine(CONNECTION_LINE, section, sessionLines);
        String direction = findLine(DIRECTION_LINE, section, sessionLines);
        List<String> audioLines = new ArrayList<>(List.of(section.getFirst(), connection));
        section.stream()
                .filter(AUDIO_LINE.asMatchPredicate())
                .filter(line ->
                        !line.startsWith("c=") && !DIRECTION_LINE.matcher(line).matches())
                .filter(line -> !line.startsWith(MediaDescription.ATTRIBUTE))
                .forEach(audioLines::add);
        if (connection.isEmpty() || String.join("\r\n", audioLines).getBytes(UTF_8).length > MAX_AUDIO_BYTES) {
            return null;
        }
        boolean inactive = direction.equals("a=inactive");
        return new Sdp(
                List.copyOf(audioLines),
                !inactive && !direction.equals("a=recvonly"),
                !inactive && !direction.equals("a=sendonly") && !connection.equals(NULL_CONNECTION),
                mediaLines,
                audioIndex);
    }

    /** A line of the stream overrides one of the session. Returns an empty string if neither has one. */
    private static String findLine(Pattern pattern, List<String> section, List<String> sessionLines) {
        return List.of(section, sessionLines).stream()
                .flatMap(List::stream)
                .filter(pattern.asMatchPredicate())
                .findFirst()
                .orElse("");
    }

    Sdp restrictDirection(boolean maySend, boolean mayReceive) {
        return new Sdp(audioLines, sends && maySend, receives && mayReceive, mediaLines, audioIndex);
    }

    /** Returns an inactive stream with the same codecs, at the discard port of {@code connectionLine}. */
    Sdp createSilentCopy(String connectionLine) {
        List<String> lines = new ArrayList<>(List.of(replacePort(audioLines.getFirst(), 9), connectionLine));
        audioLines.stream()
                .filter(line -> line.startsWith("a=rtpmap:") || line.startsWith("a=fmtp:"))
                .forEach(lines::add);
        return new Sdp(List.copyOf(lines), false, false, mediaLines, audioIndex);
    }

    /** Returns this audio stream among the other streams of {@code layout}, which are disabled. */
    Sdp copyLayout(@Nullable Sdp layout) {
        return layout == null
                ? new Sdp(audioLines, sends, receives, List.of(audioLines.getFirst()), 0)
                : new Sdp(audioLines, sends, receives, layout.mediaLines, layout.audioIndex);
    }

    String formatText(long sessionId, long version) {
        List<String> lines =
                new ArrayList<>(List.of("v=0", "o=- " + sessionId + " " + version + " IN IP4 0.0.0.0", "s=-", "t=0 0"));
        for (int index = 0; index < mediaLines.size(); index++) {
            if (index == audioIndex) {
                lines.addAll(audioLines);
                lines.add(sends ? (receives ? "a=sendrecv" : "a=sendonly") : (receives ? "a=recvonly" : "a=inactive"));
            } else {
                lines.addAll(List.of(replacePort(mediaLines.get(index), 0), NULL_CONNECTION));
            }
        }
        return String.join("\r\n", lines) + "\r\n";
    }

    private static String replacePort(String mediaLine, int port) {
        return mediaLine.replaceFirst(" [0-9/]+ ", " " + port + " ");
    }
}
