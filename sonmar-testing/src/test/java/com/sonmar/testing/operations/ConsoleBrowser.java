package com.sonmar.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** The console in headless Chromium, which can resolve no host but loopback. */
record ConsoleBrowser(ChromeDriver driver) implements AutoCloseable {
    private static final int CONTROL_MODIFIER = 2;

    static ConsoleBrowser openPage(URI uri) {
        ChromeOptions options = new ChromeOptions()
                .setBinary(OutsidePrograms.findOnPath("chromium"))
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                        "--window-size=1400,1000");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        ChromeDriver driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(OutsidePrograms.findOnPath("chromedriver"))
                        .build(),
                options);
        driver.get(uri.toString());
        return new ConsoleBrowser(driver);
    }

    void runStatement(String sql) {
        waitUntilIdle();
        WebElement editor = driver.findElement(By.id("sql"));
        editor.clear();
        editor.sendKeys(sql, Keys.chord(Keys.CONTROL, Keys.ENTER));
        waitUntilIdle();
    }

    /** The second click arrives after the statement has ended, as it does for a fast statement. */
    void doubleClickRun() {
        Rectangle button = driver.findElement(By.id("run")).getRect();
        for (int clickCount = 1; clickCount <= 2; clickCount++) {
            for (String type : List.of("mousePressed", "mouseReleased")) {
                driver.executeCdpCommand(
                        "Input.dispatchMouseEvent",
                        Map.of(
                                "type",
                                type,
                                "x",
                                button.x + button.width / 2,
                                "y",
                                button.y + button.height / 2,
                                "button",
                                "left",
                                "clickCount",
                                clickCount));
            }
            waitUntilIdle();
        }
    }

    /** Holds Ctrl+Enter in the editor until the key repeats. */
    void holdRunShortcut() {
        driver.findElement(By.id("sql")).click();
        for (boolean isRepeat : List.of(false, true)) {
            driver.executeCdpCommand(
                    "Input.dispatchKeyEvent",
                    Map.of("type", "keyDown", "key", "Enter", "modifiers", CONTROL_MODIFIER, "autoRepeat", isRepeat));
            waitUntilIdle();
        }
    }

    void clickLabel(String label) {
        driver.findElement(By.xpath("//*[self::a or self::button][. = '" + label + "']"))
                .click();
    }

    List<String> getTexts(String selector) {
        return driver.findElements(By.cssSelector(selector)).stream()
                .map(WebElement::getText)
                .toList();
    }

    void waitForText(String selector, String... expectedParts) {
        await().atMost(Duration.ofMinutes(1))
                .ignoreException(StaleElementReferenceException.class)
                .untilAsserted(
                        () -> assertThat(String.join("\n", getTexts(selector))).contains(expectedParts));
    }

    /** Returns the script errors, failed requests and policy violations since the previous call. */
    List<String> takeLoggedErrors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
    }

    private void waitUntilIdle() {
        await().atMost(Duration.ofMinutes(1))
                .until(() -> driver.findElement(By.id("run")).isEnabled());
    }
}
