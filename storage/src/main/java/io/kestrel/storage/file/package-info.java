/** The store's folder and witness on a real file system. */
@NullMarked
package io.kestrel.storage.file;

import org.jspecify.annotations.NullMarked;
