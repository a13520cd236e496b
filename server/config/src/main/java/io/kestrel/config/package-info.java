/** Configuration files, certificates and keys. */
@NullMarked
package io.kestrel.config;

import org.jspecify.annotations.NullMarked;
