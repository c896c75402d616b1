/**
 * The run-time parameters of SET and SHOW: each {@link Setting}, and the {@link Settings} of a
 * session.
 */
package io.lepanto.session.setting;
