package io.callswitch.calls.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.wire.WireMessage;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Classifies every field of an event and a call, and renders messages in which each text is the name of its field. */
class RedactionTest {
    private static final Set<String> NUMBER_FIELDS = Set.of(
            "CallState.caller",
            "CallState.from",
            "CallState.to",
            "Header.name",
            "Header.value",
            "Leg.from",
            "Leg.to",
            "NewLeg.caller");
    private static final Set<String> CONTENT_FIELDS = Set.of(
            "Attribute.key",
            "Attribute.value_json",
            "Event.text",
            "Event.user_data",
            "Gather.digits",
            "Header.name",
            "Header.value",
            "Playback.media",
            "Playback.text");

    /** No reader gets these, whatever its token. */
    private static final Set<String> INTERNAL_FIELDS =
            Set.of("Event.media", "Fallback.commands", "Leg.media", "Leg.sent_digits");

    private static final Set<String> SAFE_FIELDS = parseFields("""
            Event: tenant
            Event: call_id sequence epoch owner type time_micros interaction_id leg_id agent_ids queue
            Event: request_id signal_sequence sources targets occurred_at_micros reason source_call_id
            Event: other_queue call_context stay_answered_at_micros typed_at_micros gather_id
            Event: records_hold_version is_fallback fallback application call new_leg bill attribute_changes
            Event: queue_stay playback gather recording role keep_alone
            NewLeg: leg attributes
            Bill: leg ended_at_micros cause hung_up_by estimated records_departure records_release
            Bill: estimates_stay
            AttributeChanges: attributes
            RelatedCall: call_id last_sequence leg_ids interaction_id agent_ids queue last_event_index
            Successor: call_id leg_ids
            CallState: tenant
            CallState: call_id sequence status interaction_id conference_id created_leg_count
            CallState: ended_inherited_leg_ids directive_version_base legs attributes queue queue_stay recording
            CallState: playbacks end_deadline_micros release_policy from_customer supervised
            CallState: connected_through_micros ringing_through_micros released_legs fallback
            CallState: fallback_deadline_micros closed_at_micros successors
            Fallback: after_ms running awaited_playback_id
            ReleasedLeg: leg_id last_signal_sequence released_at_micros instance_id epoch
            Leg: leg_id state trunk inbound agent_id muted role last_signal_sequence created_at_micros
            Leg: ringing_at_micros answered_at_micros held_at_micros hold_micros ring_deadline_micros gather
            Leg: sent_digit_count signaled_at_micros clock_correction_micros masking dialed keep_alone
            Leg: recent_holds unmasked_at_micros masking_ended_at_micros signaled_answer_micros
            Leg: holds_incomplete clock_unreliable clock_verified unmasked_version hold_command_version
            Leg: headers instance_id adoption
            Adoption: epoch time_micros watermark_micros
            Hold: start_micros duration_micros
            RecentHolds: holds
            QueueStay: stay_id queue enqueued_at_micros leg_id answered_at_micros signaled_answer_micros
            QueueStay: ended_at_micros estimated
            Recording: recording_id started_at_micros paused ended_at_micros estimated
            Playback: playback_id leg_id loop
            Gather: gather_id max_digits terminator sensitive deadline_micros inter_digit_timeout_ms
            Gather: digit_deadline_micros masking_continues typing_deadline_micros started_at_micros
            Gather: earlier_keys_applied last_key_micros start_version
            """);

    private static final Pattern MARKER = Pattern.compile("<(\\w+\\.\\w+)>");

