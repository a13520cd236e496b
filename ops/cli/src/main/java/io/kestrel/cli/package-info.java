/** The hss command. */
@NullMarked
package io.kestrel.cli;

import org.jspecify.annotations.NullMarked;
