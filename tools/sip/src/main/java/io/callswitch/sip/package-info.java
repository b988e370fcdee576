/** A back-to-back SIP user agent, as a trunk. */
@NullMarked
package io.callswitch.sip;

import org.jspecify.annotations.NullMarked;
