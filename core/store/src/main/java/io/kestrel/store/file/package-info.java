/** The store's folder and witness on a real file system. */
@NullMarked
package io.kestrel.store.file;

import org.jspecify.annotations.NullMarked;
