/** Password authentication, and TLS for the HTTP port. */
package io.lepanto.server.security;
