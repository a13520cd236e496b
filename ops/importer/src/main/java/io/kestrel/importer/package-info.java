/** Reads and writes subscriber files, a row at a time. */
@NullMarked
package io.kestrel.importer;

import org.jspecify.annotations.NullMarked;
