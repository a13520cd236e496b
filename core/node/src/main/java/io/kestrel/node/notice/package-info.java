/** Delivery of the cancels, updates and alerts that are owed to peers. */
@NullMarked
package io.kestrel.node.notice;

import org.jspecify.annotations.NullMarked;
