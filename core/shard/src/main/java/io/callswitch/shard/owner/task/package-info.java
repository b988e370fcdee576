/** The work that waits for a serving owner. */
@NullMarked
package io.callswitch.shard.owner.task;

import org.jspecify.annotations.NullMarked;
