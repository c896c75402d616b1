package io.lepanto.common.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record component, an enum constant or a subtype that an older build must not ignore or
 * cannot read. Until this {@link ClusterVersion} is active, {@link RecordCodec} refuses to write
 * it. A component that is zero, false, null or empty is never written, and so is always permitted.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.FIELD, ElementType.TYPE})
public @interface Since {
  int value();
}
