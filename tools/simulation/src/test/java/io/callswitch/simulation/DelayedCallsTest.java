package io.callswitch.simulation;

import static io.callswitch.simulation.cluster.SimulationSettings.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Role;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.MessageInterceptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random calls of a queued caller and dialed agents, whose signals an outage delays and reorders. Every expected figure follows
 * from the times at which the phones act, which are multiples of {@link #STEP_SECONDS}.
 */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 6, 9})
class DelayedCallsTest {
    private static final int STEP_SECONDS = 2;
    private static final int STEP_COUNT = 12;
    private static final int CALL_COUNT = 20;

    /** The phones answer before this step, and hang up or time out after it. */
    private static final int FIRST_END_STEP = 5;

    @AutoClose
    private final Scenario scenario;

    private final Random random;
    private long startMicros;

    enum Outage {
        NONE,
        PAUSED_MAJORITY,
        CUT_TRUNK
    }

    DelayedCallsTest(long seed) {
        scenario = new Scenario(seed);
        random = new Random(seed);
    }

    @ParameterizedTest
    @EnumSource
    void reportsFiguresOfPhones(Outage outage) {
        runSeconds(2);
        List<Call> calls =
                IntStream.range(0, CALL_COUNT).mapToObj(_ -> createCall()).toList();
        runSeconds(0.2);
        startMicros = scenario.simulation
                .getMachine(Trunks.toPeerId(Trunks.SIMULATOR))
                .getWallMicros();
        int outageStep = random.nextInt(FIRST_END_STEP);
        List<SimulatedNode> majority = scenario.cluster.getNodes(Role.SWITCH).subList(0, 2);
        for (int step = 0; step < STEP_COUNT; step++) {
            if (step == outageStep && outage == Outage.PAUSED_MAJORITY) {
                majority.forEach(node -> node.getMachine().pause());
            } else if (step == outageStep && outage == Outage.CUT_TRUNK) {
                scenario.simulation.getNetwork().isolate(Trunks.toPeerId(Trunks.SIMULATOR));
            }
            for (Call call : calls) {
                for (Phone phone : call.phones) {
                    phone.runStep(step);
                }
            }
            runSeconds(STEP_SECONDS);
        }
        MessageInterceptor loss = envelope -> !(envelope.message() instanceof TrunkMessage) || random.nextInt(4) > 0;
        scenario.simulation.getNetwork().addInterceptor(loss);
        scenario.simulation.getNetwork().heal();
        majority.forEach(node -> node.getMachine().resume());
        runSeconds(2);
        scenario.simulation.getNetwork().removeInterceptor(loss);
        runSeconds(8);

        calls.forEach(this::assertFigures);
    }

