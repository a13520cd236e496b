/** A reader for each format. */
@NullMarked
package io.kestrel.importer.read;

import org.jspecify.annotations.NullMarked;
