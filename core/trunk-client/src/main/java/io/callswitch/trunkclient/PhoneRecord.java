package io.callswitch.trunkclient;

import java.util.List;

/**
 * What one phone did and heard, from its own point of view. Times are on the cluster's clock. A time is 0 if the phone did not do it.
 *
 * @param answeredAtMicros the time in the phone's first answer signal
 * @param hungUpAtMicros the time in the phone's first hangup signal
 * @param releasedAtMicros when the trunk released the phone, which is its end unless it hung up earlier
 * @param playbackIds every playback that the phone started to hear, with repetitions
 * @param heardDigits the digits that the switch sent to the phone
 */
public record PhoneRecord(
        String legId,
        long answeredAtMicros,
        long hungUpAtMicros,
        long releasedAtMicros,
        List<String> playbackIds,
        String heardDigits) {}
