/** The two-phase commit of a join across shards, and its locks. */
@NullMarked
package io.callswitch.shard.owner.join;

import org.jspecify.annotations.NullMarked;