    @Test
    void classifiesEveryField() {
        Set<String> unclassified = new TreeSet<>();
        collectFields(Event.getDescriptor(), unclassified);
        List.of(NUMBER_FIELDS, CONTENT_FIELDS, INTERNAL_FIELDS, SAFE_FIELDS).forEach(unclassified::removeAll);

        assertThat(unclassified)
                .as(
                        "Fields to add to a set of RedactionTest. Render a number or content with JsonOutput.writeAddress or writeContent")
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource(Redaction.class)
    void removesExactlyTheFieldsOfItsPoliciesFromEveryEvent(Redaction redaction) {
        Set<String> renderedFields = new HashSet<>();
        for (EventType type : EventType.values()) {
            if (type == EventType.UNRECOGNIZED || type == EventType.EVENT_TYPE_UNSPECIFIED) {
                continue;
            }
            for (FieldDescriptor payload :
                    Event.getDescriptor().getRealOneofs().getFirst().getFields()) {
                Event.Builder event = Event.newBuilder();
                setAllFields(event);
                setField(event, payload);
                var encoded =
                        WireMessage.wrapContent(event.setType(type).build().toByteString(), EventJson.MAX_FIELD_NUMBER);
                boolean hasErrorText = type == EventType.FALLBACK_SKIPPED && event.hasText();
                renderedFields.addAll(checkRendering(
                        hasErrorText && redaction != Redaction.NONE ? Set.of("Event.text") : Set.of(),
                        redaction,
                        applied -> new EventJson(applied).renderEncodedEvent(1, encoded)));
            }
        }
        assertThat(renderedFields).containsAll(NUMBER_FIELDS).containsAll(CONTENT_FIELDS);
    }

    @ParameterizedTest
    @EnumSource(Redaction.class)
    void removesExactlyTheFieldsOfItsPoliciesFromACall(Redaction redaction) {
        var call = (CallState) setAllFields(CallState.newBuilder());

        assertThat(checkRendering(Set.of(), redaction, applied -> CallJson.renderCall(call, 1, "switch-1", applied)))
                .contains("Leg.to", "Attribute.value_json");
        checkRendering(Set.of(), redaction, applied -> CallJson.renderOfflineCall(call, 1, "switch-1", applied));
    }

    /** Returns the texts of the rendering with no redaction. */
    private static Set<String> checkRendering(
            Set<String> otherRedactedFields, Redaction redaction, Function<Redaction, byte[]> renderer) {
        Set<String> allFields = findMarkers(renderer.apply(Redaction.NONE));
        assertThat(allFields).doesNotContainAnyElementsOf(INTERNAL_FIELDS);
        Set<String> expectedFields = new TreeSet<>(allFields);
        expectedFields.removeAll(otherRedactedFields);
        expectedFields.removeAll(redaction.hidesNumbers() ? NUMBER_FIELDS : Set.of());
        expectedFields.removeAll(redaction.hidesContent() ? CONTENT_FIELDS : Set.of());
        assertThat(findMarkers(renderer.apply(redaction))).isEqualTo(expectedFields);
        return allFields;
    }

    private static Set<String> findMarkers(byte[] json) {
        return MARKER.matcher(new String(json, UTF_8))
                .results()
                .map(match -> match.group(1))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static Message setAllFields(Message.Builder message) {
        message.getDescriptorForType().getFields().forEach(field -> setField(message, field));
        return message.build();
    }

    private static void setField(Message.Builder message, FieldDescriptor field) {
        String marker = "<" + formatField(field) + ">";
        Object value = switch (field.getJavaType()) {
            case STRING -> marker;
            case BYTE_STRING -> ByteString.copyFromUtf8(marker);
            case INT -> 1;
            case LONG -> 1L;
            case BOOLEAN -> true;
            case ENUM -> field.getEnumType().getValues().getLast();
            default -> setAllFields(message.newBuilderForField(field));
        };
        message.setField(field, field.isRepeated() ? List.of(value) : value);
    }

    private static void collectFields(Descriptor message, Set<String> names) {
        for (FieldDescriptor field : message.getFields()) {
            if (names.add(formatField(field)) && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                collectFields(field.getMessageType(), names);
            }
        }
    }

    private static String formatField(FieldDescriptor field) {
        return field.getContainingType().getName() + "." + field.getName();
    }

    private static Set<String> parseFields(String lines) {
        return lines.lines()
                .map(line -> line.split(":? ", -1))
                .flatMap(words -> Arrays.stream(words).skip(1).map(name -> words[0] + "." + name))
                .collect(Collectors.toSet());
    }
}
