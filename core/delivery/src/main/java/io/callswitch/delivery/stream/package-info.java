/** One consumer's stream: its request, its states and its transport. */
@NullMarked
package io.callswitch.delivery.stream;

import org.jspecify.annotations.NullMarked;
