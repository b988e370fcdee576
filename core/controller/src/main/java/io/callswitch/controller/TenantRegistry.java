package io.callswitch.controller;

import io.callswitch.controller.proto.ControllerChange;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.controller.proto.TrunkRecord;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.TenantRecord;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The tenants and their limits. Every token, and every trunk that is not removed, names a tenant that exists. */
final class TenantRegistry {
    private static final int MAX_TENANT_COUNT = 1024;

    /** Includes the deleted tenants. */
    private static final int MAX_ID_COUNT = 4096;

    private volatile Map<String, TenantRecord> recordsById = Map.of();
    private volatile boolean hasOtherTenants;

    TenantRegistry(ControllerReplica replica) {
        replica.addListener(() -> {
            Map<String, TenantRecord> current = indexRecords(replica.getState());
            hasOtherTenants = current.size() > 1;
            current.values().removeIf(TenantRecord::getDeleted);
            if (!current.equals(recordsById)) {
                recordsById = Collections.unmodifiableMap(new LinkedHashMap<>(current));
            }
        });
    }

    static List<TenantRecord> applyChange(ControllerState state, ControllerChange change) {
        NavigableMap<String, TenantRecord> records = indexRecords(state);

        change.getPutTenantsList().forEach(tenant -> records.put(tenant.getId(), tenant));
        return List.copyOf(records.values());
    }

    static ControllerChange.Builder computePut(ControllerState state, TenantRecord tenant, boolean mayRestore) {
        requireFormat4(state);
        if (!hasTenant(state, tenant.getId())) {
            requireAvailableId(indexRecords(state), tenant.getId(), mayRestore);
        }
        var change = ControllerChange.newBuilder();
        if (state.getTenantsCount() == 0) {
            change.addPutTenants(TenantRecord.getDefaultInstance());
        }
        return change.addPutTenants(tenant);
    }

    static ControllerChange.Builder computeRemoval(ControllerState state, String tenant) {
        if (tenant.equals(Tenants.DEFAULT)) {
            throw new ProblemException(ErrorCode.INVALID_STATE, "the tenant default cannot be deleted");
        }
        requireTenant(state, tenant);
        long tokenCount = state.getTokensList().stream()
                .filter(token -> token.getTenant().equals(tenant))
                .count();
        List<String> trunkNames = state.getTrunksList().stream()
                .filter(trunk -> trunk.getTenant().equals(tenant) && !trunk.getRemoved())
                .map(TrunkRecord::getName)
                .toList();
        if (tokenCount > 0 || !trunkNames.isEmpty()) {
            throw new ProblemException(
                    ErrorCode.INVALID_STATE,
                    "tenant %s has %d tokens and the trunks %s; revoke and remove them first"
                            .formatted(tenant, tokenCount, trunkNames));
        }
        return ControllerChange.newBuilder()
                .addPutTenants(TenantRecord.newBuilder().setId(tenant).setDeleted(true));
    }

    /** Throws a {@link ProblemException} unless a token or trunk may name {@code tenant}. */
    static void requireTenant(ControllerState state, String tenant) {
        if (!hasTenant(state, tenant)) {
            throw new ProblemException(ErrorCode.TENANT_NOT_FOUND, "the cluster has no tenant " + tenant);
        }
        if (!tenant.equals(Tenants.DEFAULT)) {
            requireFormat4(state);
        }
    }

    static boolean hasTenant(ControllerState state, String tenant) {
        return tenant.equals(Tenants.DEFAULT)
                || tenant.equals(Tenants.ALL)
                || state.getTenantsList().stream()
                        .anyMatch(candidate -> candidate.getId().equals(tenant) && !candidate.getDeleted());
    }

    /** Any thread may call this. */
    Map<String, TenantRecord> getRecordsById() {
        return recordsById;
    }

    /** Counts the deleted ones too, whose calls and events may remain. Any thread may call this. */
    boolean hasOtherTenants() {
        return hasOtherTenants;
    }

    private static void requireAvailableId(Map<String, TenantRecord> records, String id, boolean mayRestore) {
        boolean wasDeleted = records.containsKey(id);
        if (wasDeleted && !mayRestore) {
            throw new ProblemException(
                    ErrorCode.INVALID_STATE,
                    "tenant " + id
                            + " was deleted, and a new one with its id could read its remaining calls, events and"
                            + " subscriptions; choose another id, or restore it");
        }
        // Neither limit counts the default tenant's record.
        if (records.values().stream().filter(record -> !record.getDeleted()).count() > MAX_TENANT_COUNT) {
            throw new ProblemException(
                    ErrorCode.INVALID_STATE,
                    "the cluster has its limit of " + MAX_TENANT_COUNT + " tenants; delete one first");
        }
        if (!wasDeleted && records.size() > MAX_ID_COUNT) {
            throw new ProblemException(
                    ErrorCode.INVALID_STATE,
                    "the cluster has used its limit of " + MAX_ID_COUNT + " tenant ids; restore a deleted tenant");
        }
    }

    private static void requireFormat4(ControllerState state) {
        if (state.getActiveFormat() < 4) {
            throw new ProblemException(ErrorCode.INVALID_STATE, "tenants need format 4; finish the upgrade first");
        }
    }

    private static NavigableMap<String, TenantRecord> indexRecords(ControllerState state) {
        NavigableMap<String, TenantRecord> records = new TreeMap<>();
        state.getTenantsList().forEach(tenant -> records.put(tenant.getId(), tenant));
        return records;
    }
}
