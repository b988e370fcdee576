package io.callswitch.bench.cluster;

import io.callswitch.bench.workload.Workload;
import io.callswitch.client.CallswitchClient;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Creates a workload's tenants. They stay after the run, as their events do. */
public final class RunTenants {
    private RunTenants() {}

    /** The limits follow {@code scale}. Every process of a run puts the same definitions, so they need no expected version. */
    public static void putTenants(CallswitchClient client, Workload workload, double scale) {
        Map<String, Map<String, Long>> limitsByTenant = new TreeMap<>(workload.tenants());
        IntStream.range(0, workload.companyTenants() ? workload.queues() : 0)
                .forEach(queue -> limitsByTenant.putIfAbsent(workload.getTenantOfQueue(queue), Map.of()));
        limitsByTenant.forEach((tenant, limits) -> {
            Map<String, Long> scaled = new HashMap<>(limits);
            scaled.replaceAll((_, limit) -> (long) Math.ceil((double) limit * scale));
            if (!hasLimits(client, tenant, scaled)) {
                client.sendRequest("PUT", "/v1/tenants/" + tenant, scaled).join();
            }
        });
    }

    private static boolean hasLimits(CallswitchClient client, String tenant, Map<String, Long> limits) {
        return client.getAdministration()
                .getTenant(tenant)
                .handle((stored, failure) -> failure == null
                        && stored.size() == limits.size() + 1
                        && limits.entrySet().stream()
                                .allMatch(limit -> stored.path(limit.getKey()).asLong(-1) == limit.getValue()))
                .join();
    }
}
