/** The values of json and jsonb, which are both stored as text. */
package io.lepanto.common.json;
