/** The phone side of the trunk protocol. */
@NullMarked
package io.callswitch.trunkclient;

import org.jspecify.annotations.NullMarked;
