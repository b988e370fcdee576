package io.callswitch.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.client.model.Filter;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.net.URLEncoder;

/** Builds request paths in which ids and filter values stay text. */
public final class Paths {
    private Paths() {}

    /** Returns {@code /v1/COLLECTION/ID}. */
    public static String formatResource(String collection, String id) {
        return "/v1/" + collection + "/" + URLEncoder.encode(id, UTF_8).replace("+", "%20");
    }

    /** Throws if a value of {@code filter} has a comma, at which a gateway would split it. */
    public static void validateQueryFilter(Filter filter) {
        filter.toMap().forEach((name, values) -> {
            for (String value : values) {
                if (value.contains(",")) {
                    throw new IllegalArgumentException("The value \"" + value + "\" of " + name
                            + " has a comma, which only a subscription's filter supports");
                }
            }
        });
    }

    /** Starts a query string with the parameters of {@code filter}. */
    public static QueryStringEncoder createQuery(String path, Filter filter) {
        validateQueryFilter(filter);
        var query = new QueryStringEncoder(path);
        filter.toMap().forEach((name, values) -> query.addParam(name, String.join(",", values)));
        return query;
    }
}
