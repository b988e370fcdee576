package io.callswitch.protocol;

import java.util.function.Function;

/** The outcome of an asynchronous API operation. */
public sealed interface Result<T> {
    static <T> Result<T> of(T value) {
        return new Success<>(value);
    }

    static <T> Result<T> ofError(ErrorCode code, String detail) {
        return new Failure<>(new Problem(code, detail));
    }

    default <U> Result<U> map(Function<T, U> mapper) {
        return switch (this) {
            case Success<T>(T value) -> new Success<>(mapper.apply(value));
            case Failure<T>(Problem problem) -> new Failure<>(problem);
        };
    }

    /** The operation's value. */
    record Success<T>(T value) implements Result<T> {}

    /** The operation's error. */
    record Failure<T>(Problem problem) implements Result<T> {}
}
