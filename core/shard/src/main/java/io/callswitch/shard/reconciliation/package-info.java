/** Makes a shard agree with the feed after a disaster recovery. */
@NullMarked
package io.callswitch.shard.reconciliation;

import org.jspecify.annotations.NullMarked;
