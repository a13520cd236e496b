/** The backup format, and the rule that keeps a restore from repeating an SQN. */
@NullMarked
package io.kestrel.backup;

import org.jspecify.annotations.NullMarked;