    /** The creation of all calls takes far less than the tolerance of 1 s, so their deadlines fall between two steps. */
    private Call createCall() {
        int maxDurationSeconds = chooseEndStep() * STEP_SECONDS + 1;
        CommandResult caller = scenario.sendCommand(
                "", "{'type':'incoming','to':'800','max_duration_ms':" + maxDurationSeconds * 1000 + "}");
        String callId = caller.getCallId();
        scenario.sendCommand(callId, "{'type':'enqueue','queue':'sales'}");
        scenario.sendCommand(callId, "{'type':'start_recording'}");
        scenario.sendCommand(callId, "{'type':'gather','max_digits':20,'leg_id':'" + caller.getLegId() + "'}");
        var phones = new ArrayList<>(List.of(new Phone(caller.getLegId(), 0, 0)));
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            int ringSeconds = chooseEndStep() * STEP_SECONDS + 1;
            String dial =
                    "{'type':'dial','to':'no-answer','agent_id':'a','ring_timeout_ms':" + ringSeconds * 1000 + "}";
            int answerStep = random.nextInt(4) == 0 ? STEP_COUNT : random.nextInt(1, FIRST_END_STEP);
            phones.add(new Phone(scenario.sendCommand(callId, dial).getLegId(), answerStep, ringSeconds));
        }
        return new Call(callId, maxDurationSeconds, phones);
    }

    private int chooseEndStep() {
        return random.nextInt(FIRST_END_STEP, STEP_COUNT);
    }

    private void assertFigures(Call call) {
        List<Event> events = scenario.getEvents().stream()
                .filter(event -> event.getCallId().equals(call.callId))
                .toList();
        int callEndSeconds = call.computeEndSeconds();
        for (Phone phone : call.phones) {
            phone.assertFigures(
                    events.stream()
                            .filter(event -> event.getLegId().equals(phone.legId))
                            .toList(),
                    Math.min(callEndSeconds, phone.getOwnEndSeconds()));
        }
        assertTime(
                "recording of " + call.callId,
                findEvent(events, EventType.RECORDING_STOPPED).getRecording().getEndedAtMicros(),
                callEndSeconds);
        int answerStep = call.phones.stream()
                .skip(1)
                .mapToInt(phone -> phone.answerStep)
                .min()
                .orElseThrow();
        var stay = findEvent(events, EventType.CALL_DEQUEUED).getQueueStay();
        assertThat(stay.getAnsweredAtMicros() == 0).isEqualTo(answerStep == STEP_COUNT);
        assertTime(
                "wait of " + call.callId,
                answerStep == STEP_COUNT ? stay.getEndedAtMicros() : stay.getAnsweredAtMicros(),
                Math.min(callEndSeconds, answerStep * STEP_SECONDS));
    }

    private void assertTime(String description, long timeMicros, int expectedSeconds) {
        assertThat((timeMicros - startMicros) / 1e6).as(description).isCloseTo(expectedSeconds, within(0.9));
    }

    private static Event findEvent(List<Event> events, EventType type) {
        return events.stream()
                .filter(event -> event.getType() == type)
                .findFirst()
                .orElseThrow();
    }

    private void runSeconds(double seconds) {
        scenario.simulation.runFor((long) (seconds * SECOND_MICROS));
    }

    private record Call(String callId, int maxDurationSeconds, List<Phone> phones) {
        /** A call lasts while it has its caller, or two agents who talk. */
        int computeEndSeconds() {
            int agentsEndSeconds = phones.stream()
                    .skip(1)
                    .filter(phone -> phone.answerStep < STEP_COUNT)
                    .map(Phone::getOwnEndSeconds)
                    .sorted((first, second) -> second - first)
                    .skip(1)
                    .findFirst()
                    .orElse(0);
            return Math.min(maxDurationSeconds, Math.max(phones.getFirst().getOwnEndSeconds(), agentsEndSeconds));
        }
    }

    private final class Phone {
        final String legId;
        final int answerStep;
        private final int ringSeconds;
        private final int hangupStep = chooseEndStep();
        private final List<Integer> heldSteps = new ArrayList<>();
        private final List<Integer> typingSteps = new ArrayList<>();

        Phone(String legId, int answerStep, int ringSeconds) {
            this.legId = legId;
            this.answerStep = answerStep;
            this.ringSeconds = ringSeconds;
        }

        int getOwnEndSeconds() {
            return Math.min(hangupStep * STEP_SECONDS, answerStep < STEP_COUNT ? Integer.MAX_VALUE : ringSeconds);
        }

        void runStep(int step) {
            if (step == hangupStep) {
                sendSignal(Signal.newBuilder().setType(Signal.Type.HANGUP));
            } else if (step == answerStep) {
                sendSignal(Signal.newBuilder().setType(Signal.Type.ANSWER));
            } else if (step > answerStep && step < hangupStep) {
                // A phone that only types has no unconfirmed signal that affects its bill.
                boolean held = ringSeconds > 0 && random.nextBoolean();
                if (held != heldSteps.contains(step - 1)) {
                    sendSignal(Signal.newBuilder().setType(held ? Signal.Type.HOLD : Signal.Type.UNHOLD));
                }
                if (held) {
                    heldSteps.add(step);
                } else if (random.nextBoolean()) {
                    typingSteps.add(step);
                    sendSignal(Signal.newBuilder().setType(Signal.Type.DTMF).setDigit(Integer.toString(step % 10)));
                    sendSignal(Signal.newBuilder().setType(Signal.Type.SPEECH).setText(Integer.toString(step % 10)));
                }
            }
        }

        void assertFigures(List<Event> events, int endSeconds) {
            var bill = findEvent(events, EventType.LEG_HANGUP).getBill();
            assertThat(bill.getEstimated()).as("estimated of %s", legId).isFalse();
            assertTime("end of " + legId, bill.getEndedAtMicros(), endSeconds);
            if (answerStep < STEP_COUNT) {
                assertTime("answer of " + legId, bill.getLeg().getAnsweredAtMicros(), answerStep * STEP_SECONDS);
            }
            long heldAtMicros = bill.getLeg().getHeldAtMicros();
            long openHoldMicros = heldAtMicros == 0 ? 0 : Math.max(0, bill.getEndedAtMicros() - heldAtMicros);
            assertTime(
                    "holds of " + legId,
                    startMicros + bill.getLeg().getHoldMicros() + openHoldMicros,
                    heldSteps.stream()
                            .mapToInt(step -> Math.clamp(endSeconds - step * STEP_SECONDS, 0, STEP_SECONDS))
                            .sum());
            String expectedDigits = String.join(
                    "",
                    typingSteps.stream()
                            .filter(step -> step * STEP_SECONDS < endSeconds)
                            .map(step -> Integer.toString(step % 10))
                            .toList());
            // A phone that the outage kept from its release may add later input.
            for (EventType type : List.of(EventType.DTMF_RECEIVED, EventType.SPEECH_TRANSCRIBED)) {
                assertThat(String.join(
                                "",
                                events.stream()
                                        .filter(event -> event.getType() == type)
                                        .map(Event::getText)
                                        .toList()))
                        .as("%s of %s", type, legId)
                        .startsWith(expectedDigits);
            }
            if (ringSeconds == 0) {
                assertThat(findEvent(events, EventType.GATHER_FINISHED)
                                .getGather()
                                .getDigits())
                        .startsWith(expectedDigits);
            }
        }

        private void sendSignal(Signal.Builder signal) {
            var trunk = scenario.phones.getTrunk();
            var leg = trunk.getLeg(legId);
            if (leg != null && !leg.isReleased()) {
                trunk.sendSignal(leg, signal);
            }
        }
    }
}
