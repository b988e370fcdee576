package io.callswitch.bench.traffic;

import io.callswitch.bench.workload.Flow;
import io.callswitch.bench.workload.Step;
import io.callswitch.protocol.CallIds;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One session's variables. */
final class Variables {
    /** A session is seldom in the cache, so it has one array and no names to compare. */
    private static final Map<String, Integer> INDEXES_BY_NAME = new ConcurrentHashMap<>();

    private static final Map<String, String> NAMES_BY_TEMPLATE = new ConcurrentHashMap<>();
    private static final AtomicInteger NEXT_INDEX = new AtomicInteger();

    /** The public id of the tenant of the session's calls. */
    final String tenant;

    /** Whether that tenant is the flow's own, and not that of the queue. */
    final boolean hasFlowTenant;

    private final int queueIndex;
    private RandomValues random;
    /** By {@link #getIndex}. */
    private @Nullable String[] values = new String[INDEXES_BY_NAME.size()];

    private boolean payloadUsed;

    Variables(RandomValues random, Flow flow) {
        this.random = random;
        queueIndex = random.drawQueueIndex();
        hasFlowTenant = flow.tenant() != null;
        tenant = Objects.requireNonNullElse(flow.tenant(), random.getTenantOfQueue(queueIndex));
    }

    /** Continues on the thread that owns {@code newRandom}. */
    void setRandom(RandomValues newRandom) {
        random = newRandom;
    }

    void setValue(String name, String value) {
        int index = getIndex(name);
        if (index >= values.length) {
            values = Arrays.copyOf(values, index + 1);
        }
        values[index] = value;
    }

    Stream<String> streamLegIds() {
        return Arrays.stream(values)
                .<String>map(value -> Objects.requireNonNullElse(value, ""))
                .filter(value -> CallIds.isCallId(value.substring(0, Math.max(0, value.lastIndexOf('-')))));
    }

    /** Returns {@code template} with each variable replaced by its value. */
    Object resolveTemplate(Object template) {
        return switch (template) {
            case String text when text.startsWith(Step.VARIABLE_PREFIX) -> getValue(getName(text));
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
            default -> {
                int index = getIndex(name);
                String value = index < values.length ? values[index] : null;
                if (value == null) {
                    value = drawSessionValue(name);
                    setValue(name, value);
                }
                yield value;
            }
        };
    }

    private String drawSessionValue(String name) {
        return switch (name) {
            case "number" -> random.drawPhoneNumber();
            case "agent_id", "other_agent_id" -> random.drawAgentId(queueIndex);
            case "queue" -> TrafficPlan.formatQueue(queueIndex);
            case "other_queue" -> random.drawQueue();
            default -> throw new IllegalStateException("The variable " + name + " has no value");
        };
    }

    private static String getName(String template) {
        String name = NAMES_BY_TEMPLATE.get(template);
        return name != null
                ? name
                : NAMES_BY_TEMPLATE.computeIfAbsent(template, _ -> template.substring(Step.VARIABLE_PREFIX.length()));
    }

    /** {@code computeIfAbsent} alone would lock a bin that has several names. */
    private static int getIndex(String name) {
        Integer index = INDEXES_BY_NAME.get(name);
        return index != null ? index : INDEXES_BY_NAME.computeIfAbsent(name, _ -> NEXT_INDEX.getAndIncrement());
    }
}
