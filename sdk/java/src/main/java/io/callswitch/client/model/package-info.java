/** The API's commands, signals, events, filters and errors. */
@NullMarked
package io.callswitch.client.model;

import org.jspecify.annotations.NullMarked;
