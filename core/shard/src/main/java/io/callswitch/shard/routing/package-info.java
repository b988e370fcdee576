/** Carries requests from any node to the owner of their shard. */
@NullMarked
package io.callswitch.shard.routing;

import org.jspecify.annotations.NullMarked;
