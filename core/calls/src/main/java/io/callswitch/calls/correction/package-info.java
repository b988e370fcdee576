/** Corrects estimated bills from the records of a trunk that has returned. */
@NullMarked
package io.callswitch.calls.correction;

import org.jspecify.annotations.NullMarked;
