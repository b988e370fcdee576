/** Orders the events of all shards into one feed. */
@NullMarked
package io.callswitch.feed.sequencer;

import org.jspecify.annotations.NullMarked;
