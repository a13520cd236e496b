/** A writer for each format. */
@NullMarked
package io.kestrel.importer.write;

import org.jspecify.annotations.NullMarked;
