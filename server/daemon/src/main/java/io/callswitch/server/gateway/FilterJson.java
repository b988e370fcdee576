package io.callswitch.server.gateway;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.callswitch.calls.json.RequestJson;
import io.callswitch.delivery.filter.Filters;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ProblemException;
import io.callswitch.server.http.Json;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** Reads and writes filters, whose public field names are those of the {@link Filter} message. */
final class FilterJson {
    private static final List<FieldDescriptor> FIELDS = Filter.getDescriptor().getFields().stream()
            .filter(field -> field.getNumber() != Filter.TENANT_FIELD_NUMBER)
            .toList();
    private static final List<String> FIELD_NAMES =
            FIELDS.stream().map(FieldDescriptor::getName).toList();

    private static final String JSON_PARAMETER = "filter";

    private FilterJson() {}

    /**
     * Parses query parameters, each of which may be repeated and may hold comma-separated values, or the parameter {@code filter},
     * whose JSON can have any value. A parameter that is no
     * filter field, ticket or member of {@code otherNames} is an error, because ignoring it would widen the filter.
     */
    static Filter parseQuery(Map<String, List<String>> parameters, List<String> otherNames) {
        for (String name : parameters.keySet()) {
            if (!FIELD_NAMES.contains(name)
                    && !otherNames.contains(name)
                    && !Inputs.isCredentialParameter(name)
                    && !name.equals(JSON_PARAMETER)) {
                throw Inputs.createInvalidRequest("The query parameter \"%s\" is unknown. Expected one of %s or %s."
                        .formatted(name, FIELD_NAMES, otherNames));
            }
        }
        List<String> objects = parameters.get(JSON_PARAMETER);
        if (objects != null) {
            if (objects.size() > 1 || !Collections.disjoint(parameters.keySet(), FIELD_NAMES)) {
                throw Inputs.createInvalidRequest(
                        "The query parameter \"filter\" must not repeat, and excludes " + FIELD_NAMES + ".");
            }
            return parseObject(parseJsonParameter(objects.getFirst()));
        }
        Filter.Builder filter = Filter.newBuilder();
        for (FieldDescriptor field : FIELDS) {
            for (String values : parameters.getOrDefault(field.getName(), List.of())) {
                for (String value : values.split(",", -1)) {
                    filter.addRepeatedField(field, value);
                }
            }
        }
        return Filters.normalizeFilter(filter.build());
    }

    private static JsonNode parseJsonParameter(String json) {
        try {
            return RequestJson.parseObject(json.getBytes(StandardCharsets.UTF_8));
        } catch (ProblemException exception) {
            throw Inputs.createInvalidRequest("The query parameter \"filter\" must be a JSON object. "
                    + exception.getProblem().detail());
        }
    }

    static Filter parseObject(JsonNode object) {
        Inputs.requireObject("\"filter\"", object, FIELD_NAMES);
        Filter.Builder filter = Filter.newBuilder();
        for (FieldDescriptor field : FIELDS) {
            if (object.hasNonNull(field.getName())) {
                JsonNode values = object.path(field.getName());
                if (!values.isArray() || !values.valueStream().allMatch(JsonNode::isString)) {
                    throw Inputs.createInvalidRequest(
                            "\"filter." + field.getName() + "\" must be an array of strings.");
                }
                values.forEach(value -> filter.addRepeatedField(field, value.asString()));
            }
        }
        return Filters.normalizeFilter(filter.build());
    }

    static void writeFilter(JsonGenerator generator, Filter filter) {
        generator.writeObjectPropertyStart("filter");
        filter.toBuilder()
                .clearTenant()
                .getAllFields()
                .forEach((field, values) -> Json.writeStrings(
                        generator,
                        field.getName(),
                        ((List<?>) values).stream().map(String.class::cast).toList()));
        generator.writeEndObject();
    }
}
