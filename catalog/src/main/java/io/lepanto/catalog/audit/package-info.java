/** The audit log: who did what and when, in files on the gateway and on the next node. */
package io.lepanto.catalog.audit;
