/** Membership, placement, drains and applications. */
@NullMarked
package io.callswitch.controller;

import org.jspecify.annotations.NullMarked;
