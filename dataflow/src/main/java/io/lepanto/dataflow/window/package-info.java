/** Distributed window functions. */
package io.lepanto.dataflow.window;
