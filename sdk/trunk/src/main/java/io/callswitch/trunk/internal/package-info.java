/** What the SDK shares with the phone simulator. It is no public API. */
@NullMarked
package io.callswitch.trunk.internal;

import org.jspecify.annotations.NullMarked;
