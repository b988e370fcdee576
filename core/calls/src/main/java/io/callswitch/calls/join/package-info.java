/** Merges two calls into one, and splits one into two. */
@NullMarked
package io.callswitch.calls.join;

import org.jspecify.annotations.NullMarked;
