/** The callswitch command. */
@NullMarked
package io.callswitch.cli;

import org.jspecify.annotations.NullMarked;
