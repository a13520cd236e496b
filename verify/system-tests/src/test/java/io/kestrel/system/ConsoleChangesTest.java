package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import io.kestrel.api.Json;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.api.Written;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The console says "Saved" only for what it stored, and asks before it destroys. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleChangesTest {
  private static final String KEY = "465b5ce8b199b49faa5f0a2ee238a6bc";

  @TempDir static Path work;
  @AutoClose static Browser browser;
  @AutoClose static OperatedLab lab;
  @AutoClose static AdminClient api;
  private static int tests;

  private final int test = ++tests;
  private final String customer = "0010171%08d".formatted(test);
  private final String number = "44770091%04d".formatted(test);
  private final String spare = "0010172%08d".formatted(test);

  @BeforeAll
  static void start() throws Exception {
    browser = new Browser(work.resolve("browser"));
    lab = new OperatedLab(work.resolve("lab"), 1);
    api = lab.api();
    browser.open(lab.admin());
  }

  @BeforeEach
  void addACustomerAndASpareSim() throws Exception {
    api.put(customer, SubscriberWrite.of(customer, number, KEY, KEY, "8000", 0));
    api.put(spare, SubscriberWrite.of(spare, "", KEY, KEY, "8000", 0));
    patch(spare, "status", "stock");
    signIn(lab.token());
  }

  @Test
  void activateSavesTheFormToo() throws Exception {
    find(spare);
    browser.fill("[name=msisdn]", number + "1");
    browser.press("#stock");
    browser.await("#stock", "Put into stock");
    assertThat(api.get(spare).msisdn()).isEqualTo(number + "1");
  }

  @Test
  void aRateWithAUnitIsNotStoredWithoutIt() throws Exception {
    find(customer);
    browser.fill("[name=uplink]", "1,5 M");
    assertThat(browser.run("return '' + document.getElementById('edit').checkValidity()"))
        .isEqualTo("false");
    browser.fill("[name=uplink]", " 1500000");
    browser.press("#save");
    browser.await("#outcome", "Saved");
    assertThat(api.get(customer).attributes().get("uplinkBitsPerSecond").asLong())
        .isEqualTo(1_500_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"#find .primary", "#new", "#sign-out", "#stock"})
  void typedTextIsNeitherDroppedNorSavedUnasked(String button) throws Exception {
    find(customer);
    browser.fill("[name=roaming]", "false");
    browser.press(button);
    assertThat(browser.awaitDialog().getText()).containsAnyOf("unsaved changes", "saved too");
    browser.dialog().dismiss();
    assertThat(browser.find("[name=roaming]").getDomProperty("value")).isEqualTo("false");
  }

  @Test
  void aPhoneOn5gIsShownAsServed() throws Exception {
    String nodes =
        """
        {"ims": {"servingNodes": [
          {"kind": "amf", "host": "amf-00101-cafe00", "instanceId": "one", "callback": "http://127.0.0.1:1/{supi}",
           "dataCallback": "http://127.0.0.1:1/data/{supi}"},
          {"kind": "smsf", "host": "smsf.example.org", "realm": "example.org", "number": "4477001"}]}}
        """;
    api.call(
        "PATCH", AdminClient.subscriberPath(customer), Json.MAPPER.readTree(nodes), Object.class);
    find("imsi-" + customer, customer);
    assertThat(browser.text("#copies")).containsPattern("amf-00101-cafe00\\s+no\\s+yes");
    find("tel:+" + number, customer);
  }

  @Test
  void aSwapToANumberSaysWhatItTakes() throws Exception {
    find(customer);
    browser.press("#swap");
    browser.dialog().sendKeys("+" + number);
    browser.dialog().accept();
    browser.await("#outcome", "neither an IMSI nor an ICCID");
  }

  @Test
  void aSwapDropsNothingThatWasTyped() throws Exception {
    find(customer);
    browser.press("[name=barred]");
    browser.press("#swap");
    assertThat(browser.text("#outcome")).contains("Save your changes first");
  }

  @Test
  void aSwapMovesNoNumberThatWasNotShown() throws Exception {
    find(customer);
    patch(customer, "msisdn", number + "1");
    browser.press("#swap");
    browser.dialog().sendKeys(spare);
    browser.dialog().accept();
    assertThat(outcomeFor(customer)).contains("has changed since it was shown");
    assertThat(api.get(customer).msisdn()).isEqualTo(number + "1");
  }

  @Test
  void aNewNumberNamesTheDocumentsThatItCosts() throws Exception {
    var document =
        Map.of("serviceIndication", "forwarding", "serviceData", "<ServiceData><a/></ServiceData>");
    patch(customer, "ims", Map.of("repositoryData", List.of(document)));
    find(customer);
    browser.enter("[name=msisdn]", number + "1");
    assertThat(browser.awaitDialog().getText()).contains(number, "forwarding");
    browser.dialog().dismiss();
    assertThat(api.get(customer).msisdn()).isEqualTo(number);
    browser.press("#save");
    browser.awaitDialog().accept();
    assertThat(outcomeFor(customer)).contains("Saved");
  }

  @Test
  void aLoneDashRemovesNoNumber() throws Exception {
    find(customer);
    browser.enter("[name=msisdn]", "-");
    assertThat(outcomeFor(customer)).contains("msisdn");
    assertThat(api.get(customer).msisdn()).isEqualTo(number);
  }

  @Test
  void aSwappedSimIsNotActivatedUnasked() throws Exception {
    lab.ok("subscriber swap", customer, spare);
    find(customer);
    browser.press("#stock");
    assertThat(browser.dialog().getText()).contains(spare, "stolen");
    browser.dialog().dismiss();
    find(customer);
    assertThat(browser.text("#care")).contains("was swapped to " + spare);
  }

  @Test
  void aSimInStockIsNotCalledAdded() throws Exception {
    browser.press("#new");
    browser.await("#identity", "A new subscriber");
    browser.fill("[name=k]", KEY);
    browser.fill("[name=opc]", KEY);
    browser.enter("[name=imsi]", spare);
    assertThat(outcomeFor(spare)).contains("already exists");
  }

  @Test
  void theListTakesTwoZerosForAPlus() throws Exception {
    browser.enter("[name=ofPrefix]", "00" + number);
    browser.await("#matches", "found");
    assertThat(browser.text("#listed")).contains(customer);
  }

  @Test
  void theListKeepsNobodyWhoIsDeleted() throws Exception {
    browser.enter("[name=ofPrefix]", customer);
    browser.await("#matches", "1 found");
    find(customer);
    browser.press("#delete");
    browser.dialog().accept();
    assertThat(outcomeFor(customer)).contains("Deleted");
    assertThat(browser.text("#listed, #matches")).isBlank();
  }

  @Test
  void aPageThatTheBrowserKeptShowsNothingToTheNextUser() throws Exception {
    leaveSignOutAndGoBack();
  }

  @Test
  void theBrowserRestoresNoFieldForTheNextUser() throws Exception {
    Browser usual = browser;
    try (var other = new Browser(work.resolve("other"), "--disable-back-forward-cache")) {
      browser = other;
      browser.open(lab.admin());
      signIn(lab.token());
      leaveSignOutAndGoBack();
    } finally {
      browser = usual;
    }
  }

  private void leaveSignOutAndGoBack() throws Exception {
    find(number, customer);
    browser.fill("#peer-filter", number);
    browser.fill("#item-filter", number);
    browser.fill("[name=ofPrefix]", number);
    browser.open(lab.admin(1).resolve("/icon.svg"));
    browser.open(lab.admin());
    browser.await("#find", "Find");
    browser.press("#sign-out");
    browser.await("#sign-in", "Sign in");
    browser.back();
    browser.back();
    assertThat(browser.text("body")).doesNotContain(customer);
    browser.await("#sign-in", "Sign in");
    browser.enter("#token", lab.token());
    browser.await("#find", "Find");
    String values = "[...document.querySelectorAll('input, textarea')].map(each => each.value)";
    assertThat(browser.run("return document.body.textContent + " + values)).doesNotContain(number);
  }

  @Test
  void anOpcAloneIsNotCalledSaved() throws Exception {
    find(customer);
    patch(customer, "barred", true);
    patch(customer, "barred", false);
    browser.enter("[name=opc]", "11".repeat(16));
    outcomeFor(customer);
    assertThat(browser.text("#outcome.good")).isEmpty();
  }

  /** A site's silence holds such a change up only until that site is suspended. */
  @ParameterizedTest
  @ValueSource(strings = {"#save", "#delete"})
  @Order(Integer.MAX_VALUE - 1)
  void aRepeatIsNotCalledDoneWhileASiteHasNotHeardOfIt(String button) throws Exception {
    find(customer);
    browser.run("window.confirm = () => true");
    browser.fill("[name=k]", "22".repeat(16));
    browser.fill("[name=opc]", "22".repeat(16));
    lab.ok("lab split a,b c");
    try {
      OperatedLab.await(
          "a and b own all",
          () -> api.status().owners().stream().allMatch(site -> site == 0 || site == 1));
      for (int tries = 0; tries < 2; tries++) {
        browser.press(button);
        assertThat(outcomeFor(customer)).contains("may or may not have been stored");
      }
    } finally {
      lab.ok("lab heal");
    }
    OperatedLab.await(
        "a repeat is confirmed",
        () -> {
          browser.press(button);
          return outcomeFor(customer).contains("at two sites");
        });
    OperatedLab.await("c is back", () -> api.status().owners().contains(2));
  }

  @Test
  void newKeysAndAnEmptiedNumberAreAskedAbout() throws Exception {
    int version = api.get(customer).version();
    find(customer);
    browser.enter("[name=msisdn]", "");
    assertThat(browser.awaitDialog().getText()).contains(number, "without a number");
    browser.dialog().dismiss();
    browser.fill("[name=msisdn]", number);
    browser.fill("[name=k]", "33".repeat(16));
    browser.enter("[name=opc]", "33".repeat(16));
    assertThat(browser.dialog().getText()).contains("keys of " + customer);
    browser.dialog().dismiss();
    assertThat(api.get(customer).version()).isEqualTo(version);
  }

  @Test
  void theFocusStaysAfterASave() throws Exception {
    find(customer);
    browser.enter("[name=uplink]", "64000");
    assertThat(outcomeFor(customer)).contains("Saved");
    OperatedLab.await(
        "the field has the focus",
        () -> browser.run("return document.activeElement.name").equals("uplink"));
  }

  @Test
  void aNationalNumberGetsAHint() throws Exception {
    browser.enter("#query", "07700 900123");
    browser.await("#outcome", "country code");
  }

  @Test
  void aCareDeskCountsButListsOnlyACardsImsis() throws Exception {
    String card = "8944000000000000001";
    patch(customer, "iccid", card);
    patch(spare, "iccid", card);
    signIn(lab.ok("token create counter --role care --expires 1h"));
    browser.enter("[name=ofPrefix]", customer);
    browser.await("#matches", "1 found");
    assertThat(browser.text("#listed")).isBlank();
    browser.fill("[name=ofPrefix]", "");
    browser.enter("[name=ofIccid]", card);
    browser.await("#matches", "2 found");
    assertThat(browser.text("#listed")).contains(customer, spare);
  }

  @Test
  void theCatalogueKeepsTypedTextAndAdmitsDoubt() throws Exception {
    browser.press("#item-new");
    browser.await("#item-save", "Save");
    browser.fill("#item-json", "{\"sms\": false}");
    browser.press("#item-new");
    browser.dialog().dismiss();
    assertThat(browser.find("#item-json").getDomProperty("value")).contains("sms");
    browser.enter("#item-name", ".");
    browser.await("#item-outcome", "A name needs");
    browser.intercept("(call, send) => call.startsWith('PUT') ? Promise.reject() : send()");
    browser.enter("#item-name", "lost");
    browser.await("#item-outcome", "may or may not be stored");
  }

  @Test
  void aNullInTheCatalogueOpensNoRoaming() throws Exception {
    browser.press("#item-new");
    browser.await("#item-save", "Save");
    browser.fill("#item-json", "{\"roaming\": null}");
    browser.enter("#item-name", "unsure");
    browser.await("#item-outcome:not(.muted)", ".");
    assertThat(browser.text("#item-outcome")).contains("roaming is null");
  }

  @Test
  void aCareDeskCannotTypeInTheCatalogue() throws Exception {
    signIn(lab.ok("token create desk --role care --expires 1h"));
    assertThat(browser.find("#item-json").getDomProperty("readOnly")).isEqualTo("true");
  }

  @Test
  void aPeerThatLeftAnotherAgentCountsAsGone() throws Exception {
    browser.intercept(
        """
        async (call, send) => call !== 'GET v1/peers' ? send()
          : Response.json({peers: [{host: 'far.example', state: 'GONE', since: ''}]})
        """);
    browser.await("#peer-count", "1 gone");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void aTenantsRecordIsMarkedInASplitAndReadAgainAfterIt() throws Exception {
    signIn(lab.ok("token create tenant --role care --expires 1h --imsi-prefix", customer));
    find(customer);
    lab.ok("lab split a b,c");
    try (var other = new AdminClient(lab.admin(1), lab.token())) {
      browser.await("#unconfirmed", "may be out of date");
      OperatedLab.await(
          "b and c own all", () -> other.status().owners().stream().allMatch(site -> site > 0));
      other.call(
          "PATCH", AdminClient.subscriberPath(customer), Map.of("barred", true), Written.class);
    } finally {
      lab.ok("lab heal");
    }
    browser.await("#bar", "Lift the bar");
    OperatedLab.await("the mark has gone", () -> browser.text("#unconfirmed").isEmpty());
  }

  private static void signIn(String token) throws Exception {
    browser.run("sessionStorage.setItem('token', arguments[0])", token);
    browser.open(lab.admin());
    browser.await("#find", "Find");
  }

  private static void find(String imsi) throws Exception {
    find(imsi, imsi);
  }

  private static void find(String query, String imsi) throws Exception {
    browser.enter("#query", query);
    browser.await("#identity", imsi);
  }

  private static String outcomeFor(String imsi) throws Exception {
    browser.await("#outcome:not(.muted)", imsi);
    return browser.text("#outcome");
  }

  private static void patch(String imsi, String field, Object value) {
    api.call("PATCH", AdminClient.subscriberPath(imsi), Map.of(field, value), Written.class);
  }
}
