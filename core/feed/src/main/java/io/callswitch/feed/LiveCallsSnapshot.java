package io.callswitch.feed;

import io.callswitch.calls.LiveCall;
import java.util.List;

/**
 * Live calls after the event at {@code offset}, oldest first.
 *
 * @param calls all that match the requested filter, and possibly others
 * @param descendants the calls that the requested filter follows at {@code offset}
 */
public record LiveCallsSnapshot(long offset, List<LiveCall> calls, Descendants descendants) {}
