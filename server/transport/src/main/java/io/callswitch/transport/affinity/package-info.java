/** Gives each busy event loop a CPU of its own, on Linux. */
@NullMarked
package io.callswitch.transport.affinity;

import org.jspecify.annotations.NullMarked;
