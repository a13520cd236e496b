package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.NoAlertPresentException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** A headless Chromium. Elements are named by CSS selectors. */
final class Browser implements AutoCloseable {
  private final ChromeDriver driver;

  /** Skips the test where there is no Chromium. */
  Browser(Path profile, String... flags) {
    Optional<File> chromium = onPath("chromium");
    Optional<File> chromedriver = onPath("chromedriver");
    if (chromium.isEmpty() || chromedriver.isEmpty()) {
      System.out.println("SKIPPED: the console's test needs chromium and chromedriver on PATH");
    }
    assumeTrue(chromium.isPresent() && chromedriver.isPresent());
    var options =
        new ChromeOptions()
            .setBinary(chromium.orElseThrow())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1200,1400",
                "--user-data-dir=" + profile)
            .addArguments(flags);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // It does not start as root otherwise.
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(chromedriver.orElseThrow())
                .build(),
            options);
  }

  void open(URI page) {
    driver.get(page.toString());
  }

  void back() {
    driver.navigate().back();
  }

  WebElement find(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  void fill(String selector, String text) {
    find(selector).clear();
    find(selector).sendKeys(text);
  }

  void enter(String selector, String text) {
    fill(selector, text + Keys.ENTER);
  }

  /** By keyboard: a click can miss, since the live tables above the form change their height. */
  void press(String selector) {
    find(selector).sendKeys(Keys.SPACE);
  }

  /** For a question that the page asks only once a call has been answered. */
  Alert awaitDialog() throws Exception {
    OperatedLab.await(
        "a dialog opens",
        () -> {
          try {
            dialog();
            return true;
          } catch (NoAlertPresentException _) {
            return false;
          }
        });
    return dialog();
  }

  Alert dialog() {
    return driver.switchTo().alert();
  }

  String run(String script, Object... arguments) {
    return String.valueOf(driver.executeScript(script, arguments));
  }

  /** Reads in the page, since an element may be replaced between two calls of the driver. */
  String text(String selector) {
    return run(
        """
        return [...document.querySelectorAll(arguments[0])]
          .filter(each => each.checkVisibility()).map(each => each.innerText).join('\\n')
        """,
        selector);
  }

  void await(String selector, String text) throws Exception {
    try {
      OperatedLab.await(selector + " shows " + text, () -> text(selector).contains(text));
    } catch (AssertionError _) {
      assertThat(text(selector)).as("%s, in%n%s", selector, text("body")).contains(text);
    }
  }

  /**
   * Stands between the page and its server until the next page is opened.
   *
   * @param function JavaScript that takes a request's method and URL, and a function that sends it
   */
  void intercept(String function) {
    run(
        """
        window.realFetch ??= window.fetch;
        window.fetch = (url, request) => (%s)(`${request.method ?? 'GET'} ${url}`, () => realFetch(url, request));
        """
            .formatted(function));
  }

  /** Leaves a picture in the build's folder, for people to look at. */
  void photograph(String name) throws IOException {
    Files.write(Path.of("target", name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static Optional<File> onPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .map(folder -> new File(folder, program))
        .filter(File::canExecute)
        .findFirst();
  }
}
