/** The commands under {@code hss lab}. */
@NullMarked
package io.kestrel.lab.command;

import org.jspecify.annotations.NullMarked;
