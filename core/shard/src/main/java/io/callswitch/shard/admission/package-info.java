/** Decides which actions an owner runs now, which wait and which are refused. See docs/contributors/calls.md. */
@NullMarked
package io.callswitch.shard.admission;

import org.jspecify.annotations.NullMarked;
