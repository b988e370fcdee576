package io.callswitch.server.auth;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Scope;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets an operator act as one tenant, or as all, for one request.
 *
 * @param tenantIds returns the keys of {@code ClusterView.getTenants}, on any thread
 */
public record TenantSelector(Supplier<Set<String>> tenantIds) {
    public static final String QUERY_PARAMETER = "tenant";

    /** Returns the principal of a request whose {@link #QUERY_PARAMETER} has {@code values}. */
    public Principal selectTenant(Principal sender, @Nullable List<String> values) {
        if (values == null) {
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
            throw new ProblemException(ErrorCode.TENANT_NOT_FOUND, "the cluster has no tenant " + tenant);
        }
        return sender.withTenant(tenant);
    }
}
