/** The commands that a call runs by itself while its application is silent. */
@NullMarked
package io.callswitch.calls.fallback;

import org.jspecify.annotations.NullMarked;
