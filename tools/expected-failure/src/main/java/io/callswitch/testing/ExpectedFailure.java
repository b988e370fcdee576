package io.callswitch.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/** Marks a test that asserts the right behavior of a known bug. It passes only while it fails with {@link #message}. */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
    /** The id that the bug's file in {@code journal/bugs/} starts with. */
    String bug();

    /** A substring of the failure's class name and message, or of one of its causes. */
    String message();
}
