package com.sonmar.functions.scalar;

import com.google.common.hash.Hashing;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.scalar.ScalarFunction.Signature;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import com.sonmar.functions.time.Dates;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;

/** Functions of the cut and the session, {@code random} and {@code pg_sleep}. */
final class SessionFunctions {
    /** An arbitrary value, which a key is unlikely to have. */
    private static final long NULL_BITS = 0xa3c59ac2f0d1b847L;

    private SessionFunctions() {}

    static void register(FunctionRegistry registry) {
        defineText(registry, "PostgreSQL 15.0 (Sonmar 0.1)", "version");
        defineText(
                registry,
                "sonmar",
                "current_database",
                "current_catalog",
                "current_user",
                "session_user",
                "current_role",
                "user");

        defineOfCut(registry, DataType.TEXT, site -> site.context().cutToken(), "sonmar.current_cut");
        defineOfCut(
                registry,
                DataType.TIMESTAMPTZ,
                site -> site.context().nowMicros(),
                "now",
                "current_timestamp",
                "transaction_timestamp",
                "statement_timestamp");
        defineOfCut(registry, DataType.TIMESTAMP, SessionFunctions::getLocalNow, "localtimestamp");
        defineOfCut(registry, DataType.DATE, site -> Dates.getDay(getLocalNow(site)), "current_date");
        defineOfCut(registry, DataType.TIME, site -> Dates.getMicrosOfDay(getLocalNow(site)), "localtime");
        defineSessionCall(registry, "pg_cancel_backend", DataType.BOOLEAN, DataType.INTEGER);
        defineSessionCall(registry, "pg_terminate_backend", DataType.BOOLEAN, DataType.INTEGER);
        defineSessionCall(registry, "set_config", DataType.TEXT, DataType.TEXT, DataType.TEXT, DataType.BOOLEAN);
        registry.define("random")
                .withTraits(Trait.USES_CUT, Trait.NEVER_FAILS, Trait.ACCEPTS_NULL)
                .withTypeRule(types -> new Signature(types, DataType.DOUBLE))
                .implement(SessionFunctions::createRandomKernel);
        registry.define("hash values")
                .withTraits(Trait.NEVER_FAILS, Trait.ACCEPTS_NULL)
                .withTypeRule(types -> new Signature(types, DataType.BIGINT))
                .implement(site -> (arguments, count) -> LongVector.of(hashArguments(site, 0, arguments, count)));
        registry.define("end of row restriction")
                .withTraits(Trait.NEVER_FAILS, Trait.ACCEPTS_NULL)
                .withTypeRule(types -> new Signature(types, DataType.BOOLEAN))
                .implementBoxed(_ -> Value.ofBoolean(true).object());
        registry.define("pg_sleep")
                .withParameters(DataType.DOUBLE)
                .withResult(DataType.TEXT)
                .withTraits(Trait.VOLATILE)
                .implementBoxed(row -> {
                    try {
                        Thread.sleep(Duration.ofNanos((long) (row.getDouble(0) * 1e9)));
                        return "";
                    } catch (InterruptedException e) {
                        Thread.currentThread().interrupt();
                        throw new SonmarException(
                                SqlState.QUERY_CANCELED, "canceling statement due to user request", e);
                    }
                });
    }

    /** Declares a function that the gateway takes out of the outermost select list, so the engine sees only other uses. */
    private static void defineSessionCall(
            FunctionRegistry registry, String name, DataType result, DataType... parameters) {
        registry.define(name)
                .withParameters(parameters)
                .withResult(result)
                .withTraits(Trait.VOLATILE, Trait.ACCEPTS_NULL)
                .implementBoxed(_ -> {
                    throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                            "%s is supported only as an item of the outermost select list, without ORDER BY or LIMIT",
                            name);
                });
    }

    private static void defineText(FunctionRegistry registry, String text, String... names) {
        registry.define(names)
                .withParameters()
                .withResult(DataType.TEXT)
                .withTraits(Trait.NEVER_FAILS)
                .implementBoxed(_ -> text);
    }

    private static void defineOfCut(
            FunctionRegistry registry, DataType type, Function<CallSite, Object> value, String... names) {
        registry.define(names)
                .withParameters()
                .withResult(type)
                .withTraits(Trait.NEVER_FAILS, Trait.USES_CUT)
                .implement(site -> Kernels.mapRows(type, _ -> value.apply(site)));
    }

    private static long getLocalNow(CallSite site) {
        return site.getTimeZone().toLocal(site.context().nowMicros());
    }

    /** Hashes the cut token and the arguments, which identify the call site and the row, so that a rerun repeats the values. */
    private static Kernel createRandomKernel(CallSite site) {
        long seed = Hashing.farmHashFingerprint64()
                .hashUnencodedChars(site.context().getRandomSeed())
                .asLong();
        return (arguments, count) -> {
            long[] hashes = hashArguments(site, seed, arguments, count);
            double[] results = new double[count];
            Arrays.setAll(results, i -> (hashes[i] >>> 11) * 0x1p-53);
            return new DoubleVector(results, null, count);
        };
    }

    /** A rerun at a cut of an earlier release must repeat its values, so this function must not change. */
    private static long[] hashArguments(CallSite site, long seed, Vector[] arguments, int count) {
        long[] hashes = new long[count];
        Arrays.fill(hashes, seed);
        int argumentIndex = 0;
        for (Vector argument : arguments) {
            long[] bits = site.getType(argumentIndex++).equals(DataType.BIGINT)
                    ? Kernels.getLongs(argument)
                    : VectorHashes.hashRows(List.of(argument), count);
            for (int i = 0; i < count; i++) {
                hashes[i] = new SplittableRandom(hashes[i] ^ (argument.isNull(i) ? NULL_BITS : bits[i])).nextLong();
            }
        }
        return hashes;
    }
}
