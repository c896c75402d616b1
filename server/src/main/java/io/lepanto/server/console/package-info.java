/** The HTTP endpoints of the web console. */
package io.lepanto.server.console;
