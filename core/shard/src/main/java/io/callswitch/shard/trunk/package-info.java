/** The switch side of the trunk protocol. */
@NullMarked
package io.callswitch.shard.trunk;

import org.jspecify.annotations.NullMarked;
