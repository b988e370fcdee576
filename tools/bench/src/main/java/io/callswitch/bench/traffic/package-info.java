/** The open-loop generator of commands and phone signals. */
@NullMarked
package io.callswitch.bench.traffic;

import org.jspecify.annotations.NullMarked;
