package io.callswitch.bench.cluster;

import io.callswitch.bench.workload.Workload;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.ClientBuilder;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** One thread's clients. Each tenant has its own, as it would in a process of its own. A workload with no tenants has one client. */
public final class TenantClients implements AutoCloseable {
    private final boolean hasTenants;
    private final Supplier<ClientBuilder> builders;
    private final Map<String, CallswitchClient> clientsByTenant = new ConcurrentHashMap<>();

    public TenantClients(Workload workload, Supplier<ClientBuilder> builders) {
        this.hasTenants = workload.hasTenants();
        this.builders = builders;
    }

    /** {@code tenant} is a public id, or {@code *}. */
    public CallswitchClient obtainClient(String tenant) {
        String key = hasTenants ? tenant : "";
        CallswitchClient client = clientsByTenant.get(key);
        return client != null
                ? client
                : clientsByTenant.computeIfAbsent(
                        key, _ -> (hasTenants ? builders.get().tenant(tenant) : builders.get()).build());
    }

    @Override
    public void close() {
        clientsByTenant.values().forEach(CallswitchClient::close);
    }
}
