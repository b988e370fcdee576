/** Plans and starts disaster recoveries, with no leader of any group. */
@NullMarked
package io.callswitch.controller.recovery;

import org.jspecify.annotations.NullMarked;
