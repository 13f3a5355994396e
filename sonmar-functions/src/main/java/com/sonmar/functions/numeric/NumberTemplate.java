package com.sonmar.functions.numeric;

import com.sonmar.common.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A template of {@code to_char} for numbers, in the C locale. A pattern that is not implemented is refused. */
public final class NumberTemplate {
    private static final Pattern TOKEN = Pattern.compile(
            "(?i)(?<key>FM|MI|PL|SG|PR|[09.,DGLS])|(?<unsupported>TH|RN|EEEE|[VBCE])|\"(?<quoted>[^\"]*+)\"?|.",
            Pattern.DOTALL);

    /** A pattern in upper case or, if {@code key} is empty, a literal. */
    private record Token(String key, String literal) {
        boolean isPosition() {
            return key.equals("9") || key.equals("0") || key.equals(".");
        }
    }

    private final List<Token> tokens = new ArrayList<>();
    private final Set<String> keys;
    /** The patterns of the digits and of the decimal point, such as {@code 990.99}. */
    private final String positions;

    private final int integerWidth;
    private final boolean isPadded;
    private final boolean hasTrailingSign;

    public NumberTemplate(String template) {
        for (Matcher token = TOKEN.matcher(template); token.find(); ) {
            if (token.group("unsupported") != null) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "pattern \"%s\" in template \"%s\" is not supported", token.group(), template);
            }
            tokens.add(
                    token.group("key") == null
                            ? new Token("", Objects.requireNonNullElse(token.group("quoted"), token.group()))
                            : new Token(token.group().toUpperCase(Locale.ROOT).replace('D', '.'), ""));
        }
        keys = tokens.stream().map(Token::key).collect(Collectors.toSet());
        positions = tokens.stream().filter(Token::isPosition).map(Token::key).collect(Collectors.joining());
        if (positions.indexOf('.') != positions.lastIndexOf('.')) {
            throw SqlState.SYNTAX_ERROR.toException("multiple decimal points in template \"%s\"", template);
        }
        if (positions.endsWith(".")
                && (positions.length() == 1 || !tokens.getLast().isPosition())) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "a decimal point without following digits in template \"%s\" is not supported", template);
        }
        if (Stream.of("S", "MI", "PL", "SG", "PR").filter(keys::contains).count() > 1) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "several signs in template \"%s\" are not supported", template);
        }
        integerWidth = (positions + ".").indexOf('.');
        isPadded = !keys.contains("FM");
        hasTrailingSign = keys.contains("S")
                && tokens.stream()
                                .takeWhile(token -> !token.key().equals("S"))
                                .filter(Token::isPosition)
                                .count()
                        >= integerWidth;
    }

    public String format(BigDecimal number) {
        BigDecimal rounded = number.setScale(getFractionWidth(), RoundingMode.HALF_UP);
        return fillTemplate(toCells(rounded), rounded.signum() < 0);
    }

    /** Formats a floating-point number with at most {@code significantDigitCount} digits. */
    public String format(double number, int significantDigitCount) {
        if (!Double.isFinite(number)) {
            throw Numerics.createNonFiniteError(Double.toString(number));
        }
        BigDecimal exact = new BigDecimal(number);
        int scale = Math.clamp(
                (long) significantDigitCount
                        - exact.setScale(0, RoundingMode.HALF_EVEN).precision(),
                0,
                getFractionWidth());
        if (integerWidth == 0 && scale == 0 && !positions.isEmpty()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "formatting %s without integer digits is not supported", number);
        }
        return fillTemplate(toCells(exact.setScale(scale, RoundingMode.HALF_EVEN)), Math.copySign(1, number) < 0);
    }

    private int getFractionWidth() {
        return Math.max(positions.length() - integerWidth - 1, 0);
    }

    /** Returns the character of each position. A leading position without a digit is a space, and a trailing one is left out. */
    private String toCells(BigDecimal number) {
        String digits = number.abs().toPlainString();
        int integerCount = (digits + ".").indexOf('.');
        if (integerCount > integerWidth) {
            return positions
                    .substring(0, integerWidth + (number.scale() > 0 ? number.scale() + 1 : 0))
                    .replaceAll("\\d", "#");
        }
        int blankCount = Math.min(integerWidth - integerCount, (positions + "0").indexOf('0'));
        StringBuilder cells = new StringBuilder()
                .repeat(' ', blankCount)
                .repeat('0', integerWidth - integerCount - blankCount)
                .append(digits);
        while (!isPadded
                && cells.length() > Math.max(integerWidth, positions.lastIndexOf('0')) + 1
                && cells.charAt(cells.length() - 1) == '0') {
            cells.setLength(cells.length() - 1);
        }
        if (digits.startsWith("0.")
                && positions.lastIndexOf('0', integerWidth) < 0
                && cells.length() > integerWidth + 1) {
            cells.setCharAt(integerWidth - 1, ' ');
        }
        return cells.toString();
    }

    private String fillTemplate(String cells, boolean isNegative) {
        String blank = isPadded ? " " : "";
        String sign = isNegative ? "-" : "+";
        int firstDigitIndex = cells.lastIndexOf(' ') + 1;
        StringBuilder text = new StringBuilder();
        int index = 0;
        for (Token token : tokens) {
            if (token.isPosition() && index < cells.length()) {
                text.append(index == firstDigitIndex ? getPrefix(isNegative, blank) : "")
                        .append(index < firstDigitIndex ? blank : cells.substring(index, index + 1));
                index++;
                if (index == cells.length()) {
                    text.append(hasTrailingSign ? sign : !keys.contains("PR") ? "" : isNegative ? ">" : blank);
                }
            }
            text.append(
                    switch (token.key()) {
                        case ",", "G" -> index > firstDigitIndex ? "," : blank;
                        case "MI" -> isNegative ? sign : blank;
                        case "PL" -> isNegative ? blank : sign;
                        case "SG" -> sign;
                        case "L" -> " ";
                        default -> token.literal();
                    });
        }
        return text.toString();
    }

    /** Returns the sign that directly precedes the first digit. */
    private String getPrefix(boolean isNegative, String blank) {
        if (hasTrailingSign || keys.contains("MI") || keys.contains("SG")) {
            return "";
        }
        if (isNegative) {
            return keys.contains("PR") ? "<" : "-";
        }
        return keys.contains("S") ? "+" : blank;
    }
}
