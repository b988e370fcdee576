/** Reads configuration files, for nodes, trunks and tools. */
@NullMarked
package io.callswitch.config;

import org.jspecify.annotations.NullMarked;
