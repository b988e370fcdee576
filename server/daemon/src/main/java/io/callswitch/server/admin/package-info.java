/** The routes that manage nodes and credentials. */
@NullMarked
package io.callswitch.server.admin;

import org.jspecify.annotations.NullMarked;
