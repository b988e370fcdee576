/** Measures the feed in isolation: real sequencers and a real gateway, with mock switch nodes. */
@NullMarked
package io.callswitch.comparison.feed;

import org.jspecify.annotations.NullMarked;
