/** Whether this node is slow or its site is far, and which of its work it therefore gives up. */
@NullMarked
package io.kestrel.node.health;

import org.jspecify.annotations.NullMarked;
