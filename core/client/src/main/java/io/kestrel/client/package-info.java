/** Calls to nodes: routing, failover, number look-up and provisioning. */
@NullMarked
package io.kestrel.client;

import org.jspecify.annotations.NullMarked;
