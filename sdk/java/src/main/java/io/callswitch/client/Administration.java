package io.callswitch.client;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.TokenOptions;
import io.callswitch.client.transport.Paths;
import io.callswitch.client.transport.Requests;
import io.callswitch.client.transport.RetryPolicy;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Operates a cluster, with a token that has the scope {@code admin}. Each result is the response's JSON. */
public final class Administration {
    private static final String EXPECTED_VERSION = "expected_version";
    private static final Duration DRAIN_DURATION = Duration.ofSeconds(60);
    private static final Duration BACKUP_READ_DURATION = Duration.ofSeconds(10);

    private final CallswitchClient client;
    private final Requests requests;
    private final CallswitchClient.Settings settings;

    Administration(CallswitchClient client, Requests requests, CallswitchClient.Settings settings) {
        this.client = client;
        this.requests = requests;
        this.settings = settings;
    }

    public CompletableFuture<JsonNode> getCluster() {
        return client.sendRequest("GET", "/v1/cluster", null);
    }

    /** Completes once the node owns no call and is safe to stop. */
    public CompletableFuture<JsonNode> drainNode(String nodeId) {
        return sendChange(settings.policy().withExpectedDuration(DRAIN_DURATION), formatNodePath(nodeId) + "/drain");
    }

    public CompletableFuture<JsonNode> undrainNode(String nodeId) {
        return sendChange(settings.policy(), formatNodePath(nodeId) + "/undrain");
    }

    /** Completes once all nodes of the site are safe to stop. */
    public CompletableFuture<JsonNode> drainSite(String site) {
        return sendChange(
                settings.policy().withExpectedDuration(DRAIN_DURATION), Paths.formatResource("sites", site) + "/drain");
    }

    public CompletableFuture<JsonNode> undrainSite(String site) {
        return sendChange(settings.policy(), Paths.formatResource("sites", site) + "/undrain");
    }

    /** Changes sites in one step. Each of {@code sites} is an element of the array in the body of {@code POST /v1/sites}. */
    public CompletableFuture<JsonNode> assignSites(List<?> sites) {
        return sendChange(query -> client.sendRequest("POST", "/v1/sites" + query, Map.of("sites", sites)));
    }

    /** Adds a node. {@code description} is the body of {@code PUT /v1/nodes/{id}}. */
    public CompletableFuture<JsonNode> addNode(String nodeId, Map<String, ?> description) {
        return sendChange(query -> client.sendRequest("PUT", formatNodePath(nodeId) + query, description));
    }

    public CompletableFuture<JsonNode> removeNode(String nodeId) {
        return sendChange(query -> client.sendRequest("DELETE", formatNodePath(nodeId) + query, null));
    }

    public CompletableFuture<JsonNode> listTrunks() {
        return client.sendRequest("GET", "/v1/trunks", null);
    }

    /** Lets commands name a trunk that has not connected yet. */
    public CompletableFuture<JsonNode> addTrunk(String name) {
        return client.sendRequest("PUT", Paths.formatResource("trunks", name), null);
    }

    /** Also lets only the calls of {@code tenant} use the trunk, or all if that is {@code *}. */
    public CompletableFuture<JsonNode> addTrunk(String name, String tenant) {
        return client.sendRequest("PUT", Paths.formatResource("trunks", name), Map.of("tenant", tenant));
    }

    /** Forgets a trunk that has stopped for good. Its key stays valid. */
    public CompletableFuture<JsonNode> removeTrunk(String name) {
        return client.sendRequest("DELETE", Paths.formatResource("trunks", name), null);
    }

    public CompletableFuture<JsonNode> listSettings() {
        return client.sendRequest("GET", "/v1/settings", null);
    }

    /** Changes a setting on every node. {@code value} has its unit, as in {@code 48h} or {@code 64GiB}. */
    public CompletableFuture<JsonNode> putSetting(String name, String value) {
        String path = Paths.formatResource("settings", name);
        return sendChange(query -> client.sendRequest("PUT", path + query, Map.of("value", value)));
    }

    public CompletableFuture<JsonNode> listTenants() {
        return client.sendRequest("GET", "/v1/tenants", null);
    }

    public CompletableFuture<JsonNode> getTenant(String tenantId) {
        return client.sendRequest("GET", Paths.formatResource("tenants", tenantId), null);
    }

    /** Creates a tenant, or replaces its whole definition. {@code definition} is the body of {@code PUT /v1/tenants/{id}}, such as {@code max_calls}. */
    public CompletableFuture<JsonNode> putTenant(String tenantId, Map<String, ?> definition) {
        String path = Paths.formatResource("tenants", tenantId);
        return sendChange(query -> client.sendRequest("PUT", path + query, definition));
    }

