/** Options and output formats that commands share. */
@NullMarked
package io.callswitch.cli.support;

import org.jspecify.annotations.NullMarked;
