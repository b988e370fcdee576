/** The Java SDK. */
@NullMarked
package io.callswitch.client;

import org.jspecify.annotations.NullMarked;
