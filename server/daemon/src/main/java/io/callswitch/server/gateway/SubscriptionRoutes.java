package io.callswitch.server.gateway;

import io.callswitch.delivery.Gateway;
import io.callswitch.delivery.query.SubscriptionSearch;
import io.callswitch.delivery.subscription.Acknowledgment;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.Operation;
import io.callswitch.history.CallHistory;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Creates, reads, changes, acknowledges, moves and deletes subscriptions. */
record SubscriptionRoutes(Gateway gateway, CallHistory history, JsonArrayResponse.Factory responses) {
    private static final int MAX_SEARCH_COUNT = 100;
    private static final int MAX_PAGE_SIZE = 1000;
    private static final List<String> POSITION_FIELDS = List.of("offset", "start", "time");
    private static final List<String> SEEK_FIELDS = List.of("offset", "start", "time", "partition");
    private static final Pattern NAME_SYNTAX = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9._:@~-]{0,127}");

    SubscriptionRoutes(Gateway gateway, CallHistory history) {
        this(gateway, history, new JsonArrayResponse.Factory());
    }

    void register(Router router) {
        router.addAuthenticatedRoute(HttpMethod.GET, "/v1/subscriptions", this::listSubscriptions);
        router.addRoute(HttpMethod.PUT, "/v1/subscriptions/{name}", Scope.EVENTS, this::putSubscription);
        router.addAuthenticatedRoute(HttpMethod.GET, "/v1/subscriptions/{name}", this::getSubscription);
        router.addAuthenticatedRoute(HttpMethod.PATCH, "/v1/subscriptions/{name}", this::changeSubscription);
        router.addAuthenticatedRoute(HttpMethod.DELETE, "/v1/subscriptions/{name}", this::deleteSubscription);
        router.addAuthenticatedRoute(HttpMethod.POST, "/v1/subscriptions/{name}/seek", this::seekSubscription);
        router.addRoute(HttpMethod.POST, "/v1/subscriptions/{name}/acks", Scope.EVENTS, this::acknowledgeEvents);
    }

    /** Returns the key of the sender's own subscription. */
    static SubscriptionKey parseKey(Exchange exchange) {
        String application = exchange.getQueryParameter("application");
        if (application != null
                && !application.equals(
                        Tenants.getApplicationName(exchange.getPrincipal().application()))) {
            throw Inputs.createInvalidRequest(
                    "\"application\" can name another application only to list, read, change, seek or delete its subscriptions.");
        }
        return new SubscriptionKey(exchange.getPrincipal().application(), parseName(exchange));
    }

    private static SubscriptionKey parseManagedKey(Exchange exchange) {
        return new SubscriptionKey(authorizeApplication(exchange), parseName(exchange));
    }

    /** Returns the sender's application, or the one that an operator names in the parameter {@code application}. */
    private static String authorizeApplication(Exchange exchange) {
        String application = exchange.getQueryParameter("application");
        exchange.getPrincipal().requireScope(application == null ? Scope.EVENTS : Scope.ADMIN);
        if (application == null) {
            return exchange.getPrincipal().application();
        }
        // A qualified name also reaches the subscriptions of a deleted tenant.
        return Tenants.getTenant(application).equals(Tenants.DEFAULT)
                ? Tenants.qualifyApplication(exchange.getPrincipal().getTenant(), application)
                : application;
    }

    private static String parseName(Exchange exchange) {
        String name = exchange.getPathParameter("name");
        if (!NAME_SYNTAX.matcher(name).matches()) {
            throw Inputs.createInvalidRequest("A subscription name must match " + NAME_SYNTAX.pattern() + ".");
        }
        return name;
    }

    private void listSubscriptions(Exchange exchange) {
        String application = authorizeApplication(exchange);
        boolean listsAll = "*".equals(exchange.getQueryParameter("application"));
        if (exchange.getQueryParameter("search") != null) {
            searchSubscriptions(exchange, listsAll ? null : application);
            return;
        }
        String after = Objects.requireNonNullElse(exchange.getQueryParameter("after"), "");
        int limit = (int)
                Inputs.parseQueryInteger(exchange, "limit", 1, MAX_PAGE_SIZE).orElse(MAX_PAGE_SIZE);
        gateway.getQueries()
                .listSubscriptions(
                        exchange.getPrincipal().application(),
                        listsAll ? null : application,
                        after,
                        limit,
                        responses.createResponder(exchange, (page, _) -> SubscriptionJson.createPageBody(page)));
    }

    private void searchSubscriptions(Exchange exchange, @Nullable String owner) {
        if (exchange.getQueryParameter("after") != null) {
            throw Inputs.createInvalidRequest("A request with \"search\" has one page, and so no \"after\".");
        }
        int limit = (int)
                Inputs.parseQueryInteger(exchange, "limit", 1, MAX_SEARCH_COUNT).orElse(MAX_SEARCH_COUNT);
        gateway.getQueries()
                .searchSubscriptions(
                        exchange.getPrincipal().application(),
                        new SubscriptionSearch.Query(owner, Inputs.parseSearchText(exchange), limit),
                        responses.createResponder(
                                exchange, (matches, _) -> SubscriptionJson.createSearchBody(matches)));
    }

    private void putSubscription(Exchange exchange) {
        SubscriptionKey key = parseKey(exchange);
        JsonNode body = exchange.readJsonObject();
        Inputs.requireObject("A subscription", body, List.of("filter", "start", "partitions", "order"));
        Partitioning partitioning = SubscriptionJson.parsePartitioning(body);
        Filter filter =
                body.hasNonNull("filter") ? FilterJson.parseObject(body.path("filter")) : Filter.getDefaultInstance();
        boolean earliest = body.hasNonNull("start") && isEarliest(body);
        boolean hasQuota = exchange.getPrincipal().hasQuota();
        gateway.callSubscriptions(subscriptions -> subscriptions.put(
                key,
                filter,
                partitioning,
                earliest,
                hasQuota ? subscriptions.getApplicationQuota() : Integer.MAX_VALUE,
                createResponder(exchange)));
    }

    private void getSubscription(Exchange exchange) {
        SubscriptionKey key = parseManagedKey(exchange);
        gateway.callSubscriptions(subscriptions -> subscriptions.get(key, createResponder(exchange)));
    }

    private void changeSubscription(Exchange exchange) {
        SubscriptionKey key = parseManagedKey(exchange);
        exchange.startAudit();
        Operation.Change change = SubscriptionJson.parseChange(exchange.readJsonObject());
        gateway.callSubscriptions(subscriptions -> subscriptions.change(key, change, createResponder(exchange)));
    }

    private void deleteSubscription(Exchange exchange) {
        SubscriptionKey key = parseManagedKey(exchange);
        exchange.startAudit();
        gateway.callSubscriptions(subscriptions -> subscriptions.delete(key, createResponder(exchange)));
    }

    private void seekSubscription(Exchange exchange) {
        SubscriptionKey subscriptionKey = parseManagedKey(exchange);
        exchange.startAudit();
        JsonNode body = exchange.readJsonObject();
        Inputs.requireObject("A seek", body, SEEK_FIELDS);
        SubscriptionKey key = SubscriptionJson.parsePartitionKey(subscriptionKey, body);
        if (POSITION_FIELDS.stream().filter(body::hasNonNull).count() != 1) {
            throw Inputs.createInvalidRequest("A seek must have exactly one of \"offset\", \"start\" and \"time\".");
        }
        if (body.hasNonNull("start")) {
            gateway.seekToBoundary(key, isEarliest(body), createResponder(exchange));
        } else if (body.hasNonNull("time")) {
            history.findOffsetAtTime(
                    exchange.getPrincipal().application(),
                    Inputs.parseTimeMicros("time", body.path("time").stringValue("")),
                    Responders.createResponder(exchange, offset -> seekToOffset(exchange, key, offset)));
        } else {
            seekToOffset(exchange, key, Inputs.readNonNegativeInteger("offset", body.path("offset")));
        }
    }

    private void seekToOffset(Exchange exchange, SubscriptionKey key, long offset) {
        gateway.callSubscriptions(subscriptions -> subscriptions.seek(key, offset, createResponder(exchange)));
    }

    private void acknowledgeEvents(Exchange exchange) {
        JsonNode body = exchange.readJsonObject();
        Acknowledgment acknowledgment = SubscriptionJson.parseAcknowledgment(body);
        gateway.getLoop(exchange.getScheduler())
                .acknowledge(
                        SubscriptionJson.parsePartitionKey(parseKey(exchange), body),
                        acknowledgment,
                        createResponder(exchange));
    }

    private static boolean isEarliest(JsonNode body) {
        return switch (body.path("start").asString("")) {
            case "earliest" -> true;
            case "latest" -> false;
            default -> throw Inputs.createInvalidRequest("\"start\" must be \"latest\" or \"earliest\".");
        };
    }

    private static Consumer<Result<Subscription>> createResponder(Exchange exchange) {
        return Responders.createResponder(
                exchange, subscription -> exchange.respondJson(200, SubscriptionJson.renderSubscription(subscription)));
    }
}
