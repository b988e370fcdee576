/** The partitions of a subscription, and the causal order between them. */
@NullMarked
package io.callswitch.delivery.partition;

import org.jspecify.annotations.NullMarked;
