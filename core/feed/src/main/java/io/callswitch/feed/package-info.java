/** The sequencer, the subscriptions and the event store. */
@NullMarked
package io.callswitch.feed;

import org.jspecify.annotations.NullMarked;
