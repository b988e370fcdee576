/** Runs the work of many shards stage by stage, and on several threads when there is much of it. */
@NullMarked
package io.callswitch.shard.stage;

import org.jspecify.annotations.NullMarked;
