/** The result of a run, as JSON, text and HTML. */
@NullMarked
package io.callswitch.bench.report;

import org.jspecify.annotations.NullMarked;
