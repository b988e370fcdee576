package io.callswitch.comparison.feed;

import io.callswitch.bench.measurement.ActionTagCodec;
import io.callswitch.bench.traffic.RandomValues;
import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.bench.workload.Workload;
import io.callswitch.bench.workload.Workloads;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.AttributeChanges;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.RelatedCall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Generates the events of one thread's publishers. Once all calls are live, one event in 50 is a cross-shard join. */
final class MockCalls {
    static final int SHARDS_PER_PUBLISHER = 2;

    /** A join follows its remote source's last event by this many other joins, so some joins reach the feed first. */
    private static final int PENDING_SOURCE_COUNT = 3;

    private final List<MockPublisher> publishers;
    private final int firstShard;
    private final int liveCallCount;
    private final SplittableRandom random;
    private final RandomValues values;
    private final Workload.Payload payload;
    private final long[] lastCallNumbers;
    private final List<Call> liveCalls = new ArrayList<>();
    private final LoadOptions options;

    // A sampled call joins only another sampled one, so that a consumer has both sources.
    private final ArrayDeque<Call> sampledSources = new ArrayDeque<>();
    private final ArrayDeque<Call> unsampledSources = new ArrayDeque<>();

    /** Whether the calls of the current action are sampled. */
    private boolean sampled;

    private long sampledEventCount;
    private long scheduledMicros;
    private long eventCount;

    MockCalls(List<MockPublisher> publishers, int firstShard, LoadOptions options) {
        var plan = new TrafficPlan(Workloads.loadWorkload("shift-change"), 10, 96, 1);
        this.options = options;
        this.publishers = publishers;
        this.firstShard = firstShard;
        liveCallCount = options.getCallsPerThread();
        random = new SplittableRandom(firstShard);
        values = new RandomValues(plan, random);
        payload = plan.workload().payload();
        lastCallNumbers = new long[SHARDS_PER_PUBLISHER * publishers.size()];
    }

    long getEventCount() {
        return eventCount;
    }

    long getSampledEventCount() {
        return sampledEventCount;
    }

    /** Appends one or two events, whose latency counts from {@code actionMicros}. */
    void runAction(long actionMicros) {
        scheduledMicros = actionMicros;
        int callIndex = liveCalls.size() < liveCallCount ? liveCalls.size() : random.nextInt(liveCallCount);
        sampled = callIndex % options.getSampleInterval() == 0;
        if (callIndex == liveCalls.size()) {
            liveCalls.add(createCall());
            return;
        }

        Call call = liveCalls.get(callIndex);
        // 95 actions have 100 events.
        int actionNumber = random.nextInt(95);
        if (actionNumber < 2) {
            ArrayDeque<Call> pendingSources = sampled ? sampledSources : unsampledSources;
            pendingSources.add(createCall());
            if (pendingSources.size() > PENDING_SOURCE_COUNT) {
                liveCalls.set(callIndex, joinCalls(call, pendingSources.remove()));
            }
        } else if (actionNumber < 5) {
            appendEvent(call, createEvent(call, EventType.CALL_ENDED));
            liveCalls.set(callIndex, createCall());
        } else if (actionNumber < 25) {
            var note = Attribute.newBuilder().setKey("note").setValueJson('"' + drawText() + '"');
            appendEvent(
                    call,
                    createCommandEvent(call, EventType.CALL_ATTRIBUTES_CHANGED)
                            .setAttributeChanges(AttributeChanges.newBuilder().addAttributes(note)));
        } else if (actionNumber < 45) {
            call.held = !call.held;
            appendEvent(
                    call,
                    createCommandEvent(call, call.held ? EventType.LEG_HELD : EventType.LEG_UNHELD)
                            .setLegId(CallIds.formatLegId(call.id, 1))
                            .setUserData(drawText()));
        } else {
            Event.Builder event = createEvent(call, EventType.SPEECH_TRANSCRIBED);
            appendEvent(
                    call,
                    event.setLegId(CallIds.formatLegId(call.id, 2))
                            .setSignalSequence(call.sequence)
                            .setOccurredAtMicros(event.getTimeMicros())
                            .setText(drawText()));
        }
    }

