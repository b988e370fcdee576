/** Apache Kafka as a peer. */
@NullMarked
package io.callswitch.comparison.kafka;

import org.jspecify.annotations.NullMarked;
