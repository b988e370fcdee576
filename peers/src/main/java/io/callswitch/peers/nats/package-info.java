/** NATS JetStream as a peer. */
@NullMarked
package io.callswitch.peers.nats;

import org.jspecify.annotations.NullMarked;
