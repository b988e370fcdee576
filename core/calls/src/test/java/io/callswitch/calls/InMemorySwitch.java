package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.callswitch.calls.fallback.Fallbacks;
import io.callswitch.calls.json.CallJson;
import io.callswitch.calls.json.CommandJson;
import io.callswitch.calls.json.CommandSender;
import io.callswitch.calls.json.EventJson;
import io.callswitch.calls.json.Redaction;
import io.callswitch.calls.json.RequestObject;
import io.callswitch.calls.json.SignalJson;
import io.callswitch.calls.signal.SignalOrder;
import io.callswitch.calls.signal.SignalResult;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.Estimate;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.wire.ResizableBytes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One owner, one follower and one gateway with no replication, driven by JSON in which {@code '} stands for a quote.
 * After every action it checks that the follower derives the owner's state from the encoded events and from the patches.
 */
final class InMemorySwitch implements CallContext {
    /** 2027-01-08T09:00:00Z. */
    static final long START_MICROS = 1_799_398_800_000_000L;

    final List<JsonNode> events = new ArrayList<>();
    final Map<String, CallState> calls = new HashMap<>();
    final Map<String, Directive> directives = new HashMap<>();
    final Map<String, Long> watermarkMicrosByLegId = new HashMap<>();
    final List<Estimate> estimates = new ArrayList<>();
    final LiveCalls liveCalls = new LiveCalls();
    CommandSender sender = CommandSender.ANONYMOUS;
    boolean expectsLateSignals;
    boolean writesFormat4 = true;
    boolean hasUnconfirmedTrunk;

    private final Map<String, CallState> followerCalls = new HashMap<>();
    private long nowMicros = START_MICROS;
    private long callCount;
    private long requestCount;

    @Override
    public long getNowMicros() {
        return nowMicros;
    }

    @Override
    public boolean mayLackSignals(WireLeg leg, long timeMicros) {
        return hasUnconfirmedTrunk;
    }

    @Override
    public long getWatermarkMicros(WireLeg leg) {
        return watermarkMicrosByLegId.getOrDefault(leg.getLegId(), nowMicros);
    }

    @Override
    public boolean canWriteFormat4() {
        return writesFormat4;
    }

    @Override
    public long getEpoch() {
        return 3;
    }

    @Override
    public String getOwner() {
        return "switch-2";
    }

    @Override
    public String allocateCallId() {
        return CallIds.formatCallId(0, ++callCount);
    }

    static RequestObject parseBody(String text) {
        return RequestObject.parseBody(text.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    static JsonNode parseJson(String text) {
        return JsonMapper.shared().readTree(text.replace('\'', '"'));
    }

    /** Returns the new call's id. */
    String createCall(String body) {
        Command command = CommandJson.parseCreation(parseBody(body), "r" + ++requestCount, sender);
        Transition transition = CallEngine.createCall(Tenants.DEFAULT, command, this);
        commitTransition(transition);
        return transition.result().getCallId();
    }

    /** Returns the response. */
    JsonNode sendCommand(String callId, String body) {
        Command command = CommandJson.parseCommand(parseBody(body), "r" + ++requestCount, sender, "");
        Transition transition = Commands.isJoin(command)
                ? CallEngine.joinCalls(getCall(callId), getCall(command.getOtherCallId()), 0, command, this)
                : CallEngine.executeCommand(getCall(callId), command, this);
        commitTransition(transition);
        return JsonMapper.shared().readTree(CommandJson.renderResult(command.getRequestId(), transition.result()));
    }

    SignalResult sendSignal(String callId, String body) {
        return sendSignal(callId, SignalJson.parseSignal(callId, parseBody(body)));
    }

    SignalResult sendSignal(String callId, Signal received) {
        Signal signal = SignalOrder.resolveVersion(getCall(callId), received);
        SignalResult result = CallEngine.applySignal(getCall(callId), signal, this);
        if (result instanceof SignalResult.Forward(String successorId)) {
            return sendSignal(successorId, signal);
        }
        if (result instanceof SignalResult.Applied(Transition transition)) {
            commitTransition(transition);
        }
        if (result instanceof SignalResult.Skipped(Transition transition)) {
            CallState.Builder call = followerCalls.get(callId).toBuilder();
            call.getLegsBuilder(Calls.getLegIds(call.build()).indexOf(signal.getLegId()))
                    .setLastSignalSequence(signal.getSignalSequence());
            followerCalls.put(callId, call.build());
            commitTransition(transition);
        }
        return result;
    }

    /** Fires no timer, as during an outage. */
    void advanceClock(long millis) {
        nowMicros += millis * 1000;
    }

    void advanceTime(long millis) {
        advanceClock(millis);
        for (var liveCall : liveCalls.copyCalls()) {
            WireCall call = getCall(liveCall.decodeState().getCallId());
            if (call.getNextDeadlineMicros() <= nowMicros) {
                commitTransition(CallEngine.expireTimers(call, this, _ -> true));
            }
            while (CallEngine.isDue(getCall(call.getCallId()).getFallbackDueMicros(), nowMicros)) {
                commitTransition(Fallbacks.runNextStep(getCall(call.getCallId()), this));
            }
        }
    }

    JsonNode readCall(String callId) {
        return JsonMapper.shared()
                .readTree(CallJson.renderCall(calls.get(callId), getEpoch(), getOwner(), Redaction.NONE));
    }

    List<JsonNode> findEvents(String type) {
        return events.stream()
                .filter(event -> event.get("type").asString().equals(type))
                .toList();
    }

    /** Returns the values at {@code pointer} in the events of one type. */
    List<String> findValues(String type, String pointer) {
        return findEvents(type).stream()
                .map(event -> event.at(pointer).asString(""))
                .toList();
    }

    List<String> getEventTypes(String callId) {
        return events.stream()
                .filter(event -> event.get("call_id").asString().equals(callId))
                .map(event -> event.get("type").asString())
                .toList();
    }

    WireCall getCall(String callId) {
        return WireCall.encodeState(calls.get(callId));
    }

    void commitTransition(Transition transition) {
        parseEvents(transition).forEach(this::applyEvent);
        for (LegDirective encoded : transition.directives()) {
            Directive directive = parseDirective(encoded);
            Directive previous = directives.put(directive.getLegId(), directive);
            assertThat(directive.getVersion()).isGreaterThan(previous == null ? 0 : previous.getVersion());
        }
        transition.changes().forEach(this::applyChange);
        if (transition.estimate() != null) {
            estimates.add(transition.estimate());
        }
    }

    private void applyChange(ChangedCall change) {
        WireCall call = change.call();
        if (change.patch() != null) {
            WireCall previous = getCall(call.getCallId());
            var patched = new ResizableBytes(previous.toByteArray(), previous.getSizeBytes());
            patched.applyPatch(change.patch().createReader());
            assertThat(patched.toByteArray()).isEqualTo(call.toByteArray());
        }
        if (!change.deadlineChanged() && !change.created()) {
            assertThat(call.getNextTimerMicros())
                    .isEqualTo(getCall(call.getCallId()).getNextTimerMicros());
        }
        calls.put(call.getCallId(), call.decodeState());
        if (expectsLateSignals) {
            // A signal that a command overtook has no event, so only the owner has its correction of the bill.
            assertThat(CallJson.renderCall(followerCalls.get(call.getCallId()), 0, "", Redaction.NONE))
                    .isEqualTo(CallJson.renderCall(call.decodeState(), 0, "", Redaction.NONE));
        } else {
            assertThat(followerCalls.get(call.getCallId()).toByteArray()).isEqualTo(call.toByteArray());
        }
        // The directives that the events caused must equal what a new owner would send.
        var expectedDirectives = new ArrayList<LegDirective>();
        Directives.collectAll(call, expectedDirectives);
        for (LegDirective expected : expectedDirectives) {
            assertThat(clearCounters(directives.get(expected.legId())))
                    .isEqualTo(clearCounters(parseDirective(expected)));
        }
    }

    private void applyEvent(Event event) {
        CallState call = CallReducer.applyEvent(followerCalls.get(event.getCallId()), event);
        followerCalls.put(event.getCallId(), call);
        if (event.getType() == EventType.CALL_JOINED) {
            for (RelatedCall source : event.getSourcesList()) {
                followerCalls.compute(
                        source.getCallId(),
                        (_, state) -> CallReducer.supersedeByJoin(
                                        WireCall.encodeState(state), event.getCallId(), event.getTimeMicros())
                                .decodeState());
            }
        }

        liveCalls.applyEvent(event);
        events.add(JsonMapper.shared().readTree(EventJson.renderEvent(events.size() + 1, event)));
    }

    private static Directive clearCounters(Directive directive) {
        return directive.toBuilder()
                .clearVersion()
                .clearCreatedAtMicros()
                .clearLastSignalSequence()
                .build();
    }

    private static Directive parseDirective(LegDirective encoded) {
        try {
            Directive directive = Directive.parseFrom(encoded.encoded());
            assertThat(encoded).isEqualTo(LegDirective.encodeDirective(encoded.instance(), directive));
            return directive;
        } catch (InvalidProtocolBufferException exception) {
            throw new AssertionError(exception);
        }
    }

    /** Also checks that the generated encoder writes the same bytes. */
    static List<Event> parseEvents(Transition transition) {
        var parsedEvents = new ArrayList<Event>();
        try (var input = transition.eventBlock().newInput();
                var output = ByteString.newOutput()) {
            for (int index = 0; index < transition.eventCount(); index++) {
                parsedEvents.add(Event.parseDelimitedFrom(input));
                parsedEvents.getLast().writeDelimitedTo(output);
            }
            assertThat(transition.eventBlock().toByteArray())
                    .isEqualTo(output.toByteString().toByteArray());
            return parsedEvents;
        } catch (IOException exception) {
            throw new AssertionError(exception);
        }
    }
}
