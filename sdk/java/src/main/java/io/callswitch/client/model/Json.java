package io.callswitch.client.model;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.math.BigDecimal;
import java.util.List;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ValueNode;

/** The SDK's JSON mapping: snake_case names, unknown fields ignored, and absent numbers and lists read as empty. */
public final class Json {
    // A saved event must never exceed a limit of the parser, because no consumer could then get past it.
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNumberLength(Integer.MAX_VALUE)
                    .build())
            .disable(TokenStreamFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            // The default pool is one deque, on which all event loops of a process would contend.
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();

    public static final JsonMapper MAPPER = JsonMapper.builder(FACTORY)
            .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .nodeFactory(new ExactNodeFactory())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .withConfigOverride(
                    List.class, list -> list.setNullHandling(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY)))
            .build();

    private Json() {}

    /** Makes a number with a fraction or an exponent a {@code double}, unless that would round it. */
    private static final class ExactNodeFactory extends JsonNodeFactory {
        @Override
        public ValueNode numberNode(BigDecimal value) {
            double rounded = value.doubleValue();
            return Double.isFinite(rounded) && BigDecimal.valueOf(rounded).compareTo(value) == 0
                    ? numberNode(rounded)
                    : super.numberNode(value);
        }
    }
}
