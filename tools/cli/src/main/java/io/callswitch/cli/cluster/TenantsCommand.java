package io.callswitch.cli.cluster;

import io.callswitch.cli.application.CallCommand;
import io.callswitch.cli.support.CommandException;
import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Shows and manages tenants. */
@Command(
        name = "tenants",
        description = {
            "List the tenants, which are client companies that share the cluster, or change one.",
            "'callswitch token create APPLICATION --tenant TENANT' gives one a token."
        })
public final class TenantsCommand implements Runnable {
    private static final String UNLIMITED = "unlimited";

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    /** The fields of a tenant that a command changes. */
    static final class Limits {
        private final Map<String, @Nullable Object> changes = new HashMap<>();

        @Option(names = "--max-calls", paramLabel = "N", description = "Its live calls, or unlimited.")
        void setMaxCalls(String value) {
            putLimit("max_calls", value);
        }

        @Option(names = "--max-calls-per-second", paramLabel = "N", description = "Its new calls, or unlimited.")
        void setMaxCallsPerSecond(String value) {
            putLimit("max_calls_per_second", value);
        }

        @Option(
                names = "--max-event-bytes-per-second",
                paramLabel = "N",
                description = "The size of its events, or unlimited.")
        void setMaxEventBytesPerSecond(String value) {
            putLimit("max_event_bytes_per_second", value);
        }

        @Option(
                names = "--fallback",
                paramLabel = "JSON",
                description = "The default fallback of its incoming calls, or none.")
        void setFallback(String value) {
            changes.put("fallback", value.equals("none") ? null : CallCommand.parseJson("--fallback", value));
        }

        private void putLimit(String field, String value) {
            if (!value.matches("[0-9]{1,18}|" + UNLIMITED)) {
                throw new CommandException("--%s must be an integer or %s, not '%s'."
                        .formatted(field.replace('_', '-'), UNLIMITED, value));
            }
            changes.put(field, value.equals(UNLIMITED) ? null : Long.valueOf(value));
        }
    }

    @Override
    public void run() {
        listTenants(connection, output);
    }

    @Command(name = "list", description = "List the tenants and their limits.")
    void listTenants(@Mixin ConnectionOptions connection, @Mixin Output output) {
        try (CallswitchClient client = connection.createClient()) {
            JsonNode result = client.getAdministration().listTenants().join();
            if (output.isJson()) {
                output.printLine(result.toString());
            } else {
                output.printTable(
                        List.of("TENANT", "MAX CALLS", "MAX CALLS/S", "MAX EVENT BYTES/S"),
                        List.of("id", "max_calls", "max_calls_per_second", "max_event_bytes_per_second"),
                        result.path("tenants"));
            }
        }
    }

    @Command(name = "set", description = "Create a tenant, or change the given limits and keep its others.")
    void setTenant(
            @Parameters(paramLabel = "TENANT", description = "Its id, such as acme.") String tenantId,
            @Mixin Limits limits,
            @Mixin ConnectionOptions connection,
            @Mixin Output output) {
        try (CallswitchClient client = connection.createClient()) {
            output.printResult(
                    client.getAdministration()
                            .updateTenant(tenantId, limits.changes)
                            .join(),
                    "Tenant " + tenantId + " is saved.");
        }
    }

    @Command(
            name = "restore",
            description = "Create a deleted tenant again, with no limits and with its remaining data.")
    void restoreTenant(
            @Parameters(paramLabel = "TENANT", description = "Its id.") String tenantId,
            @Mixin ConnectionOptions connection,
            @Mixin Output output) {
        try (CallswitchClient client = connection.createClient()) {
            output.printResult(
                    client.getAdministration().restoreTenant(tenantId).join(), "Tenant " + tenantId + " is restored.");
        }
    }

    @Command(name = "delete", description = "Delete a tenant that has no token and no trunk.")
    void deleteTenant(
            @Parameters(paramLabel = "TENANT", description = "Its id.") String tenantId,
            @Mixin ConnectionOptions connection,
            @Mixin Output output) {
        try (CallswitchClient client = connection.createClient()) {
            output.printResult(
                    client.getAdministration().deleteTenant(tenantId).join(), "Tenant " + tenantId + " is deleted.");
        }
    }
}
