package com.sonmar.sql.parser;

import com.sonmar.common.error.SqlState;
import com.sonmar.functions.expression.Expression.LogicalOperator;
import com.sonmar.sql.parser.Token.Kind;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.ArrayComparison;
import com.sonmar.sql.syntax.ExpressionNode.Between;
import com.sonmar.sql.syntax.ExpressionNode.BooleanTest;
import com.sonmar.sql.syntax.ExpressionNode.FunctionCall;
import com.sonmar.sql.syntax.ExpressionNode.InList;
import com.sonmar.sql.syntax.ExpressionNode.LogicalOperation;
import com.sonmar.sql.syntax.ExpressionNode.NotDistinctTest;
import com.sonmar.sql.syntax.ExpressionNode.NullTest;
import com.sonmar.sql.syntax.ExpressionNode.Operation;
import com.sonmar.sql.syntax.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses operators by precedence climbing, with PostgreSQL's precedence and associativity. */
final class ExpressionParser {
    private static final Set<String> PATTERN_KEYWORDS = Set.of("between", "in", "like", "ilike", "similar");
    private static final Set<String> QUANTIFIERS = Set.of("any", "some", "all");

    /** From the loosest binding to the tightest. */
    enum Precedence {
        NONE,
        OR,
        AND,
        NOT,
        IS,
        COMPARISON,
        PATTERN,
        OTHER_OPERATOR,
        ADDITION,
        MULTIPLICATION,
        EXPONENTIATION,
        TIME_ZONE,
        COLLATE,
        SIGN
    }

    private final TokenStream tokens;
    private final QueryParser queries;
    private final OperandParser operands;

    ExpressionParser(TokenStream tokens, ShapeBuilder shape, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
        operands = new OperandParser(tokens, shape, this, queries);
    }

    ExpressionNode parseExpression() {
        return parseAbove(Precedence.NONE);
    }

    List<ExpressionNode> parseExpressionList() {
        return tokens.parseList(this::parseExpression);
    }

    /** Parses {@code keyword expression} if it is present. */
    @Nullable
    ExpressionNode parseOptionalClause(String keyword) {
        return tokens.accept(keyword) ? parseExpression() : null;
    }

    /** Parses a call of a named function or procedure. */
    FunctionCall parseFunctionCall() {
        int offset = tokens.getOffset();
        if (operands.parseOperand() instanceof FunctionCall call) {
            return call;
        }
        throw new SqlException(SqlState.SYNTAX_ERROR, offset, "syntax error: expected a function call");
    }

    /** Parses an expression whose operators all bind tighter than {@code bound}. */
    ExpressionNode parseAbove(Precedence bound) {
        tokens.enterNesting();
        ExpressionNode left = parsePrefix();
        for (Precedence level = getInfixPrecedence(); level.compareTo(bound) > 0; level = getInfixPrecedence()) {
            left = switch (level) {
                case OR -> parseLogicalChain(left, LogicalOperator.OR, level);
                case AND -> parseLogicalChain(left, LogicalOperator.AND, level);
                case IS -> parseTest(left);
                case PATTERN -> parsePattern(left);
                case TIME_ZONE -> parseTimeZone(left);
                case COLLATE -> parseCollation(left);
                default -> parseRightOperand(tokens.getOffset(), parseOperatorSymbol(), left, level);
            };
            // Only an operator that ends without an operand, such as IS NULL or IN (...), leaves a cast unparsed.
            left = tokens.isAt("::") ? operands.parseSuffixes(left) : left;
        }
        tokens.leaveNesting();
        return left;
    }

