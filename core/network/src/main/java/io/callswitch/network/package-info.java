/** Routing around cut links between nodes. */
@NullMarked
package io.callswitch.network;

import org.jspecify.annotations.NullMarked;
