/** The phone simulator. */
@NullMarked
package io.callswitch.phones;

import org.jspecify.annotations.NullMarked;
