/** A seeded campaign of faults on real processes. */
@NullMarked
package io.kestrel.lab.chaos;

import org.jspecify.annotations.NullMarked;
