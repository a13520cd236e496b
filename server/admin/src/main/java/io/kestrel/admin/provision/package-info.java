/** Subscribers and profiles. */
@NullMarked
package io.kestrel.admin.provision;

import org.jspecify.annotations.NullMarked;
