/** Counts and waits, by phase and over time. */
@NullMarked
package io.kestrel.load.measure;

import org.jspecify.annotations.NullMarked;
