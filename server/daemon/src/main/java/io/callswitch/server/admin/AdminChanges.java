package io.callswitch.server.admin;

import io.callswitch.controller.ChangePrecondition;
import io.callswitch.controller.ClusterAdmin;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.http.Exchange;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Runs a request's change of the cluster under that request's {@link ChangePrecondition}. */
final class AdminChanges {
    private static final String EXPECTED_VERSION = "expected_version";

    private AdminChanges() {}

    /** Responds with {@code body} if {@code operation} succeeds. */
    static void submitChange(
            Exchange exchange,
            Scheduler core,
            ClusterAdmin admin,
            BiConsumer<ClusterAdmin, Consumer<Result<Long>>> operation,
            byte[] body) {
        submitChange(
                exchange,
                core,
                admin,
                guarded -> operation.accept(guarded, result -> exchange.respond(result.map(_ -> body))));
    }

    static void submitChange(Exchange exchange, Scheduler core, ClusterAdmin admin, Consumer<ClusterAdmin> change) {
        String version = exchange.getQueryParameter(EXPECTED_VERSION);
        if (version != null && !version.matches("[0-9]{1,18}")) {
            throw RequestFields.createProblem(EXPECTED_VERSION, "must be the state_version of GET /v1/cluster");
        }
        var precondition = new ChangePrecondition(
                version == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(version)), exchange::isOpen);
        // The connection's scheduler first handles a disconnect that arrived together with the request.
        exchange.getScheduler().execute(() -> core.execute(() -> change.accept(admin.withPrecondition(precondition))));
    }
}
