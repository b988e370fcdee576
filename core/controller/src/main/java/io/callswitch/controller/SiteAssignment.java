package io.callswitch.controller;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator's change of one site.
 *
 * @param nodeIds the members that move to the site; those that it already has stay
 * @param votingOnly null to keep the site's value, which is false for a new site
 */
public record SiteAssignment(
        String name, List<String> nodeIds, @Nullable Boolean votingOnly) {}
