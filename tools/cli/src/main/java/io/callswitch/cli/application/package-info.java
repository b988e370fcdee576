/** Commands that act as an application. */
@NullMarked
package io.callswitch.cli.application;

import org.jspecify.annotations.NullMarked;
