/** What the consumers that ship with the switch, webhooks and archive, have in common. */
@NullMarked
package io.callswitch.consumers;

import org.jspecify.annotations.NullMarked;
