/** The text, CSV and binary formats of COPY, in both directions. */
package io.lepanto.session.copy;
