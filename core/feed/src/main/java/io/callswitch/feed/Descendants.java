package io.callswitch.feed;

import java.util.Set;

/**
 * The calls that a filter follows through joins and splits. The sets may omit the calls that have closed.
 *
 * @param ofCallIds the filter's {@code call_ids} and their transitive successors
 * @param ofInteractionIds the transitive successors of calls that had one of the filter's {@code interaction_ids}
 */
public record Descendants(Set<String> ofCallIds, Set<String> ofInteractionIds) {}
