/** Three sites on one machine, with delay and faults. */
@NullMarked
package io.kestrel.lab;

import org.jspecify.annotations.NullMarked;
