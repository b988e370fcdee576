package io.callswitch.server.gateway;

import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.server.http.Exchange;
import java.util.function.Consumer;

/** Moves the result of an operation to its connection's scheduler, which keeps rendering off the core thread. */
final class Responders {
    private Responders() {}

    /** Returns a callback, for any thread, that responds with a failure's problem or runs {@code onSuccess}. */
    static <T> Consumer<Result<T>> createResponder(Exchange exchange, Consumer<T> onSuccess) {
        return result -> exchange.getScheduler().execute(() -> {
            switch (result) {
                case Result.Success<T>(T value) -> onSuccess.accept(value);
                case Result.Failure<T>(Problem problem) -> exchange.respondProblem(problem);
            }
        });
    }
}
