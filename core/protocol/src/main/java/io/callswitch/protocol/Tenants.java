package io.callswitch.protocol;

/**
 * The ids of tenants, and the names of their applications.
 *
 * <p>Inside a node, the name of an application is <i>qualified</i> by its token's tenant, as in {@code acme/crm}. So everything that is keyed by
 * application is separate for each tenant, and every request that names its application also names its tenant.
 */
public final class Tenants {
    /** The tenant of the data and tokens that name none. Its applications' names have no prefix. */
    public static final String DEFAULT = "";

    /** The tenant of an operator's token that reaches all tenants, and of a trunk that all may use. No call has it. */
    public static final String ALL = "*";

    /** The public id of {@link #DEFAULT}. */
    public static final String DEFAULT_ID = "default";

    public static final String ID_PATTERN = "[a-z0-9][a-z0-9_-]{0,31}";
    public static final String ID_RULE = "1 to 32 lowercase letters, digits, '_' or '-', with a letter or digit first";

    /** Neither a tenant's id nor an application's own name has this character. */
    private static final char SEPARATOR = '/';

    private Tenants() {}

    public static String parseId(String publicId) {
        return publicId.equals(DEFAULT_ID) ? DEFAULT : publicId;
    }

    public static String formatId(String tenant) {
        return tenant.isEmpty() ? DEFAULT_ID : tenant;
    }

    public static String qualifyApplication(String tenant, String applicationName) {
        return tenant.isEmpty() ? applicationName : tenant + SEPARATOR + applicationName;
    }

    /** Returns the tenant of the qualified {@code application}. */
    public static String getTenant(String application) {
        int separatorIndex = application.indexOf(SEPARATOR);
        return separatorIndex < 0 ? DEFAULT : application.substring(0, separatorIndex);
    }

    /** Returns the qualified {@code application} without its tenant. */
    public static String getApplicationName(String application) {
        return application.substring(application.indexOf(SEPARATOR) + 1);
    }

    /** Returns whether a sender of {@code senderTenant} may read or control what belongs to {@code tenant}. */
    public static boolean canAccess(String senderTenant, String tenant) {
        return senderTenant.equals(tenant) || senderTenant.equals(ALL);
    }

    /**
     * Returns whether an error for {@code tenant} must not tell forgotten ids from unknown ones. A forgotten call has no tenant, so
     * the difference would show when another tenant's call is forgotten.
     */
    public static boolean hidesForgottenCalls(String tenant, ClusterView cluster) {
        return tenant.equals(DEFAULT) ? cluster.hasTenants() : !tenant.equals(ALL);
    }

    /** Returns the tenant of the calls that a sender of {@code senderTenant} creates. */
    public static String selectCreationTenant(String senderTenant) {
        return senderTenant.equals(ALL) ? DEFAULT : senderTenant;
    }
}
