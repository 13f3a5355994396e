package com.sonmar.functions.scalar;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.scalar.ScalarFunction.Signature;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import com.sonmar.functions.scalar.ScalarFunction.TypeRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The overloads of every scalar function and operator, by name. */
public final class FunctionRegistry {
    private static final FunctionRegistry INSTANCE = new FunctionRegistry();

    private final Map<String, List<ScalarFunction>> overloadsByName = new HashMap<>();
    private final Set<String> volatileNames = new HashSet<>();

    private FunctionRegistry() {
        ComparisonFunctions.register(this);
        IntegerFunctions.register(this);
        FloatingPointFunctions.register(this);
        NumericFunctions.register(this);
        ArrayFunctions.register(this);
        JsonbFunctions.register(this);
        JsonPathFunctions.register(this);
        FormattingFunctions.register(this);
        DateArithmeticFunctions.register(this);
        DateTruncationFunctions.register(this);
        DateExtractionFunctions.register(this);
        RangeSearch.register(this);
        SessionFunctions.register(this);
        ZonedCalls.register(this);
        StringFunctions.register(this);
        PatternFunctions.register(this);
        RegexFunctions.register(this);
        CharacterFunctions.register(this);
        EncodingFunctions.register(this);
        ArrayEditFunctions.register(this);
        JsonbEditFunctions.register(this);
        JsonFunctions.register(this);
        JsonConstructors.register(this);
        CatalogFunctions.register(this);
    }

    /** Returns the overloads of {@code name}; none if it is unknown. */
    public static List<ScalarFunction> getOverloads(String name) {
        return Collections.unmodifiableList(INSTANCE.overloadsByName.getOrDefault(name, List.of()));
    }

    static Set<String> getNames() {
        return Collections.unmodifiableSet(INSTANCE.overloadsByName.keySet());
    }

    public static boolean hasVolatileOverload(String name) {
        return INSTANCE.volatileNames.contains(name);
    }

    /** Starts the definition of an overload that is known under each of {@code names}. */
    Definition define(String... names) {
        return new Definition(List.of(names));
    }

    /** Registers an overload with the default traits and an implementation on boxed values. */
    void defineBoxed(String name, List<DataType> parameters, DataType result, Kernels.RowFunction function) {
        define(name)
                .withParameters(parameters.toArray(DataType[]::new))
                .withResult(result)
                .implementBoxed(function);
    }

    /** Collects the properties of an overload, which {@link #implement} registers. */
    final class Definition {
        private final List<String> names;
        private @Nullable List<DataType> parameterTypes;
        private TypeRule typeRule = _ -> null;
        private Set<Trait> traits = Set.of();

        private Definition(List<String> names) {
            this.names = names;
        }

        /** Sets the parameter types. An overload without them is polymorphic. */
        Definition withParameters(DataType... types) {
            parameterTypes = List.of(types);
            return this;
        }

        Definition withResult(DataType type) {
            Signature signature = new Signature(requireNonNull(parameterTypes), type);
            return withTypeRule(_ -> signature);
        }

        Definition withTypeRule(TypeRule rule) {
            typeRule = rule;
            return this;
        }

        Definition withTraits(Trait... newTraits) {
            traits = Set.of(newTraits);
            return this;
        }

        void implement(Function<CallSite, Kernel> kernelFactory) {
            List<TypeKind> kinds = parameterTypes == null
                    ? null
                    : parameterTypes.stream().map(DataType::kind).toList();
            if (traits.contains(Trait.VOLATILE)) {
                volatileNames.addAll(names);
            }
            for (String name : names) {
                overloadsByName
                        .computeIfAbsent(name, _ -> new ArrayList<>())
                        .add(new ScalarFunction(name, kinds, typeRule, traits, kernelFactory));
            }
        }

        /** Registers an implementation on boxed values, for a function that scans seldom call. */
        void implementBoxed(Kernels.RowFunction function) {
            boolean acceptsNull = traits.contains(Trait.ACCEPTS_NULL);
            implement(site -> acceptsNull
                    ? Kernels.mapNullableRows(site.resultType(), function)
                    : Kernels.mapRows(site.resultType(), function));
        }
    }
}
