/** Sorting, top-N selection and the merging of sorted streams. */
package io.lepanto.operator.sort;
