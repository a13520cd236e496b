/** Backups, audits and what an operator does to a site. */
@NullMarked
package io.kestrel.admin.operate;

import org.jspecify.annotations.NullMarked;
