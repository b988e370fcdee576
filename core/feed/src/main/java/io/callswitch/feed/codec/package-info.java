/** Decoding that avoids copies and unused fields. */
@NullMarked
package io.callswitch.feed.codec;

import org.jspecify.annotations.NullMarked;
