/** Plants bugs in running processes, from outside their code. */
@NullMarked
package io.kestrel.lab.poison;

import org.jspecify.annotations.NullMarked;
