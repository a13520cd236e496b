/** The admin server, which an agent process runs. */
@NullMarked
package io.kestrel.admin;

import org.jspecify.annotations.NullMarked;
