/** Applies signals in order, and tracks what each trunk has delivered. */
@NullMarked
package io.callswitch.shard.owner.signal;

import org.jspecify.annotations.NullMarked;
