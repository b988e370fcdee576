package io.callswitch.bench.workload;

import static io.callswitch.config.InvalidKeyException.checkKey;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One command or signal.
 *
 * @param call the variable that holds the addressed call's id
 * @param with the request's fields, in which a string {@code $NAME} is replaced by that variable
 * @param save the variables to set, each from a path in the command's response
 * @param assign the variables to set afterwards, each to a value like those of {@code with}
 * @param delayMs the mean delay after the previous step's scheduled time
 * @param extraEvents how many events the step causes besides its result event
 * @param otherSite whether another site runs the step, in the flow's {@code otherSiteFraction} of the sessions
 */
public record Step(
        @Nullable String command,
        @Nullable String signal,
        String call,
        Map<String, Object> with,
        Map<String, String> save,
        Map<String, String> assign,
        double delayMs,
        int extraEvents,
        boolean otherSite) {
    public static final String VARIABLE_PREFIX = "$";

    private static final List<String> SIGNAL_TYPES =
            List.of("ringing", "answer", "hold", "unhold", "dtmf", "speech", "playback_finished", "hangup");
    private static final List<String> SIGNAL_FIELDS = List.of("leg_id", "digit", "text", "playback_id", "cause");

    public Step {
        call = Objects.requireNonNullElse(call, "$call");
        with = Objects.requireNonNullElse(with, Map.of());
        save = Objects.requireNonNullElse(save, Map.of());
        assign = Objects.requireNonNullElse(assign, Map.of());
        checkKey((command == null) != (signal == null), "command", "a step needs either command or signal");
        checkKey(delayMs >= 0, "delay_ms", "must not be negative");
        checkKey(extraEvents >= 0, "extra_events", "must not be negative");
        if (signal != null) {
            checkKey(SIGNAL_TYPES.contains(signal), "signal", "must be one of " + SIGNAL_TYPES + ", but is " + signal);
            checkKey(
                    with.containsKey("leg_id") && SIGNAL_FIELDS.containsAll(with.keySet()),
                    "with",
                    "the signal " + signal + " needs leg_id and may have only " + SIGNAL_FIELDS + ", but has "
                            + with.keySet());
            checkKey(with.getOrDefault("cause", 0) instanceof Integer, "with.cause", "must be an integer");
            checkKey(save.isEmpty(), "save", "the signal " + signal + " has no response to save");
        }
    }

    public String getType() {
        return command != null ? command : Objects.requireNonNull(signal);
    }

    public boolean isHangup() {
        return getType().equals("hangup");
    }

    public boolean createsCall() {
        return "originate".equals(command) || "incoming".equals(command);
    }

    /** Checks that {@code steps} use only {@code defined} variables, and adds those that they save. */
    static void checkVariables(String key, List<Step> steps, Set<String> defined) {
        for (int index = 0; index < steps.size(); index++) {
            Step step = steps.get(index);
            for (String name : findVariables(
                            step.signal != null || step.createsCall()
                                    ? List.of(step.with, step.assign)
                                    : List.of(step.call, step.with, step.assign))
                    .toList()) {
                checkKey(
                        defined.contains(name),
                        key,
                        "step %d (%s) uses $%s, but the variables are %s"
                                .formatted(index + 1, step.getType(), name, defined));
            }
            defined.addAll(step.save.keySet());
            defined.addAll(step.assign.keySet());
        }
    }

    public static int countEvents(List<Step> steps) {
        return steps.stream().mapToInt(step -> 1 + step.extraEvents).sum();
    }

    private static Stream<String> findVariables(@Nullable Object value) {
        return switch (value) {
            case String text
            when text.startsWith(VARIABLE_PREFIX) -> Stream.of(text.substring(VARIABLE_PREFIX.length()));
            case List<?> list -> list.stream().flatMap(Step::findVariables);
            case Map<?, ?> map -> map.values().stream().flatMap(Step::findVariables);
            case null, default -> Stream.empty();
        };
    }
}