    /** Creates a tenant, or changes some fields of its definition and keeps the others. A null value removes its field. */
    public CompletableFuture<JsonNode> updateTenant(String tenantId, Map<String, @Nullable Object> changes) {
        String path = Paths.formatResource("tenants", tenantId);
        return sendChange(query -> listTenants().thenCompose(list -> {
            Map<String, @Nullable Object> definition = new HashMap<>();
            list.path("tenants")
                    .valueStream()
                    .filter(tenant -> tenant.path("id").asString().equals(tenantId))
                    .forEach(tenant -> tenant.forEachEntry(definition::put));
            definition.remove("id");
            definition.putAll(changes);
            return client.sendRequest("PUT", path + query, definition);
        }));
    }

    /** Creates a deleted tenant again, with no limits. It gets back the calls, events and subscriptions that remain. */
    public CompletableFuture<JsonNode> restoreTenant(String tenantId) {
        String path = Paths.formatResource("tenants", tenantId);
        return sendChange(query ->
                client.sendRequest("PUT", path + query + (query.isEmpty() ? "?" : "&") + "restore=true", Map.of()));
    }

    /** Fails while the tenant has a token or a trunk. Its id stays reserved for {@link #restoreTenant}. */
    public CompletableFuture<JsonNode> deleteTenant(String tenantId) {
        return sendChange(
                query -> client.sendRequest("DELETE", Paths.formatResource("tenants", tenantId) + query, null));
    }

    public CompletableFuture<JsonNode> listTokens() {
        return client.sendRequest("GET", "/v1/tokens", null);
    }

    /** Creates a token, of the {@linkplain ClientBuilder#tenant client's tenant} or else of {@code default}. Only this response has its secret. */
    public CompletableFuture<JsonNode> createToken(String application, List<String> scopes) {
        return createToken(application, scopes, TokenOptions.NONE);
    }

    public CompletableFuture<JsonNode> createToken(String application, List<String> scopes, TokenOptions options) {
        Map<String, Object> body = new LinkedHashMap<>(options.toMap());
        body.put("application", application);
        body.put("scopes", scopes);
        return client.sendRequest("POST", "/v1/tokens", body);
    }

    public CompletableFuture<JsonNode> revokeToken(String tokenId) {
        return client.sendRequest("DELETE", Paths.formatResource("tokens", tokenId), null);
    }

    /** Reads the next events for {@code callswitch backup}. Only the cluster's own release can decode them. */
    public CompletableFuture<byte[]> readBackupEvents(long afterOffset) {
        return readBackupData("/v1/backup/events?after_offset=" + afterOffset);
    }

    /** Reads the rest of a backup, as in {@link #readBackupEvents}. */
    public CompletableFuture<byte[]> readBackupState() {
        return readBackupData("/v1/backup/state");
    }

    private CompletableFuture<JsonNode> sendChange(RetryPolicy policy, String path) {
        return sendChange(query -> requests.sendHttp(settings.nodes(), policy, HttpMethod.POST, path + query, null));
    }

    private CompletableFuture<JsonNode> sendChange(Function<String, CompletableFuture<JsonNode>> sender) {
        return sendChange(
                sender, System.nanoTime() + settings.policy().timeout().toNanos());
    }

    /**
     * Passes {@code sender} a query that binds its change to the cluster's current version, so that an abandoned attempt cannot undo
     * a later change. Starts again if another change intervenes. Releases before 0.3.0 report no version.
     */
    private CompletableFuture<JsonNode> sendChange(
            Function<String, CompletableFuture<JsonNode>> sender, long deadlineNanos) {
        return getCluster()
                .thenCompose(cluster -> sender.apply(
                        cluster.has("state_version")
                                ? "?" + EXPECTED_VERSION + "="
                                        + cluster.path("state_version").asString()
                                : ""))
                .exceptionallyCompose(failure -> failure.getCause() instanceof CallswitchException refusal
                                && refusal.getProblem()
                                        .path("detail")
                                        .asString("")
                                        .startsWith(EXPECTED_VERSION)
                                && System.nanoTime() - deadlineNanos < 0
                        ? sendChange(sender, deadlineNanos)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<byte[]> readBackupData(String path) {
        return requests.sendHttp(
                        settings.gateways(),
                        settings.policy().withExpectedDuration(BACKUP_READ_DURATION),
                        HttpMethod.GET,
                        path,
                        null)
                .thenApply(JsonNode::binaryValue);
    }

    private static String formatNodePath(String nodeId) {
        return Paths.formatResource("nodes", nodeId);
    }
}
