/** Posts a subscription's events to an HTTPS endpoint, and sets aside the calls whose events fail. */
@NullMarked
package io.callswitch.webhooks;

import org.jspecify.annotations.NullMarked;
