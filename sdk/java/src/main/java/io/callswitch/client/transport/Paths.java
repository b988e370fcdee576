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

    /** Starts a query string with the parameters of {@code filter}. */
    public static QueryStringEncoder createQuery(String path, Filter filter) {
        var query = new QueryStringEncoder(path);
        filter.toMap().forEach((name, values) -> values.forEach(value -> query.addParam(name, value)));
        return query;
    }
}
