/** A shard's replicated state, which every replica derives from the log. */
@NullMarked
package io.callswitch.shard.state;

import org.jspecify.annotations.NullMarked;
