/** Configuration files and their validation. */
@NullMarked
package io.callswitch.server.config;

import org.jspecify.annotations.NullMarked;
