/** The acknowledgments, connections and standbys of subscriptions. */
@NullMarked
package io.callswitch.delivery.subscription;

import org.jspecify.annotations.NullMarked;
