/** HTTP messages and their JSON, as the UDM's logic sees them. */
@NullMarked
package io.kestrel.udm.http;

import org.jspecify.annotations.NullMarked;
