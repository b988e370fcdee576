/** The open-loop load on a peer, and its checks and measurements. */
@NullMarked
package io.callswitch.comparison.load;

import org.jspecify.annotations.NullMarked;
