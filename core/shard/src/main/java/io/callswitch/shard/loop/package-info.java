/** Connects a shard loop to the node's core thread, which has the logs and the sockets. The two share no mutable state. */
@NullMarked
package io.callswitch.shard.loop;

import org.jspecify.annotations.NullMarked;
