package io.callswitch.feed;

import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.TenantRecord;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** All tenants share the size cap, so only their limits keep one tenant's events from expiring another's early. */
final class TenantRetention {
    private static final int MAX_NAMED_TENANT_COUNT = 3;

    private TenantRetention() {}

    /**
     * Returns a warning if the limits of {@code tenants} do not guarantee {@code retentionMicros} within {@code maxStoredBytes}.
     *
     * @param isNearCap whether the stored events are near the cap. Until then a tenant may have no limit.
     */
    static Optional<String> findWarning(
            Collection<TenantRecord> tenants, long retentionMicros, long maxStoredBytes, boolean isNearCap) {
        if (tenants.size() < 2) {
            return Optional.empty();
        }
        long allowedRate = (long) (maxStoredBytes / (retentionMicros / 1e6));
        long totalRate = tenants.stream()
                .mapToLong(TenantRecord::getMaxEventBytesPerSecond)
                .sum();
        if (totalRate > allowedRate) {
            return Optional.of(
                    "The tenants' max_event_bytes_per_second add up to %d, but the size cap holds event_retention only at %d; lower them or add space"
                            .formatted(totalRate, allowedRate));
        }
        List<String> unlimitedIds = tenants.stream()
                .filter(tenant -> !tenant.hasMaxEventBytesPerSecond())
                .map(tenant -> Tenants.formatId(tenant.getId()))
                .toList();
        if (unlimitedIds.isEmpty() || !isNearCap) {
            return Optional.empty();
        }
        return Optional.of(
                "%d tenants, such as %s, have no max_event_bytes_per_second and can expire the others' events early; give them at most %d in total"
                        .formatted(
                                unlimitedIds.size(),
                                String.join(
                                        ", ",
                                        unlimitedIds.subList(0, Math.min(unlimitedIds.size(), MAX_NAMED_TENANT_COUNT))),
                                allowedRate - totalRate));
    }
}
