package io.callswitch.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Calls of the history, newest first.
 *
 * @param nextAfter the argument of {@link CallQuery#withAfter} for the next page, or null on the last one
 */
public record CallPage(List<CallSummary> calls, @Nullable String nextAfter) {}
