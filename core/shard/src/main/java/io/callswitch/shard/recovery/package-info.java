/** What a shard's replicated state keeps of its disaster recoveries. */
@NullMarked
package io.callswitch.shard.recovery;

import org.jspecify.annotations.NullMarked;
