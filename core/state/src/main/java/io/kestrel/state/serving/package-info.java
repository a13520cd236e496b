/**
 * The nodes that serve a subscriber beside its MME and its S-CSCF. See journal/serving-nodes.md.
 */
@NullMarked
package io.kestrel.state.serving;

import org.jspecify.annotations.NullMarked;
