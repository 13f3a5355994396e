package com.sonmar.sql.parser;

import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.Value;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.Literal;
import com.sonmar.sql.syntax.Shape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Collects the literals and parameters of one statement, and derives its {@link Shape}.
 *
 * <p>Equal literals share a slot, and the key names each literal's slot and type. So two statements of one shape agree
 * on which expressions are equal, which GROUP BY and DISTINCT depend on. A token that the parser does not turn into a
 * literal, such as a type modifier, is in the key as it is.
 */
final class ShapeBuilder {
    /** A number with an exponent of four digits or more, or an array with one. */
    private static final Pattern LARGE_NUMBER = Pattern.compile(
            "\\s*+(?:[-+]?+[\\d.]++[eE]\\+?+\\d{4,}+\\s*+$|\\{.*[\\d.][eE]\\+?+\\d{4})", Pattern.DOTALL);

    private final Map<Value, Integer> slots = new HashMap<>();
    private final List<Value> values = new ArrayList<>();
    private final Map<Integer, Literal> literalsByOffset = new HashMap<>();
    private final Map<Integer, Integer> slotsByOffset = new HashMap<>();
    private boolean enabled = true;
    private int parameterCount;

    /** Makes the statement uncacheable, and spares a large VALUES list the work of finding its shape. */
    void disable() {
        enabled = false;
    }

    /** Returns the literal of the token that starts at {@code offset}. */
    Literal addLiteral(int offset, Value value) {
        if (!enabled) {
            return new Literal(offset, value, Literal.NO_SLOT);
        }
        int slot = slots.computeIfAbsent(value, _ -> values.size());
        if (slot == values.size()) {
            values.add(value);
        }
        Literal literal = new Literal(offset, value, slot);
        literalsByOffset.put(offset, literal);
        slotsByOffset.put(offset, slot);
        // The binder bounds the digits that such strings stand for, if they are numbers.
        return value.object() instanceof ByteString text
                        && LARGE_NUMBER.matcher(text.toString()).lookingAt()
                ? (Literal) pinLiteral(literal)
                : literal;
    }

    /** If {@code node} is a literal, with or without COLLATE, makes its value a part of the shape, so that the binder may depend on it. */
    ExpressionNode pinLiteral(ExpressionNode node) {
        if (node instanceof ExpressionNode.Collation(int offset, ExpressionNode operand, String name)) {
            return new ExpressionNode.Collation(offset, pinLiteral(operand), name);
        }
        if (node instanceof Literal literal) {
            literalsByOffset.remove(literal.offset());
            return new Literal(literal.offset(), literal.value(), Literal.NO_SLOT);
        }
        return node;
    }

    void addParameter(int number) {
        parameterCount = Math.max(parameterCount, number);
    }

    int getParameterCount() {
        return parameterCount;
    }

    @Nullable
    Shape build(List<Token> tokens) {
        if (!enabled) {
            return null;
        }
        StringBuilder key = new StringBuilder(tokens.size() * 8);
        List<Shape.Occurrence> occurrences = new ArrayList<>();
        for (Token token : tokens) {
            boolean isConstant = token.kind() == Token.Kind.STRING || token.kind() == Token.Kind.NUMBER;
            Literal literal = isConstant ? literalsByOffset.get(token.start()) : null;
            if (isConstant && slotsByOffset.get(token.start()) instanceof Integer slot) {
                occurrences.add(new Shape.Occurrence(token.start(), token.end(), slot, literal == null));
            }
            if (literal == null) {
                key.append((char) ('A' + token.kind().ordinal()))
                        .append(token.text().length());
                key.append(':').append(token.text());
            } else {
                key.append('?')
                        .append(literal.slot())
                        .append(literal.value().type())
                        .append(';');
            }
        }
        return new Shape(key.toString(), values, occurrences);
    }
}
