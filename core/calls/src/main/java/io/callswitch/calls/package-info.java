/** The call model: commands and signals become events. */
@NullMarked
package io.callswitch.calls;

import org.jspecify.annotations.NullMarked;
