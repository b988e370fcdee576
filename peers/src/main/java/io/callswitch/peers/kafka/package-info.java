/** Apache Kafka as a peer. */
@NullMarked
package io.callswitch.peers.kafka;

import org.jspecify.annotations.NullMarked;
