package io.callswitch.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.testkit.Simulation;
import java.util.List;
import java.util.function.Consumer;

/** The callback of one request, which must run exactly once. */
final class Response<T> implements Consumer<Result<T>> {
    private final Simulation simulation;
    private Result<T> result;

    Response(Simulation simulation) {
        this.simulation = simulation;
    }

    @Override
    public void accept(Result<T> newResult) {
        assertThat(result).as("an earlier result").isNull();
        result = newResult;
    }

    boolean isDone() {
        return result != null;
    }

    Result<T> awaitResult() {
        simulation.runUntil(this::isDone, 10 * TestCluster.SECOND);
        return result;
    }

    T awaitValue() {
        assertThat(awaitResult()).isInstanceOf(Result.Success.class);
        return ((Result.Success<T>) result).value();
    }

    /** Returns the error, or null for a success. */
    ErrorCode awaitError() {
        return awaitResult() instanceof Result.Failure<T> failure
                ? failure.problem().code()
                : null;
    }

    static boolean isRetryable(Result<?> result) {
        return result instanceof Result.Failure<?> failure
                && List.of(ErrorCode.Outcome.REFUSED, ErrorCode.Outcome.UNKNOWN)
                        .contains(failure.problem().code().getOutcome());
    }
}
