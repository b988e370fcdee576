package io.callswitch.checker;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields of an event's public JSON that the rules read. An absent string or list is empty. */
record Event(
        long offset,
        String callId,
        long sequence,
        long epoch,
        String owner,
        String type,
        String time,
        String tenant,
        String interactionId,
        String legId,
        List<String> agentIds,
        String queue,
        String otherQueue,
        String requestId,
        long signalSequence,
        Data data) {
    /** Returns the time since the Unix epoch, or 0 for an absent one. */
    static long toMicros(@Nullable Instant instant) {
        return instant == null ? 0 : ChronoUnit.MICROS.between(Instant.EPOCH, instant);
    }

    boolean isJoinOrSplit() {
        return type.equals("call.joined") || type.equals("call.split");
    }

    long getTimeMicros() {
        return toMicros(Timestamps.parseInstant(time));
    }

    /** Returns the time that the trunk reported, or 0 if the event is not a signal's. */
    long getOccurredAtMicros() {
        return toMicros(data.occurredAt);
    }

    @Override
    public String toString() {
        return type + " " + callId + "#" + sequence + " at offset " + offset;
    }

    /** An event's {@code data}, or an object nested in a call's context, which has a subset of the same fields. */
    record Data(
            String reason,
            @Nullable Instant occurredAt,
            @Nullable Instant createdAt,
            @Nullable Instant ringingAt,
            @Nullable Instant answeredAt,
            @Nullable Instant endedAt,
            long talkMs,
            long holdMs,
            boolean estimated,
            @Nullable Instant expiresAt,
            List<RelatedCall> sources,
            List<RelatedCall> targets,
            List<Data> legs,
            List<Data> playbacks,
            @Nullable Data gather,
            @Nullable Data recording,
            @Nullable Data queueStay,
            @Nullable Data call,
            @Nullable String conferenceId,
            @Nullable String legId,
            boolean keepAlone,
            boolean abandoned,
            boolean sensitive,
            int maxDigits,
            @Nullable String terminator,
            @Nullable String digit,
            String digits,
            @Nullable String text,
            @Nullable String playbackId,
            @Nullable String gatherId,
            @Nullable String recordingId,
            @Nullable String stayId,
            @Nullable String sourceCallId,
            String role,
            String trunk,
            long fallbackAfterMs,
            boolean byFallback) {
        /** Returns the activity whose id this object has. */
        Activity getActivity() {
            if (playbackId != null) {
                return new Activity(Activity.PLAYBACK, playbackId);
            }
            if (gatherId != null) {
                return new Activity("gather", gatherId);
            }
            if (recordingId != null) {
                return new Activity("recording", recordingId);
            }
            if (stayId != null) {
                return new Activity(Activity.QUEUE_STAY, stayId);
            }
            throw new IllegalArgumentException("expected playback_id, gather_id, recording_id or stay_id");
        }

        /** Returns the activities that a call's context lists as open. */
        List<Activity> listOpenActivities() {
            List<@Nullable Data> objects = new ArrayList<>(playbacks);
            objects.add(recording);
            objects.add(queueStay);
            legs.forEach(leg -> objects.add(leg.gather));
            List<Activity> activities = new ArrayList<>();
            for (Data object : objects) {
                if (object != null) {
                    activities.add(object.getActivity());
                }
            }
            return activities;
        }
    }

    /** A source or target of a join or split. */
    record RelatedCall(
            String callId,
            long lastSequence,
            List<String> legIds,
            String interactionId,
            List<String> agentIds,
            String queue) {}
}
