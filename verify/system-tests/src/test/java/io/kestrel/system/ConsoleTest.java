package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.api.AdminClient;
import io.kestrel.api.SubscriberView;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The web console, in Chromium, on a lab of real processes. */
class ConsoleTest {
  private ChromeDriver browser;

  @Test
  void showsASiteDieAndEditsASubscriber(@TempDir Path work) throws Exception {
    Optional<File> chromium = onPath("chromium");
    Optional<File> driver = onPath("chromedriver");
    if (chromium.isEmpty() || driver.isEmpty()) {
      System.out.println("SKIPPED: the console's test needs chromium and chromedriver on PATH");
    }
    assumeTrue(chromium.isPresent() && driver.isPresent());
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
                "--window-size=1200,1200",
                "--user-data-dir=" + work.resolve("browser"));
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // It does not start as root otherwise.
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driver.orElseThrow()).build(),
            options);
    try (var lab = new OperatedLab(work.resolve("lab"), 100);
        AdminClient api = lab.api()) {
      Future<Run> load = lab.play(4, 90);
      browser.get(lab.admin().toString());
      type("#token", "not-the-token");
      awaitText("#trouble", "not valid");
      type("#token", lab.token());
      awaitText("#summary", "100 subscribers");
      awaitText("#commands", "update location");
      awaitText("#peers", "mme-");

      type("#query", "<b>bold</b>");
      awaitText("#outcome", "<b>bold</b> is neither");
      type("#query", "999000000099");
      awaitText("#identity", "001010000000099");
      find("[name=barred]").click();
      type("[name=msisdn]", "4477");
      awaitText("#outcome", "Saved");
      assertThat(api.get("001010000000099"))
          .extracting(SubscriberView::msisdn, SubscriberView::barred)
          .containsExactly("4477", true);
      lab.ok("subscriber set 001010000000099 --barred false");
      type("[name=msisdn]", "4478");
      awaitText("#outcome", "has changed");

      assertThat(load.get().exitCode()).as(load.get().output()).isZero();
      lab.ok("lab kill c");
      awaitText("#alarms", "SITE_UNREACHABLE at site c");
      awaitText("#sites .site2", "Owns 0 partitions");
      assertThat(
              (List<?>)
                  browser.executeScript(
                      "return performance.getEntriesByType('resource').map(each => each.name)"))
          .isNotEmpty()
          .allSatisfy(url -> assertThat(url.toString()).startsWith(lab.admin().toString()));
      Files.write(Path.of("target/console.png"), browser.getScreenshotAs(OutputType.BYTES));
    } finally {
      browser.quit();
    }
  }

  private WebElement find(String selector) {
    return browser.findElement(By.cssSelector(selector));
  }

  private void type(String selector, String text) {
    find(selector).clear();
    find(selector).sendKeys(text, Keys.ENTER);
  }

  /** Reads in the page, since an element may be replaced between two calls of the driver. */
  private void awaitText(String selector, String text) throws Exception {
    OperatedLab.await(
        selector + " shows " + text,
        () ->
            String.valueOf(
                    browser.executeScript(
                        "return document.querySelector(arguments[0])?.innerText", selector))
                .contains(text));
  }

  private static Optional<File> onPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .map(folder -> new File(folder, program))
        .filter(File::canExecute)
        .findFirst();
  }
}
