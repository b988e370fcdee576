package io.callswitch.config;

import io.callswitch.protocol.Quantity;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;

/** Reads and writes a {@link Duration} as a {@link Quantity#DURATION}, such as {@code 5s}. */
final class DurationModule {
    private DurationModule() {}

    static SimpleModule createModule() {
        return new SimpleModule("durations")
                .addSerializer(Duration.class, new Serializer())
                .addDeserializer(Duration.class, new Deserializer());
    }

    private static final class Serializer extends ValueSerializer<Duration> {
        @Override
        public void serialize(Duration value, JsonGenerator generator, SerializationContext context) {
            generator.writeString(formatDuration(value));
        }
    }

    static String formatDuration(Duration value) {
        return Quantity.DURATION.formatValue(TimeUnit.MICROSECONDS.convert(value));
    }

    private static final class Deserializer extends ValueDeserializer<Duration> {
        @Override
        public Duration deserialize(JsonParser parser, DeserializationContext context) {
            return Duration.of(
                    Quantity.DURATION.parseValue(context.readTree(parser).asString("")), ChronoUnit.MICROS);
        }
    }
}