    private Precedence getInfixPrecedence() {
        Token token = tokens.peek();
        if (token.kind() == Kind.OPERATOR) {
            return getOperatorPrecedence(token.text());
        }
        if (token.matches("isnull") || token.matches("notnull")) {
            return Precedence.IS;
        }
        // A keyword that no operand follows is a column label.
        if (token.kind() != Kind.WORD
                || tokens.peek(1).kind() == Kind.END
                || tokens.peek(1).matches(",")
                || tokens.peek(1).matches(")")
                || tokens.peek(1).isKeywordIn(QueryParser.SELECT_LIST_ENDS)) {
            return Precedence.NONE;
        }
        return switch (token.text()) {
            case "or" -> Precedence.OR;
            case "and" -> Precedence.AND;
            case "is" -> Precedence.IS;
            case "not" -> tokens.peek(1).isKeywordIn(PATTERN_KEYWORDS) ? Precedence.PATTERN : Precedence.NONE;
            case "operator" -> tokens.peek(1).matches("(") ? Precedence.OTHER_OPERATOR : Precedence.NONE;
            case "at" -> tokens.peek(1).matches("time") ? Precedence.TIME_ZONE : Precedence.NONE;
            case "collate" -> Precedence.COLLATE;
            case "overlaps" -> Precedence.PATTERN;
            default -> token.isKeywordIn(PATTERN_KEYWORDS) ? Precedence.PATTERN : Precedence.NONE;
        };
    }

    private Precedence getOperatorPrecedence(String symbol) {
        return switch (symbol) {
            case "=", "<>", "<", "<=", ">", ">=" -> Precedence.COMPARISON;
            case "+", "-" -> Precedence.ADDITION;
            case "*", "/", "%" -> Precedence.MULTIPLICATION;
            case "^" -> Precedence.EXPONENTIATION;
            case "=>" -> throw tokens.createUnsupportedError("a named argument");
            default -> Precedence.OTHER_OPERATOR;
        };
    }

    private ExpressionNode parsePrefix() {
        Token token = tokens.peek();
        if (tokens.accept("not")) {
            return negate(token.start(), parseAbove(Precedence.NOT));
        }
        if (token.kind() != Kind.OPERATOR || operands.isAtNegativeNumber()) {
            return operands.parseOperand();
        }
        Precedence level = getOperatorPrecedence(token.text());
        if (level != Precedence.ADDITION && level != Precedence.OTHER_OPERATOR) {
            throw tokens.createSyntaxError();
        }
        tokens.next();
        ExpressionNode operand = parseAbove(level == Precedence.ADDITION ? Precedence.SIGN : level);
        return operands.applyPrefixOperator(token, operand);
    }

    private ExpressionNode parseLogicalChain(ExpressionNode first, LogicalOperator operator, Precedence level) {
        int offset = tokens.getOffset();
        List<ExpressionNode> chain = new ArrayList<>(List.of(first));
        while (getInfixPrecedence() == level) {
            tokens.next();
            chain.add(parseAbove(level));
        }
        return new LogicalOperation(offset, operator, chain);
    }

    private String parseOperatorSymbol() {
        if (!tokens.acceptSequence("operator", "(")) {
            return tokens.next().text();
        }
        tokens.acceptSequence("pg_catalog", ".");
        String symbol = tokens.expectKind(Kind.OPERATOR).text();
        tokens.expect(")");
        return symbol;
    }

    private ExpressionNode parseRightOperand(int offset, String symbol, ExpressionNode left, Precedence level) {
        if (tokens.peek().isKeywordIn(QUANTIFIERS)) {
            return parseQuantifiedComparison(offset, symbol, left);
        }
        ExpressionNode right = parseAbove(level);
        if (level == Precedence.PATTERN && tokens.accept("escape")) {
            right = FunctionCall.of(offset, "like_escape", List.of(right, parseAbove(level)));
        }
        if ((level == Precedence.COMPARISON || level == Precedence.PATTERN) && getInfixPrecedence() == level) {
            throw tokens.createSyntaxError();
        }
        return new Operation(offset, symbol, List.of(left, right));
    }

    private ExpressionNode parseQuantifiedComparison(int offset, String symbol, ExpressionNode left) {
        boolean all = tokens.next().matches("all");
        if (tokens.isAtParenthesizedQuery()) {
            return new ExpressionNode.SubqueryComparison(offset, symbol, all, left, queries.parseParenthesizedQuery());
        }
        tokens.expect("(");
        ExpressionNode array = parseExpression();
        tokens.expect(")");
        return new ArrayComparison(offset, symbol, all, left, array);
    }

