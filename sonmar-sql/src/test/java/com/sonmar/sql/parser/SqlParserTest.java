package com.sonmar.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.sql.statement.Command.Begin;
import com.sonmar.sql.statement.Command.Commit;
import com.sonmar.sql.statement.Command.Deallocate;
import com.sonmar.sql.statement.Command.Discard;
import com.sonmar.sql.statement.Command.DiscardTarget;
import com.sonmar.sql.statement.Command.IsolationLevel;
import com.sonmar.sql.statement.Command.ResetAll;
import com.sonmar.sql.statement.Command.ResetSetting;
import com.sonmar.sql.statement.Command.Rollback;
import com.sonmar.sql.statement.Command.SetSessionCharacteristics;
import com.sonmar.sql.statement.Command.SetSetting;
import com.sonmar.sql.statement.Command.SetTransaction;
import com.sonmar.sql.statement.Command.ShowAll;
import com.sonmar.sql.statement.Command.ShowSetting;
import com.sonmar.sql.statement.Command.TransactionModes;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.SchemaCommand;
import com.sonmar.sql.syntax.SqlException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlParserTest {
    @Test
    void findsNoStatementInCommentsAndSemicolons() {
        assertThat(SqlParser.parse(" ; -- ping\n /* ; */ ;")).isEmpty();
    }

    @Test
    void parsesSessionCommands() {
        assertThat(SqlParser.parse("""
                SET sonmar.cut = 'a;b'; SET LOCAL TIME ZONE -8; SET SESSION "DateStyle" TO ISO, MDY; SET x TO DEFAULT;
                RESET sonmar.cut; RESET ALL; SHOW TRANSACTION ISOLATION LEVEL; SHOW ALL;
                DEALLOCATE PREPARE p; DEALLOCATE ALL; DISCARD ALL; DROP TABLE IF EXISTS a, public.b CASCADE"""))
                .containsExactly(
                        new SetSetting("sonmar.cut", "a;b", false),
                        new SetSetting("timezone", "-8", true),
                        new SetSetting("datestyle", "iso, mdy", false),
                        new SetSetting("x", null, false),
                        new ResetSetting("sonmar.cut"),
                        new ResetAll(),
                        new ShowSetting("transaction_isolation"),
                        new ShowAll(),
                        new Deallocate("p"),
                        new Deallocate(null),
                        new Discard(DiscardTarget.ALL),
                        new SchemaCommand.Drop(
                                SchemaCommand.RelationKind.TABLE,
                                List.of("a", new RelationName("public", "b").encode()),
                                true,
                                true));
    }

    @Test
    void parsesTransactionCommands() {
        assertThat(SqlParser.parse("""
                BEGIN; START TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET TRANSACTION READ WRITE;
                SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED; END WORK; ABORT"""))
                .containsExactly(
                        new Begin(new TransactionModes(null, null), "BEGIN"),
                        new Begin(new TransactionModes(IsolationLevel.REPEATABLE_READ, true), "START TRANSACTION"),
                        new SetTransaction(new TransactionModes(null, false)),
                        new SetSessionCharacteristics(new TransactionModes(IsolationLevel.READ_COMMITTED, null)),
                        new Commit(),
                        new Rollback());
    }

    @Test
    void assignsCutHintToItsOwnStatement() {
        assertThat(SqlParser.parse("SELECT /*+ cut('a cut') */ 1; SELECT /* cut(1) */ 2; /*+ CUT ( 'b' ) */ SELECT 3"))
                .extracting(statement -> ((DataStatement) statement).cutHint())
                .containsExactly("a cut", null, "b");
    }

    @Test
    void joinsStringsAcrossLineBreaks() {
        assertThat(((DataStatement) SqlParser.parse("SELECT 'a' -- note\n 'b'").getFirst())
                        .shape()
                        .literals())
                .containsExactly(new Value(DataType.UNKNOWN, ByteString.ofUtf8("ab")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT '😀' FROM FROM | 17 | syntax error at or near "FROM"
            SELECT 1; SELECT 2 + | 21 | syntax error at end of input
            SELECT 'a | 8 | unterminated quoted string
            SELECT "a | 8 | unterminated quoted identifier
            SELECT $a$ | 8 | unterminated dollar-quoted string
            SELECT /* /* */ | 8 | unterminated /* comment
            SELECT /*+ cut(abc) */ 1 | 8 | a cut hint must be cut('<token>')
            SELECT /*+ cut('a') cut('b') */ 1 | 8 | statement has conflicting cut hints
            """)
    void reportsSyntaxErrorWithPosition(String sql, int expectedPosition, String expectedMessage) {
        assertThatThrownBy(() -> SqlParser.parse(sql)).isInstanceOfSatisfying(SqlException.class, error -> {
            assertThat(error.getState()).isEqualTo(SqlState.SYNTAX_ERROR);
            assertThat(error.getMessage()).isEqualTo(expectedMessage);
            assertThat(error.getPosition(sql)).isEqualTo(expectedPosition);
        });
    }

    @Test
    void refusesExponentsThatStandForTooManyDigits() {
        assertThat(SqlParser.parse("SELECT 1e131000" + ", 1e308".repeat(100))).hasSize(1);

        assertThatThrownBy(() -> SqlParser.parse("SELECT 1" + ", 1e131000".repeat(100)))
                .isInstanceOfSatisfying(
                        SonmarException.class,
                        error -> assertThat(error.getState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
    }

    @Test
    void refusesTextAboveLengthLimit() {
        assertThatThrownBy(() -> SqlParser.parse(" ".repeat(Lexer.MAX_TEXT_LENGTH + 1)))
                .isInstanceOfSatisfying(
                        SonmarException.class,
                        error -> assertThat(error.getState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
    }
}
