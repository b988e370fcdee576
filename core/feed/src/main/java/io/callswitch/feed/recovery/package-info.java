/** What the feed does after a recovery of itself or of a shard. */
@NullMarked
package io.callswitch.feed.recovery;

import org.jspecify.annotations.NullMarked;
