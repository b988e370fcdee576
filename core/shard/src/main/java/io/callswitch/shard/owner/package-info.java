/** What a shard's leader does: commands, signals, reads, joins, timers and directives. */
@NullMarked
package io.callswitch.shard.owner;

import org.jspecify.annotations.NullMarked;
