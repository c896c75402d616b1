/**
 * The procedures with which a node exports its part of a snapshot to backup files and loads such
 * files.
 */
package io.lepanto.session.backup;
