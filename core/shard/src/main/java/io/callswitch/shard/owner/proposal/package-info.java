/** Appends an owner's entries, and holds its proposed state. */
@NullMarked
package io.callswitch.shard.owner.proposal;

import org.jspecify.annotations.NullMarked;
