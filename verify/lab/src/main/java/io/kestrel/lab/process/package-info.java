/** Background processes that outlive the command that started them. */
@NullMarked
package io.kestrel.lab.process;

import org.jspecify.annotations.NullMarked;
