/** What a session sends to its client: each {@link Response}, and the encoding of result rows. */
package io.lepanto.session.response;
