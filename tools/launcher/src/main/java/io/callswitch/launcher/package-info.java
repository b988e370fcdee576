/** Creates clusters and runs their processes on one machine. */
@NullMarked
package io.callswitch.launcher;

import org.jspecify.annotations.NullMarked;
