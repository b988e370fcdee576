package io.callswitch.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Json;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;

/** Builds request paths in which ids and filter values stay text. */
public final class Paths {
    private Paths() {}

    /** Returns {@code /v1/COLLECTION/ID}. */
    public static String formatResource(String collection, String id) {
        return "/v1/" + collection + "/" + URLEncoder.encode(id, UTF_8).replace("+", "%20");
    }

    /** Starts a query string with {@code filter}. A gateway splits a field's parameter at commas, so such a value needs JSON. */
    public static QueryStringEncoder createQuery(String path, Filter filter) {
        var query = new QueryStringEncoder(path);
        Map<String, List<String>> valuesByField = filter.toMap();
        if (valuesByField.values().stream().flatMap(List::stream).anyMatch(value -> value.contains(","))) {
            query.addParam("filter", Json.MAPPER.writeValueAsString(valuesByField));
        } else {
            valuesByField.forEach((name, values) -> query.addParam(name, String.join(",", values)));
        }
        return query;
    }
}
