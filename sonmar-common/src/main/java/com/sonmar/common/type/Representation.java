package com.sonmar.common.type;

/** How the values of a type are held in a vector, and the class of one boxed value. */
public enum Representation {
    /** LongVector; boxed as Long. */
    LONG,
    /** DoubleVector; boxed as Double. */
    DOUBLE,
    /** BytesVector or DictionaryVector; boxed as {@link ByteString}. */
    BYTES,
    /** ObjectVector of BigDecimal, {@link Interval} or List. */
    OBJECT
}
