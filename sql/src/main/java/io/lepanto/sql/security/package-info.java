/** Roles and privileges, and the {@link AccessPolicy} that checks them. */
package io.lepanto.sql.security;
