/** Consecutive events, with the renderings that streams share. */
@NullMarked
package io.callswitch.delivery.page;

import org.jspecify.annotations.NullMarked;
