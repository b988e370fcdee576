package io.callswitch.server.auth;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Scope;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Lets an operator act as one tenant, or as all, for one request.
 *
 * @param tenantIds returns the keys of {@code ClusterView.getTenants}, on any thread
 */
public record TenantSelector(Supplier<Set<String>> tenantIds) {
    public static final String QUERY_PARAMETER = "tenant";

    /** Applies only with a bearer token, because a ticket's signature does not cover it. */
    public static final String HEADER = "Callswitch-Tenant";

    /** Returns the principal of a request that has {@code values} of {@link #QUERY_PARAMETER} and {@link #HEADER}. */
    public Principal selectTenant(Principal sender, List<String> values) {
        if (values.isEmpty()) {
            return sender;
        }
        if (values.size() > 1 || !values.getFirst().matches("\\*|" + Tenants.ID_PATTERN)) {
            throw new ProblemException(
                    ErrorCode.INVALID_REQUEST, "\"tenant\" must have one value: * or " + Tenants.ID_RULE + ".");
        }
        String tenant = Tenants.parseId(values.getFirst());
        if (tenant.equals(sender.getTenant())) {
            return sender;
        }
        if (!sender.getTenant().equals(Tenants.ALL) && !sender.scopes().contains(Scope.ADMIN)) {
            throw new ProblemException(
                    ErrorCode.FORBIDDEN,
                    "Only a token with the scope \"admin\" or the tenant * can name another tenant.");
        }
        Set<String> ids = tenantIds.get();
        if (!tenant.equals(Tenants.DEFAULT) && (tenant.equals(Tenants.ALL) ? ids.isEmpty() : !ids.contains(tenant))) {
            throw new ProblemException(
                    ErrorCode.TENANT_NOT_FOUND,
                    tenant.equals(Tenants.ALL)
                            ? "the cluster has no tenant but default"
                            : "the cluster has no tenant " + tenant);
        }
        return sender.withTenant(tenant);
    }
}
