/** A draw night on any schema, defined by a directory of SQL files. */
package io.lepanto.workload.script;
