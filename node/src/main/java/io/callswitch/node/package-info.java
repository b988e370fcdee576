/** The deterministic core of one node, assembled from its roles. */
@NullMarked
package io.callswitch.node;

import org.jspecify.annotations.NullMarked;
