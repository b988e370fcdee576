/** Streams committed events from shard owners to the feed's leader. */
@NullMarked
package io.callswitch.shard.publication;

import org.jspecify.annotations.NullMarked;
