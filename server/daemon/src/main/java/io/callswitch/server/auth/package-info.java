/** Bearer tokens, browser tickets and per-application quotas. */
@NullMarked
package io.callswitch.server.auth;

import org.jspecify.annotations.NullMarked;
