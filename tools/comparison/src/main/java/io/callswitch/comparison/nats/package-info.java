/** NATS JetStream as a peer. */
@NullMarked
package io.callswitch.comparison.nats;

import org.jspecify.annotations.NullMarked;
