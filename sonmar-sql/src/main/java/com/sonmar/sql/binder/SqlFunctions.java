package com.sonmar.sql.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.CatalogMap;
import com.sonmar.sql.statement.SessionValue;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.FunctionCall;
import com.sonmar.sql.syntax.ExpressionNode.TypeCast;
import com.sonmar.sql.syntax.SqlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Inlines the functions of {@code functions.sql} into one statement. */
final class SqlFunctions {
    private static final String INTERNAL_PREFIX = "internal.";
    private static final Set<TypeKind> TEXT_KINDS = Set.of(TypeKind.UNKNOWN, TypeKind.TEXT, TypeKind.VARCHAR);
    private static final Map<String, List<Definition>> DEFINITIONS_BY_NAME = readDefinitions();

    private final BindContext context;
    /** The arguments of the function whose body is being bound. */
    private @Nullable List<Expression> currentArguments;

    private record Definition(String name, List<DataType> parameterTypes, ExpressionNode body) {
        boolean acceptsTypes(List<DataType> types) {
            return types.size() == parameterTypes.size()
                    && IntStream.range(0, types.size())
                            .allMatch(index -> TypeCoercion.canCast(
                                    types.get(index),
                                    parameterTypes.get(index),
                                    parameterTypes.get(index).kind().isOidAlias()
                                            ? CastContext.EXPLICIT
                                            : CastContext.IMPLICIT));
        }
    }

    SqlFunctions(BindContext context) {
        this.context = context;
    }

    static boolean isDefined(String name) {
        return DEFINITIONS_BY_NAME.containsKey(name);
    }

    /** Returns the value of a parameter marker in a function's body, or null outside one. */
    @Nullable
    Expression findArgument(int index) {
        return currentArguments == null ? null : context.copyOperand(currentArguments.get(index));
    }

    boolean isInBody() {
        return currentArguments != null;
    }

    /** Only a function's body can call an internal function: {@code internal.raise_error} denotes "raise error". */
    String resolveName(String name) {
        return isInBody() && name.startsWith(INTERNAL_PREFIX)
                ? name.substring(INTERNAL_PREFIX.length()).replace('_', ' ')
                : name;
    }

    Expression inlineCall(String name, List<Expression> arguments) {
        List<DataType> types = Coercions.getTypes(arguments);
        Definition definition = DEFINITIONS_BY_NAME.getOrDefault(name, List.of()).stream()
                .filter(overload -> overload.acceptsTypes(types))
                .findFirst()
                .orElseThrow(() -> FunctionResolver.createUndefinedError(name, types));
        List<Expression> outerArguments = currentArguments;
        currentArguments = context.getCoercions().convertAll(arguments, definition.parameterTypes());
        try {
            return new ExpressionBinder(Environment.of(context), Scope.EMPTY, Clause.CALL).bind(definition.body());
        } catch (SqlException e) {
            // Its offset refers to the function's text.
            throw new SonmarException(e.getState(), String.valueOf(e.getMessage()), e);
        } finally {
            currentArguments = outerArguments;
        }
    }

    Expression createLookup(Expression key, CatalogMap map) {
        boolean isLatest = context.getNamedRelations().readsLatestCatalogs();
        SessionValue entries = isLatest ? new SessionValue.PolicyCatalogMap(map) : map;
        if (map.isKeyedByRole()
                && findFixedText(requireNonNull(currentArguments).getFirst()) instanceof Expression roleName) {
            entries = new SessionValue.RoleCatalogMap(map, roleName, isLatest);
        }
        return context.getCoercions()
                .createCall(
                        "map lookup", List.of(key, context.bindSessionValue(entries, DataType.ofArray(DataType.TEXT))));
    }

    /** Returns the constant or parameter whose value the text {@code argument} has, if there is one. */
    private static @Nullable Expression findFixedText(Expression argument) {
        return switch (argument) {
            case Expression.Constant _, Expression.Parameter _ -> argument;
            case Expression.Cast cast
            when cast.type().equals(DataType.TEXT)
                    && TEXT_KINDS.contains(cast.operand().type().kind()) -> findFixedText(cast.operand());
            default -> null;
        };
    }

    private static Map<String, List<Definition>> readDefinitions() {
        try {
            return Splitter.on(";\n")
                    .omitEmptyStrings()
                    .splitToStream(Resources.toString(
                            Resources.getResource(SqlFunctions.class, "functions.sql"), StandardCharsets.UTF_8))
                    .map(SqlFunctions::parseDefinition)
                    .collect(Collectors.groupingBy(Definition::name));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Definition parseDefinition(String text) {
        List<String> parts = Splitter.on("RETURN").splitToList(text);
        FunctionCall signature = (FunctionCall) SqlParser.parseExpression(parts.getFirst());
        return new Definition(
                signature.name(),
                signature.arguments().stream()
                        .map(parameter -> ((TypeCast) parameter).type())
                        .toList(),
                SqlParser.parseExpression(parts.getLast()));
    }
}
