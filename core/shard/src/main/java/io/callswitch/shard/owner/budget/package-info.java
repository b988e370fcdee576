/** Limits the memory and the work in flight of a shard and its node. */
@NullMarked
package io.callswitch.shard.owner.budget;

import org.jspecify.annotations.NullMarked;