    private ExpressionNode parseTest(ExpressionNode operand) {
        Token keyword = tokens.next();
        int offset = keyword.start();
        if (!keyword.matches("is")) {
            return new NullTest(offset, operand, keyword.matches("notnull"));
        }
        boolean negated = tokens.accept("not");
        if (tokens.accept("null")) {
            return new NullTest(offset, operand, negated);
        }
        if (tokens.acceptSequence("distinct", "from")) {
            return negateIf(!negated, offset, new NotDistinctTest(offset, operand, parseAbove(Precedence.IS)));
        }
        if (tokens.isAt("true") || tokens.isAt("false")) {
            return negateIf(
                    negated,
                    offset,
                    new BooleanTest(offset, operand, tokens.next().matches("true")));
        }
        tokens.refuse("normalized", "IS NORMALIZED");
        tokens.refuse("document", "IS DOCUMENT");
        tokens.expect("unknown");
        return negateIf(negated, offset, new BooleanTest(offset, operand, null));
    }

    private ExpressionNode parsePattern(ExpressionNode operand) {
        int offset = tokens.getOffset();
        boolean negated = tokens.accept("not");
        if (tokens.accept("overlaps")) {
            if (operand instanceof ExpressionNode.RowConstructor left
                    && operands.parseOperand() instanceof ExpressionNode.RowConstructor right
                    && left.fields().size() == right.fields().size()) {
                return FunctionCall.of(
                        offset,
                        "overlaps",
                        Stream.concat(left.fields().stream(), right.fields().stream())
                                .toList());
            }
            throw tokens.createSyntaxError();
        }
        if (tokens.acceptSequence("similar", "to")) {
            ExpressionNode pattern = parseAbove(Precedence.PATTERN);
            ExpressionNode regex = FunctionCall.of(
                    offset,
                    "similar_to_escape",
                    tokens.accept("escape") ? List.of(pattern, parseAbove(Precedence.PATTERN)) : List.of(pattern));
            return new Operation(offset, negated ? "!~" : "~", List.of(operand, regex));
        }
        if (tokens.isAt("similar")) {
            throw tokens.createSyntaxError();
        }
        if (tokens.accept("between")) {
            boolean symmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
            ExpressionNode low = parseAbove(Precedence.NOT);
            tokens.expect("and");
            ExpressionNode high = parseAbove(Precedence.PATTERN);
            return negateIf(negated, offset, new Between(offset, operand, low, high, symmetric));
        }
        if (tokens.accept("in")) {
            ExpressionNode membership = tokens.isAtParenthesizedQuery()
                    ? new ExpressionNode.SubqueryComparison(
                            offset, "=", false, operand, queries.parseParenthesizedQuery())
                    : new InList(offset, operand, tokens.parseParenthesizedList(this::parseExpression));
            return negateIf(negated, offset, membership);
        }
        String symbol = (negated ? "!" : "") + (tokens.next().matches("like") ? "~~" : "~~*");
        return parseRightOperand(offset, symbol, operand, Precedence.PATTERN);
    }

    private ExpressionNode parseTimeZone(ExpressionNode operand) {
        int offset = tokens.next().start();
        tokens.expect("time");
        tokens.expect("zone");
        return FunctionCall.of(offset, "timezone", List.of(parseAbove(Precedence.TIME_ZONE), operand));
    }

    private ExpressionNode parseCollation(ExpressionNode operand) {
        int offset = tokens.next().start();
        tokens.acceptSequence("pg_catalog", ".");
        String collation = tokens.parseLabel();
        if (!collation.equals("C") && !collation.equals("POSIX") && !collation.equals("default")) {
            throw SqlException.forUnsupported(offset, "collation \"" + collation + "\"");
        }
        return new ExpressionNode.Collation(operand.offset(), operand, collation);
    }

    private static ExpressionNode negateIf(boolean negated, int offset, ExpressionNode operand) {
        return negated ? negate(offset, operand) : operand;
    }

    private static ExpressionNode negate(int offset, ExpressionNode operand) {
        return new LogicalOperation(offset, LogicalOperator.NOT, List.of(operand));
    }
}
