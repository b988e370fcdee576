/** Converts the data directories of earlier releases, so that the core reads only the current layout. */
@NullMarked
package io.callswitch.conversion;

import org.jspecify.annotations.NullMarked;
