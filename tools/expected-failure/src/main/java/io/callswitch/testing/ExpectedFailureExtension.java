package io.callswitch.testing;

import static org.junit.jupiter.api.Assertions.fail;

import java.lang.reflect.Method;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/** Inverts the result of a test that has {@link ExpectedFailure}. */
@NullMarked
public final class ExpectedFailureExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        ExpectedFailure annotation = method.getExecutable().getAnnotationsByType(ExpectedFailure.class)[0];
        requireFailure(annotation.bug(), annotation.message(), invocation::proceed);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, method, context);
    }

    /** Returns only if {@code test} fails with {@code message}. Rethrows any other failure. */
    public static void requireFailure(String bug, String message, Executable test) throws Throwable {
        try {
            test.execute();
        } catch (Throwable failure) {
            for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
                if (cause.toString().contains(message)) {
                    return;
                }
            }
            throw failure;
        }
        fail("The test of " + bug + " passed. Remove its @ExpectedFailure and its line in docs/known-issues.md.");
    }
}
