/** The HSS node: subscribers, lanes and procedures. */
@NullMarked
package io.kestrel.node;

import org.jspecify.annotations.NullMarked;