    private Call createCall() {
        Call call = allocateCall(random.nextInt(lastCallNumbers.length));
        appendEvent(call, createFirstEvent(call, EventType.CALL_CREATED));
        return call;
    }

    private Call joinCalls(Call localSource, Call remoteSource) {
        Call target = allocateCall(localSource.shardIndex);
        appendEvent(
                target,
                createFirstEvent(target, EventType.CALL_JOINED)
                        .addSources(describeCall(localSource).setLastSequence(localSource.sequence))
                        .addSources(describeCall(remoteSource)
                                .setLastSequence(remoteSource.sequence)
                                .setLastEventIndex(remoteSource.lastEventIndex))
                        .addTargets(describeCall(target)));
        return target;
    }

    private Call allocateCall(int shardIndex) {
        String callId = CallIds.formatCallId(firstShard + shardIndex, ++lastCallNumbers[shardIndex]);
        return new Call(
                callId,
                shardIndex,
                values.drawAgentId(),
                sampled && options.isSampled() ? options.getSampleQueue() : values.drawQueue());
    }

    private static RelatedCall.Builder describeCall(Call call) {
        return RelatedCall.newBuilder()
                .setCallId(call.id)
                .setInteractionId(call.getInteractionId())
                .addAgentIds(call.agentId)
                .setQueue(call.queue);
    }

    private Event.Builder createFirstEvent(Call call, EventType type) {
        Event.Builder event = createCommandEvent(call, type).setUserData(drawText());
        var state = CallState.newBuilder()
                .setCallId(call.id)
                .setSequence(1)
                .setStatus(CallState.Status.ACTIVE)
                .setInteractionId(call.getInteractionId())
                .setQueue(call.queue)
                .setFrom("+1" + random.nextLong(2_000_000_000L, 10_000_000_000L))
                .setTo("+18005550100");
        for (int ordinal = 1; ordinal <= 2; ordinal++) {
            state.addLegs(Leg.newBuilder()
                    .setLegId(CallIds.formatLegId(call.id, ordinal))
                    .setState(Leg.State.ANSWERED)
                    .setTrunk("bench")
                    .setFrom(state.getFrom())
                    .setTo(state.getTo())
                    .setCreatedAtMicros(event.getTimeMicros())
                    .setAnsweredAtMicros(event.getTimeMicros()));
        }
        return event.setCall(state);
    }

    private Event.Builder createCommandEvent(Call call, EventType type) {
        return createEvent(call, type).setRequestId(new UUID(scheduledMicros, random.nextLong()).toString());
    }

    private Event.Builder createEvent(Call call, EventType type) {
        return Event.newBuilder()
                .setCallId(call.id)
                .setSequence(++call.sequence)
                .setEpoch(1)
                .setOwner("switch-" + (firstShard + call.shardIndex) / SHARDS_PER_PUBLISHER)
                .setType(type)
                .setTimeMicros(System.currentTimeMillis() * 1000 + scheduledMicros % 1000)
                .setInteractionId(call.getInteractionId())
                .addAgentIds(call.agentId)
                .setQueue(call.queue);
    }

    private void appendEvent(Call call, Event.Builder event) {
        event.setUserData(event.getUserData()
                + OrderChecker.TAG_CODEC.formatTag(
                        scheduledMicros, /* transfer= */ false, ActionTagCodec.NO_ENTRY_NODE));
        call.lastEventIndex = publishers
                .get(call.shardIndex / SHARDS_PER_PUBLISHER)
                .appendEvent(firstShard + call.shardIndex, event.build());
        eventCount++;
        sampledEventCount += sampled ? 1 : 0;
    }

    private String drawText() {
        long length = Math.round(values.drawLognormal(payload.meanBytes(), payload.sigma())) - ActionTagCodec.LENGTH;
        return values.drawText(Math.clamp(length, 1, payload.maxBytes()));
    }

    private static final class Call {
        final String id;
        final int shardIndex;
        final String agentId;
        final String queue;
        long sequence;
        long lastEventIndex;
        boolean held;

        Call(String id, int shardIndex, String agentId, String queue) {
            this.id = id;
            this.shardIndex = shardIndex;
            this.agentId = agentId;
            this.queue = queue;
        }

        String getInteractionId() {
            return "i" + id.substring(1);
        }
    }
}
