/**
 * Access control at run time: password verifiers, privilege checks of cached plans, and the
 * redaction of errors and query texts.
 */
package io.lepanto.catalog.security;
