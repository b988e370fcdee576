/** The subscriptions' replicated state and the operations on it. */
@NullMarked
package io.callswitch.feed.subscription;

import org.jspecify.annotations.NullMarked;
