/** The limits of each tenant, which hold for the whole cluster. {@link io.callswitch.shard.tenant.LeaseAllocator} has the protocol. */
@NullMarked
package io.callswitch.shard.tenant;

import org.jspecify.annotations.NullMarked;
