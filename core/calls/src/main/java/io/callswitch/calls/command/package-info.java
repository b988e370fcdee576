/** The commands that change one call. */
@NullMarked
package io.callswitch.calls.command;

import org.jspecify.annotations.NullMarked;
