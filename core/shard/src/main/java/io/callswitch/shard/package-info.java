/** Call ownership: request ids, joins across shards, timers, trunks and routing. */
@NullMarked
package io.callswitch.shard;

import org.jspecify.annotations.NullMarked;
