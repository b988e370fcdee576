/** Judges each node by its delay, relative to the nodes that could do its work. */
@NullMarked
package io.callswitch.controller.health;

import org.jspecify.annotations.NullMarked;
