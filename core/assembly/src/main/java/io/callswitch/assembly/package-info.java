/** The deterministic core of one node, assembled from its roles. */
@NullMarked
package io.callswitch.assembly;

import org.jspecify.annotations.NullMarked;
