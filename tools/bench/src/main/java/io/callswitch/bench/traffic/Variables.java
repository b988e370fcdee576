package io.callswitch.bench.traffic;

import io.callswitch.bench.workload.Step;
import it.unimi.dsi.fastutil.objects.Object2ObjectArrayMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One session's variables. */
final class Variables {
    private RandomValues random;
    private final Map<String, String> values = new Object2ObjectArrayMap<>(8);
    private boolean payloadUsed;

    Variables(RandomValues random) {
        this.random = random;
    }

    /** Continues on the thread that owns {@code newRandom}. */
    void setRandom(RandomValues newRandom) {
        random = newRandom;
    }

    void setValue(String name, String value) {
        values.put(name, value);
    }

    /** Returns {@code template} with each variable replaced by its value. */
    Object resolveTemplate(Object template) {
        return switch (template) {
            case String text
            when text.startsWith(Step.VARIABLE_PREFIX) -> getValue(text.substring(Step.VARIABLE_PREFIX.length()));
            case List<?> list -> list.stream().map(this::resolveTemplate).toList();
            case Map<?, ?> map -> {
                Map<Object, @Nullable Object> resolved = new LinkedHashMap<>();
                map.forEach((key, value) -> resolved.put(key, value == null ? null : resolveTemplate(value)));
                yield resolved;
            }
            default -> template;
        };
    }

    /** Ends an action, and returns its payload unless one of its fields already carries one. */
    String takeUnusedPayload() {
        String payload = payloadUsed ? "" : random.drawPayload();
        payloadUsed = false;
        return payload;
    }

    private String getValue(String name) {
        return switch (name) {
            case "payload" -> {
                payloadUsed = true;
                yield random.drawPayload();
            }
            case "digit" -> random.drawDigit();
            case "number" -> values.computeIfAbsent(name, _ -> random.drawPhoneNumber());
            case "agent_id", "other_agent_id" -> values.computeIfAbsent(name, _ -> random.drawAgentId());
            case "queue", "other_queue" -> values.computeIfAbsent(name, _ -> random.drawQueue());
            default -> Objects.requireNonNull(values.get(name), name);
        };
    }
}
