/** The subscriber model, and what agents and nodes say to each other. */
@NullMarked
package io.kestrel.protocol;

import org.jspecify.annotations.NullMarked;
