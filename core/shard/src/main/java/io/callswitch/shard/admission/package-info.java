/** The refusal of new calls, and then of surges of commands, while the cluster is overloaded. */
@NullMarked
package io.callswitch.shard.admission;

import org.jspecify.annotations.NullMarked;
