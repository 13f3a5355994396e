package com.sonmar.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sonmar.gateway.http.HttpApi;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** The console in a browser, against a server whose replies are scripted, delayed or lost. */
@OutsidePrograms.Required
class ConsoleTest {
    private static final Map<String, String> CONTENT_TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");
    private static final String ONE_ROW = formatReply("\"n\"", "\"integer\"", "[7]", "fresh");

    private final List<String> statements = new CopyOnWriteArrayList<>();
    private final Map<String, String> keysByStatement = new ConcurrentHashMap<>();
    private final CompletableFuture<String> delayedReply = new CompletableFuture<>();

    /** Returns a statement's reply, or null to end the connection in the middle of one. */
    private volatile UnaryOperator<String> replies = _ -> ONE_ROW;

    private HttpServer server;
    private ConsoleBrowser browser;

    @BeforeEach
    void openConsole() throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serveRequest);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
        browser = ConsoleBrowser.openPage(
                URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/"));
    }

    @AfterEach
    void closeConsole() {
        delayedReply.complete(ONE_ROW);
        browser.close();
        server.stop(0);
    }

    @Test
    void reportsAStatementThatItDidNotRunOrWhoseReplyIsLost() {
        replies = sql -> switch (sql) {
            case "slow" -> delayedReply.join();
            case "lost" -> null;
            default -> ONE_ROW;
        };
        for (String sql : List.of("slow", "second")) {
            browser.driver().findElement(By.id("sql")).clear();
            browser.driver().findElement(By.id("sql")).sendKeys(sql, Keys.chord(Keys.CONTROL, Keys.ENTER));
        }
        browser.waitForText("#query-form", "Not run");
        delayedReply.complete(ONE_ROW);
        browser.waitForText("#answer", "The answer to slow", "1 row");
        assertThat(statements).doesNotContain("second");

        browser.runStatement("lost");
        browser.waitForText("#answer", "The outcome is unknown");
    }

    @Test
    void givesEachWriteItsOwnIdempotencyKey() {
        List<String> writes = List.of(
                "INSERT INTO t VALUES (1)",
                "/* a */ update t SET n = n + 1",
                "MERGE INTO t",
                "DROP TABLE t",
                "CALL p()");
        for (String sql : writes) {
            replies = _ -> formatReply("\"n\"", "\"text\"", "[\"" + sql + "\"]", "fresh");
            browser.runStatement(sql);
            browser.waitForText("#answer", sql, "1 row");
        }
        assertThat(keysByStatement).containsKeys(writes.toArray(String[]::new));
        assertThat(keysByStatement.values()).doesNotHaveDuplicates().allMatch(key -> key.startsWith("sonmar-unique:"));
    }

    @Test
    void runsAStatementOnceForADoublePress() {
        browser.driver().findElement(By.id("sql")).sendKeys("once");
        // Both events are created before the first is sent, so that their interval does not depend on the machine's
        // load.
        browser.driver().executeAsyncScript("""
                const presses = [0, 1].map(() => new KeyboardEvent('keydown', {key: 'Enter', ctrlKey: true, bubbles: true}));
                for (const press of presses) {
                  document.getElementById('sql').dispatchEvent(press);
                  do {
                    await new Promise(resolve => setTimeout(resolve, 10));
                  } while (document.getElementById('run').disabled);
                }
                arguments[0]();""");
        assertThat(statements).containsOnlyOnce("once");
    }

    @Test
    void showsExactValues() {
        showResult(
                "\"t\",\"j\",\"k\"",
                "\"timestamp without time zone\",\"jsonb\",\"jsonb\"",
                "[\"2024-01-01T10:00:00Z\",\"123\",null]");
        assertThat(browser.getTexts("#answer td"))
                .containsExactly("2024-01-01T10:00:00", "\"123\"", "NULL or JSON null");

        showResult(
                "\"region\",\"product\",\"total\"", "\"text\",\"text\",\"bigint\"", "[\"]\",\"b\",9007199254740993]");
        assertThat(browser.driver()
                        .findElement(By.cssSelector("#answer svg title"))
                        .getDomProperty("textContent"))
                .isEqualTo("], b: 9007199254740993");
        browser.waitForText("#answer .chart", "total by product");

        showResult(
                "\"region\",\"product\",\"count\",\"sum\"",
                "\"text\",\"text\",\"bigint\",\"bigint\"",
                "[\"a\",\"b\",1,2]");
        assertThat(browser.getTexts("#answer .chart")).isEmpty();
    }

    @Test
    void keepsTheNoticeOfALargeResultOutsideItsScrollArea() {
        showResult("\"n\"", "\"bigint\"", String.join(",", Collections.nCopies(400_000, "[9007199254740993]")));
        assertThat(browser.getTexts("#answer tr:last-child td")).containsExactly("9007199254740993");
        assertThat(browser.getTexts("#answer .scroll + p")).containsExactly("Showing the first 1000 of 400000 rows");
    }

    @Test
    void dashboardNamesAnotherCutAndTheAgeOfItsNumbers() {
        replies = sql -> sql.equals("hinted") ? formatReply("\"n\"", "\"integer\"", "[7]", "older") : ONE_ROW;
        browser.runStatement("hinted");
        browser.clickLabel("Add to dashboard");
        browser.waitForText("#dashboard-panels", "At the cut of its hint: older");

        replies = _ -> delayedReply.join();
        browser.waitForText("#dashboard-panels", "Not current");
    }

    @Test
    void slowPanelDelaysNoOtherRunsOnceAndCanBeRemoved() {
        replies = sql -> sql.equals("slow") ? delayedReply.join() : ONE_ROW;
        browser.driver().executeScript("localStorage.setItem('sonmar.panels', JSON.stringify(['slow', 'fast']))");
        browser.clickLabel("Dashboard");
        browser.waitForText("#dashboard-panels", "Running", "7");
        WebElement removeButton = browser.driver().findElement(By.cssSelector("#dashboard-panels button"));

        await().atMost(Duration.ofMinutes(1)).until(() -> Collections.frequency(statements, "fast") > 2);
        removeButton.click();

        assertThat(statements).containsOnlyOnce("slow");
        assertThat(browser.getTexts("#dashboard-panels h2")).containsExactly("fast");
    }

    @Test
    void clusterPageNamesANodeThatHasLeft() {
        String columns = "\"name\",\"role\"";
        String logNode = "[\"log-1\",\"log\"]";
        replies = _ -> formatReply(columns, "\"text\",\"text\"", logNode + ",[\"worker-1\",\"worker\"]", "fresh");
        browser.clickLabel("Cluster");
        browser.waitForText("#cluster-panels .card:nth-child(3) td", "worker-1");

        replies = _ -> formatReply(columns, "\"text\",\"text\"", logNode, "fresh");

        browser.waitForText("#cluster-panels .error", "No worker node is running", "worker-1 has left the cluster");
    }

    @Test
    void tableListRecoversFromAnErrorAndKeepsTheEditorsText() {
        replies = _ -> null;
        browser.driver().navigate().refresh();
        browser.waitForText("#table-list", "No reply");
        replies = _ -> formatReply("\"s\",\"n\"", "\"text\",\"text\"", "[\"east\",\"totals\"]", "fresh");
        browser.waitForText("#table-list", "east.totals");
        browser.driver().findElement(By.id("sql")).sendKeys("draft");

        browser.clickLabel("east.totals");

        browser.waitForText("#answer", "The answer to SELECT * FROM \"east\".\"totals\"");
        assertThat(browser.driver().findElement(By.id("sql")).getDomProperty("value"))
                .isEqualTo("draft");
    }

    @Test
    void chartHasAGapForNullAndDistinctLabels() {
        showResult(
                "\"t\",\"n\"",
                "\"timestamp with time zone\",\"bigint\"",
                "[\"2024-01-01T10:00:00Z\",1],[\"2024-01-01T22:00:00Z\",null],[\"2024-01-02T12:00:00Z\",2]");
        assertThat(browser.getTexts("#answer polyline")).hasSize(2);
        assertThat(browser.getTexts("#answer svg text")).contains("01-01 10:00", "01-01 22:00", "01-02 12:00");

        showResult(
                "\"t\",\"n\"",
                "\"timestamp with time zone\",\"bigint\"",
                "[\"2019-12-25T10:00:00Z\",1],[\"2019-12-25T11:00:00Z\",3],[\"2024-12-25T10:00:00Z\",2]");
        assertThat(browser.getTexts("#answer svg text")).contains("2019-12-25", "2024-12-25");

        showResult(
                "\"store\",\"n\"",
                "\"text\",\"bigint\"",
                "[\"Sonmar Retail store North\",1],[\"Sonmar Retail store South\",2]");
        assertThat(browser.getTexts("#answer svg text")).contains("…l store North", "…l store South");
    }

    @Test
    void clusterCardsRefreshWhileOneGetsNoReply() {
        replies = sql -> sql.contains("sonmar.tiering") ? delayedReply.join() : ONE_ROW;
        browser.clickLabel("Cluster");
        await().atMost(Duration.ofMinutes(1))
                .until(() -> statements.stream()
                                .filter(sql -> sql.contains("sonmar.nodes"))
                                .count()
                        > 1);
    }

    private void showResult(String columns, String types, String rows) {
        replies = sql -> sql.equals("query") ? formatReply(columns, types, rows, "fresh") : ONE_ROW;
        browser.runStatement("query");
    }

    private static String formatReply(String columns, String types, String rows, String cut) {
        return "{\"columns\":[%s],\"types\":[%s],\"rows\":[%s],\"cut\":\"%s\",\"tables\":[]}"
                .formatted(columns, types, rows, cut);
    }

    private void serveRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            if (!path.equals("/v1/query")) {
                String name = path.equals("/") ? "console/index.html" : path.substring(1);
                try (InputStream file = HttpApi.class.getResourceAsStream(name)) {
                    sendReply(
                            exchange,
                            CONTENT_TYPES.get(name.substring(name.lastIndexOf('.') + 1)),
                            file.readAllBytes());
                }
                return;
            }
            String sql = new ObjectMapper()
                    .readTree(exchange.getRequestBody())
                    .get("sql")
                    .asText();
            statements.add(sql);
            if (exchange.getRequestHeaders().getFirst("Idempotency-Key") instanceof String key) {
                keysByStatement.put(sql, key);
            }
            if (replies.apply(sql) instanceof String reply) {
                sendReply(exchange, "application/json", reply.getBytes(StandardCharsets.UTF_8));
            } else {
                exchange.sendResponseHeaders(200, 1);
            }
        }
    }

    private static void sendReply(HttpExchange exchange, String contentType, byte[] body) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", contentType + "; charset=utf-8");
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
    }
}
