package io.callswitch.bench.traffic;

import io.callswitch.bench.measurement.ActionTagCodec;
import io.callswitch.bench.measurement.MeasuredOnly;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.workload.Step;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.CommandResult;
import io.callswitch.client.model.RequestIds;
import io.callswitch.protocol.proto.Signal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Runs lists of steps. A step is scheduled its delay after the previous one, but no sooner than that one's result. */
record StepRunner(
        RunClock clock,
        Timers timers,
        RandomValues random,
        EntryNodeSelector entryNodes,
        CheckedCommands commands,
        CheckedPhones phones,
        MeasuredOnly<ActionStatistics> statistics,
        Partition partition) {
    /** Receives the end of a list of steps. */
    interface Completion {
        void onFinished(boolean succeeded);
    }

    void runSteps(List<Step> steps, Variables variables, long startMicros, Completion completion) {
        new Execution(steps, variables, startMicros, completion).scheduleStep(startMicros);
    }

    /** Like {@link #runSteps}, for a new caller, who may give up if the first step is refused. */
    void runArrival(List<Step> steps, Variables variables, long startMicros, Completion completion) {
        var execution = new Execution(steps, variables, startMicros, completion);
        execution.mayGiveUp = true;
        execution.scheduleStep(startMicros);
    }

    private final class Execution {
        private final List<Step> steps;
        private final Variables variables;
        private final Completion completion;
        private int index;
        private boolean mayGiveUp;
        private int refusalCount;
        private long scheduledMicros;

        Execution(List<Step> steps, Variables variables, long startMicros, Completion completion) {
            this.steps = steps;
            this.variables = variables;
            this.scheduledMicros = startMicros;
            this.completion = completion;
        }

        void scheduleStep(long earliestMicros) {
            Step step = steps.get(index);
            scheduledMicros =
                    Math.max(earliestMicros, scheduledMicros + (long) (random.drawDuration(step.delayMs()) * 1_000));
            timers.scheduleAt(
                    scheduledMicros,
                    step.command() != null ? () -> sendCommand(step) : () -> sendSignal(createSignal(step)));
        }

        private void sendCommand(Step step) {
            Command command = Command.ofType(step.getType());
            for (Map.Entry<String, Object> field : step.with().entrySet()) {
                command = command.with(field.getKey(), variables.resolveTemplate(field.getValue()));
            }
            String callId = step.createsCall()
                    ? null
                    : variables.resolveTemplate(step.call()).toString();
            String requestId = callId == null ? commands.generateCreationId(variables.tenant) : RequestIds.generateId();
            int entryNodeIndex = commands.knowsOwner(variables.tenant, callId, requestId)
                    ? ActionTagCodec.NO_ENTRY_NODE
                    : entryNodes.reserveIndex();
            command = command.withUserData(startAction(step.getType().equals("attended_transfer"), entryNodeIndex));
            commands.sendCommand(
                    variables.tenant,
                    callId,
                    requestId,
                    callId == null ? addCallFields(command) : command,
                    result -> handleResult(step, result),
                    failure -> handleFailure(step, callId, failure));
        }

        private void handleFailure(Step step, @Nullable String callId, CallswitchException failure) {
            // An earlier hangup may have released the call's other legs.
            if (failure.getCode().equals("call_ended")
                    && step.isHangup()
                    && steps.subList(0, index).stream().anyMatch(Step::isHangup)) {
                statistics.selectByTime(clock, scheduledMicros).recordRedundantHangup();
                finishStep();
            } else if (callId == null && commands.getCallAttempts() > 0 && failure.getStatus() == 429) {
                handleRefusal(step, failure);
            } else if (failure.getStatus() == 409 && phones.hasLostLeg(variables)) {
                statistics
                        .selectByTime(clock, scheduledMicros)
                        .recordLostCommand(step.getType().equals("attended_transfer"));
                completion.onFinished(false);
            } else {
                fail(step.getType() + (callId == null ? "" : " on " + callId) + ": " + failure.getMessage());
            }
        }

        /** A new caller gives up after some attempts, but a session in progress keeps trying. Each attempt is a new action. */
        private void handleRefusal(Step step, CallswitchException refusal) {
            statistics
                    .selectByTime(clock, scheduledMicros)
                    .recordRefusal(scheduledMicros, clock.getMicros(), variables.hasFlowTenant);
            if (mayGiveUp && index == 0 && ++refusalCount >= commands.getCallAttempts()) {
                completion.onFinished(false);
                return;
            }
            double delaySeconds =
                    refusal.getRetryAfter().orElse(Duration.ofSeconds(1)).toMillis() / 1e3;
            scheduledMicros = clock.getMicros() + RunClock.toMicros(delaySeconds * random.random.nextDouble(1, 1.5));
            timers.scheduleAt(scheduledMicros, () -> sendCommand(step));
        }

        private Command addCallFields(Command creation) {
            Command command = creation.withTrunk(phones.getTrunkName());
            return partition.count() == 1
                    ? command
                    : command.withInteractionId(partition.formatInteractionId(random.random.nextInt()));
        }

        private void handleResult(Step step, CommandResult result) {
            statistics.selectByTime(clock, scheduledMicros).recordConfirmation(scheduledMicros, clock.getMicros());
            if (step.getType().equals("gather")) {
                phones.expectGather(
                        variables
                                .resolveTemplate(
                                        Objects.requireNonNull(step.with().get("leg_id")))
                                .toString(),
                        result.json().get("gather_id").asString());
            }
            for (Map.Entry<String, String> saved : step.save().entrySet()) {
                JsonNode value = result.json().at("/" + saved.getValue());
                if (!value.isString()) {
                    fail(step.getType() + ": cannot save " + saved.getValue() + " from the response " + result.json());
                    return;
                }
                variables.setValue(saved.getKey(), value.asString());
            }
            finishStep();
        }

        private Signal.Builder createSignal(Step step) {
            Signal.Builder signal = Signal.newBuilder().setType(CheckedPhones.parseType(step.getType()));
            step.with().forEach((name, template) -> {
                String value = variables.resolveTemplate(template).toString();
                switch (name) {
                    case "leg_id" -> signal.setLegId(value);
                    case "digit" -> signal.setDigit(value);
                    case "text" -> signal.setText(value);
                    case "playback_id" -> signal.setPlaybackId(value);
                    case "cause" -> signal.setCause(Integer.parseInt(value));
                    default -> throw new IllegalArgumentException("Unknown signal field " + name);
                }
            });
            return signal;
        }

        private void sendSignal(Signal.Builder signal) {
            if (phones.hasDirectiveFor(signal)) {
                phones.sendSignal(
                        signal.setUserData(startAction(false, ActionTagCodec.NO_ENTRY_NODE)),
                        variables,
                        this::finishStep);
                return;
            }
            phones.runAfterNextDirective(signal.getLegId(), variables, () -> {
                scheduledMicros = clock.getMicros();
                sendSignal(signal);
            });
        }

        /** Counts the action and returns its {@code user_data}. */
        private String startAction(boolean transfer, int entryNodeIndex) {
            statistics.selectByTime(clock, scheduledMicros).recordAction(clock.getMicros() - scheduledMicros, transfer);
            return variables.takeUnusedPayload()
                    + clock.getTagCodec().formatTag(scheduledMicros, transfer, entryNodeIndex);
        }

        private void finishStep() {
            steps.get(index)
                    .assign()
                    .forEach((name, template) -> variables.setValue(
                            name, variables.resolveTemplate(template).toString()));
            if (++index < steps.size()) {
                scheduleStep(clock.getMicros());
            } else {
                completion.onFinished(true);
            }
        }

        private void fail(String description) {
            statistics.getMeasured().recordFailure(description);
            completion.onFinished(false);
        }
    }
}
