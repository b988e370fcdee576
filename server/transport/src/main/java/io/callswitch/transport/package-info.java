/** The runtime interfaces on real threads, sockets and files. */
@NullMarked
package io.callswitch.transport;

import org.jspecify.annotations.NullMarked;
