/** The results of a run as text, JSON and HTML. */
@NullMarked
package io.kestrel.load.report;

import org.jspecify.annotations.NullMarked;
