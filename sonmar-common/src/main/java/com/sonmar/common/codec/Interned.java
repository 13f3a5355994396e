package com.sonmar.common.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks an immutable record component whose instances many messages repeat. {@link WireCodec} encodes each instance once, and decodes
 * equal bytes to the same instance for as long as the receiver references it.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Interned {}
