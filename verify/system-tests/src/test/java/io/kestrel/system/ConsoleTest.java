package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.PeerList;
import io.kestrel.api.SubscriberView;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.api.Written;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Application;
import io.kestrel.lab.LabShape;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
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

/**
 * The web console, in Chromium, on one lab of real processes. Each test has subscribers of its own,
 * and those that harm the lab come last.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleTest {
  private static final int LAST = Integer.MAX_VALUE;
  private static final String KEY = "465b5ce8b199b49faa5f0a2ee238a6bc";

  @TempDir static Path work;
  @AutoClose static Browser browser;
  @AutoClose static OperatedLab lab;
  @AutoClose static AdminClient api;

  @BeforeAll
  static void start() throws Exception {
    browser = new Browser(work.resolve("browser"));
    lab = new OperatedLab(work.resolve("lab"), 100);
    api = lab.api();
    browser.open(lab.admin());
    browser.enter("#token", "not-the-token");
    browser.await("#trouble", "not valid");
    browser.enter("#token", lab.token());
  }

  @BeforeEach
  void reload() throws Exception {
    browser.open(lab.admin());
    browser.await("#summary", "100 subscribers");
  }

  @Test
  void showsTrafficAndLoadsNothingFromElsewhere() throws Exception {
    // The page shows rates, so the requests go on until it has.
    String routing = "(?m)^send routing info for sm\\t[^\\t]+\\t(?!0\\t)[^\\t]+\\t0\\t";
    try (var mme = ScriptedPeer.mme(lab, 0, "mme-0");
        var centre = new ScriptedPeer(lab, 0, "smsc." + LabShape.REALM, Application.S6C.id())) {
      OperatedLab.await(
          "absent users are declined, and not failed",
          () -> {
            mme.register(TestSubscribers.imsi(88));
            centre.route(TestSubscribers.msisdn(89));
            String commands = browser.text("#commands");
            return commands.contains("update location")
                && Pattern.compile(routing).matcher(commands).find();
          });
      browser.await("#peers", "mme-0");
      browser.photograph("console-traffic");
    }
    assertThat(
            browser
                .run(
                    "return performance.getEntriesByType('resource').map(each => each.name).join(' ')")
                .split(" ", -1))
        .allSatisfy(url -> assertThat(url).startsWith(lab.admin().toString()));

    browser.await("#alarms", "PEER_DOWN");
    for (PeerList.Peer peer : api.call("GET", "/v1/peers", null, PeerList.class).peers()) {
      api.call(
          "DELETE",
          "/v1/peers/%1$s/notices?confirm=%1$s".formatted(peer.host()),
          null,
          JsonNode.class);
    }
    OperatedLab.await("nobody is missed", () -> browser.text("#alarms").isEmpty());
  }

  @Test
  void theFailingPeerAndTheOneThatIsBusiestNowComeFirst() throws Exception {
    browser.intercept(
        """
        async (call, send) => call !== 'GET v1/traffic' ? send() : Response.json({
          boundsMillis: [], commands: [],
          peers: Array.from({length: 200}, (_, i) => {
            const now = Math.round(performance.now());
            return {host: `mme${i}.example`, connections: 1, total: (200 - i) * 1e9 + now * (i === 20 ? 9 : 1),
              declined: i === 3 ? now : 0, failed: i === 100 ? now : 0};
          })})
        """);
    browser.await("#peer-count", "200 connected, 0 gone, 1 failing");
    browser.await("#peers tr:nth-child(2)", "mme100.example");
    browser.await("#peers tr:nth-child(3)", "mme20.example");
    browser.photograph("console-peers");
    browser.fill("#peer-filter", "MME177");
    browser.await("#peers tr:nth-child(2)", "mme177.example");
  }

  @Test
  void aSimInStockIsListedFoundByItsCardAndSwappedIn() throws Exception {
    String iccid = "8900101000000000090";
    api.put(imsi(901), SubscriberWrite.of(imsi(901), "", KEY, KEY, "8000", 0));
    lab.ok("subscriber set --status stock --iccid", iccid, imsi(901));
    assertThat(lab.ok("subscriber count --status stock")).isEqualTo("1");
    browser.enter("[name=ofPrefix]", imsi(901));
    browser.await("#matches", "1 found");
    browser.await("#listed", "stock");
    find(iccid, imsi(901));
    browser.await("#care", "in stock");

    api.put(imsi(900), SubscriberWrite.of(imsi(900), "4477009", KEY, KEY, "8000", 0));
    find(imsi(900), imsi(900));
    browser.press("#swap");
    browser.dialog().sendKeys(iccid);
    browser.dialog().accept();
    awaitChange("Swapped " + imsi(900), imsi(901));
    browser.photograph("console-swap");
    assertThat(lab.ok("subscriber swap", imsi(900), iccid)).contains("Swapped");
    assertThat(lab.ok("subscriber list --prefix +4477009 --iccid", iccid)).contains(imsi(901));
    api.delete(imsi(900));
    api.delete(imsi(901));
  }

  @Test
  void aTenantsCareDeskCanOnlyFindAndBar() throws Exception {
    String token = lab.ok("token create desk --role care --expires 1h --imsi-prefix", imsi(77));
    try {
      browser.press("#sign-out");
      browser.await("#sign-in", "Sign in");
      browser.enter("#token", token);
      browser.await("#holder", "desk: care");
      find(api.get(imsi(77)).msisdn(), imsi(77));
      assertThat(browser.text("#save, #delete, #new, #sites, #of-catalogue")).isEmpty();
      browser.press("#bar");
      browser.await("#bar", "Lift the bar");
      browser.photograph("console-care");
      assertThat(api.get(imsi(77)).barred()).isTrue();
      browser.press("#bar");
      browser.await("#bar", "Bar");
      browser.enter("#query", imsi(78));
      browser.await("#outcome", "No subscriber has");
    } finally {
      browser.run("sessionStorage.setItem('token', '" + lab.token() + "')");
    }
  }

  @Test
  void thePageForgetsWhatARevokedTokenHasSeen() throws Exception {
    String token = lab.ok("token create leaving --role care --expires 1h");
    try {
      browser.press("#sign-out");
      browser.await("#sign-in", "Sign in");
      browser.enter("#token", token);
      browser.await("#holder", "leaving: care");
      find(imsi(76), imsi(76));
      lab.ok("token revoke leaving");
      browser.await("#trouble", "not valid");
      assertThat(browser.run("return document.body.textContent")).doesNotContain(imsi(76));
      assertThat(browser.run("return document.querySelector('#query').value")).isEmpty();
    } finally {
      browser.run("sessionStorage.setItem('token', '" + lab.token() + "')");
    }
  }

  @Test
  void aTokenThatCannotBeJudgedCanBeReplaced() throws Exception {
    browser.intercept(
        """
        async (call, send) => Response.json(
          {error: 'the owner cannot be asked'}, {status: 503, headers: {'Hss-Refusal': '503'}})
        """);
    browser.await("#trouble", "the owner cannot be asked");
    assertThat(browser.text("#trouble")).contains("cut off");
    assertThat(browser.text("#sign-out")).isNotEmpty();
  }

  @Test
  void findAndTheFormReadANumberAlike() throws Exception {
    browser.enter("#query", "<b>bold</b>");
    browser.await("#outcome", "<b>bold</b> is neither");
    find("999 000-000.099", imsi(99));
    browser.press("[name=barred]");
    browser.enter("[name=msisdn]", "+44 (7700) 900-099");
    awaitChange("Saved " + imsi(99), imsi(99));
    assertThat(api.get(imsi(99)))
        .extracting(SubscriberView::msisdn, SubscriberView::barred)
        .containsExactly("447700900099", true);
    find(imsi(98), imsi(98));
    find("+44 (7700) 900-099", imsi(99));
    find("00999000000003", imsi(3));
    find("0044 7700 900099", imsi(99));
  }

  @Test
  void aLateAnswerNeverPutsAnotherSubscriberInTheForm() throws Exception {
    browser.intercept(
        """
        async (call, send) => {
          if (call.includes('%s')) {
            await (window.held ??= new Promise(release => window.release = release));
          }
          const answer = await send();
          // Each look-up ends by reading the profiles.
          window.ended = (window.ended ?? 0) + call.endsWith('profiles');
          return answer;
        }
        """
            .formatted(imsi(97)));
    browser.enter("#query", imsi(97));
    find(imsi(96), imsi(96));
    browser.run("release()");
    OperatedLab.await("both have been answered", () -> browser.run("return ended").equals("2"));
    browser.press("[name=barred]");
    browser.press("#edit .primary");
    browser.await("#outcome", "Saved");
    assertThat(List.of(api.get(imsi(96)).barred(), api.get(imsi(97)).barred()))
        .containsExactly(true, false);
  }

  @Test
  void aStaleFormStoresNothingAndOffersToReload() throws Exception {
    find(imsi(95), imsi(95));
    lab.ok("subscriber set " + imsi(95) + " --barred true");
    browser.enter("[name=msisdn]", "447700900095");
    browser.await("#outcome", "Nothing was stored: " + imsi(95) + " has changed");
    browser.press("#reload");
    // The form names this subscriber before the reload too.
    OperatedLab.await("the form has the bar", browser.find("[name=barred]")::isSelected);
    assertThat(api.get(imsi(95)).msisdn()).isEqualTo("999000000095");
  }

  @Test
  void aStoredChangeIsNeverCalledAFailure() throws Exception {
    find(imsi(94), imsi(94));
    loseAnswersTo("GET v1/subscribers");
    browser.enter("[name=msisdn]", "447700900094");
    browser.await("#outcome.good", "Saved " + imsi(94) + " at two sites. It cannot be shown again");

    loseAnswersTo("PATCH");
    find(imsi(94), imsi(94));
    browser.enter("[name=msisdn]", "447700900194");
    browser.await("#outcome", "may or may not be stored");
    browser.press("#reload");
    browser.await("#identity", imsi(94));
    assertThat(browser.find("[name=msisdn]").getDomProperty("value")).isEqualTo("447700900194");
  }

  @Test
  void theRepeatOfAChangeInDoubtDoesNotDenyTheFirst() throws Exception {
    loseAnswersTo("PATCH");
    find(imsi(90), imsi(90));
    browser.enter("[name=msisdn]", "447700900090");
    browser.await("#outcome", "may or may not be stored");
    browser.intercept("(call, send) => send()");
    browser.press("#edit .primary");
    browser.await("#outcome.good", "Saved " + imsi(90));
  }

  /** Chromium itself sends a call again if a connection that it has used before is reset. */
  @Test
  void aCallThatTheBrowserRepeatsIsNotDenied() throws Exception {
    try (var relay = new ResettingRelay(lab.admin())) {
      browser.open(relay.address());
      browser.enter("#token", lab.token());
      browser.await("#summary", "100 subscribers");
      browser.press("#new");
      browser.await("#identity", "A new subscriber");
      browser.fill("[name=k]", KEY);
      browser.fill("[name=opc]", KEY);
      relay.resetAtTheAnswerTo("PUT");
      browser.enter("[name=imsi]", imsi(502));
      awaitChange("Added " + imsi(502) + " at two sites, by this change or", imsi(502));
      relay.resetAtTheAnswerTo("PATCH");
      browser.enter("[name=msisdn]", "+447700900502");
      awaitChange("Saved " + imsi(502) + " at two sites, by this change or", imsi(502));
      assertThat(api.get(imsi(502)).msisdn()).isEqualTo("447700900502");
      relay.resetAtTheAnswerTo("DELETE");
      browser.press("#delete");
      browser.dialog().accept();
      browser.await("#outcome.good", "Deleted " + imsi(502) + " at two sites, by this change or");
    }
  }

  @Test
  void newKeysAreNotCalledSavedBecauseTheRestAgrees() throws Exception {
    find(imsi(87), imsi(87));
    lab.ok("subscriber set " + imsi(87) + " --barred false");
    browser.fill("[name=k]", KEY);
    browser.enter("[name=opc]", KEY);
    browser.dialog().accept();
    browser.await("#outcome.bad", "Nothing was stored");
  }

  @Test
  void aGatewaysRefusalLeavesAChangeInDoubt() throws Exception {
    find(imsi(86), imsi(86));
    browser.intercept(
        "(call, send) => send().then(answer => call.startsWith('PATCH') ? Response.json({error: 'try again'}, {status: 503}) : answer)");
    browser.enter("[name=msisdn]", "447700900086");
    browser.await("#outcome", "may or may not be stored");
  }

  @ParameterizedTest
  @ValueSource(ints = {83, 84, 85})
  @Order(LAST - 4)
  void whatWasOpenInASplitIsReadAgainWhenItHeals(int number) throws Exception {
    String imsi = imsi(number);
    find(imsi, imsi);
    browser.fill("[name=msisdn]", "447700900999");
    lab.ok("lab split a b,c");
    try (var other = new AdminClient(lab.admin(1), lab.token())) {
      OperatedLab.await("what was open is marked", browser.find("#unconfirmed")::isDisplayed);
      OperatedLab.await("b and c own all", () -> !other.status().owners().contains(-1));
      if (number == 83) {
        // It is stored, but not confirmed until the lone site has it too.
        assertThatThrownBy(() -> other.delete(imsi)).hasMessageContaining("may or may not");
      } else if (number == 84) {
        other.call(
            "PATCH", AdminClient.subscriberPath(imsi), Map.of("msisdn", "4484"), Written.class);
      }
    } finally {
      lab.ok("lab heal");
    }
    OperatedLab.await("the mark has gone", () -> !browser.find("#unconfirmed").isDisplayed());
    if (number == 83) {
      assertThat(browser.find("#subscriber").isDisplayed()).isFalse();
      assertThat(browser.text("#outcome")).contains(imsi + " was deleted");
      api.put(imsi, SubscriberWrite.of(imsi, "", KEY, KEY, "8000", 0));
    } else {
      assertThat(browser.find("[name=msisdn]").getDomProperty("value"))
          .isEqualTo(number == 84 ? "4484" : "447700900999");
    }
  }

  @Test
  void aTrunkPrefixInBracketsIsNotPartOfTheNumber() throws Exception {
    find(imsi(98), imsi(98));
    browser.enter("[name=msisdn]", "+44 (0)7700 900555");
    awaitChange("Saved " + imsi(98), imsi(98));
    assertThat(api.get(imsi(98)).msisdn()).isEqualTo("447700900555");
  }

  @Test
  void aSpreadsheetsDecimalIsNoFurtherDigit() throws Exception {
    find(imsi(98), imsi(98));
    browser.enter("[name=msisdn]", "447700900125.0");
    browser.await("#outcome", "digits");
    assertThat(api.get(imsi(98)).msisdn()).isNotEqualTo("4477009001250");
  }

  @Test
  void aSiteThatIsRebuildingCountsNobody() throws Exception {
    browser.intercept(
        """
        async (call, send) => {
          const body = await (await send()).json();
          if (call === 'GET v1/status') {
            body.subscribers = 0;
            body.sites.forEach((site, i) => site.state = i ? 'UNREACHABLE' : 'RECOVERING');
          }
          return Response.json(body);
        }
        """);
    browser.await("#summary", "An unknown number of subscribers");
  }

  @Test
  void addsAndDeletesASubscriberButOverwritesNone() throws Exception {
    browser.press("#new");
    browser.await("#identity", "A new subscriber");
    browser.fill("[name=k]", KEY);
    browser.fill("[name=opc]", KEY);
    browser.fill("[name=msisdn]", "+44 7700 900500");
    browser.enter("[name=imsi]", imsi(93));
    browser.await("#outcome", imsi(93) + " already exists");
    assertThat(api.get(imsi(93)).msisdn()).isEqualTo("999000000093");
    browser.photograph("console-add");

    browser.enter("[name=imsi]", imsi(500));
    awaitChange("Added " + imsi(500), imsi(500));
    assertThat(api.get(imsi(500)).msisdn()).isEqualTo("447700900500");
    browser.press("#delete");
    assertThat(browser.dialog().getText()).contains(imsi(500), "447700900500");
    browser.dialog().dismiss();
    find(imsi(500), imsi(500));
    browser.press("#delete");
    browser.dialog().accept();
    browser.await("#outcome", "Deleted " + imsi(500));
    browser.enter("#query", imsi(500));
    browser.await("#outcome", "No subscriber has " + imsi(500));
  }

  @Test
  void showsTheSmsRegistrationTheWaitingCentresAndThePurge() throws Exception {
    browser.intercept(
        """
        async (call, send) => {
          const body = await (await send()).json();
          if (call.endsWith('/sites')) {
            Object.assign(body.sites[1].subscriber.state, {purged: true, waitingCentres: ['smsc.example']});
            body.sites[2].subscriber.state.registeredForSms = true;
          }
          return Response.json(body);
        }
        """);
    find(imsi(92), imsi(92));
    assertThat(browser.text("#copies"))
        .contains(
            "Purged\tRegistered for SMS\tCentres waiting",
            "a\t1\tnone\tno\tno\tnone",
            "b\t1\tnone\tyes\tno\tsmsc.example",
            "c\t1\tnone\tno\tyes\tnone");
  }

  @Test
  @Order(LAST - 3)
  void aLoneSiteShowsItsOwnCopiesAndNoFiguresForTheOthers() throws Exception {
    find(imsi(88), imsi(88));
    lab.ok("lab split a b,c");
    try {
      OperatedLab.await("what was open is marked", browser.find("#unconfirmed")::isDisplayed);
      browser.await("#alarms", "Restore a link between any two sites");
      browser.await("#sites .site1", "What it owns is unknown");
      browser.await("#sites .site1", "Unknown requests a second");
      browser.await("#links", "b – c unknown");
      assertThat(atSiteA("status")).containsPattern("b +unreachable +0/1 +\\? +\\?");
      assertThat(atSiteA("subscriber show +999000000091"))
          .contains("may be out of date")
          .containsPattern("(?m)^a +1 ");
      for (String query : List.of(imsi(91), "999000000091", "+999000000091")) {
        find(query, imsi(91));
        browser.await("#unconfirmed", "may be out of date");
        assertThat(browser.find("#save").isEnabled()).isFalse();
      }
      browser.photograph("console-split");
      browser.enter("#query", imsi(501));
      browser.await("#outcome", "its owner cannot be asked");
    } finally {
      lab.ok("lab heal");
    }
    OperatedLab.await("the alarms have gone", () -> browser.text("#alarms").isEmpty());
  }

  @Test
  @Order(LAST - 2)
  void aFrozenAgentsPageTurnsGreyUntilItAnswersAgain() throws Exception {
    String filter = "return getComputedStyle(document.querySelector('main')).filter";
    lab.ok("lab pause a-agent1");
    try {
      browser.await("#trouble", "what is shown is old");
      assertThat(browser.run(filter)).isEqualTo("grayscale(1)");
      browser.photograph("console-frozen");
    } finally {
      lab.ok("lab resume a-agent1");
    }
    OperatedLab.await("the colours are back", () -> browser.run(filter).equals("none"));
  }

  @Test
  @Order(LAST - 1)
  void aSiteWhoseOnlyAgentIsDeadIsNotGreen() throws Exception {
    lab.ok("lab kill c-agent1");
    browser.await("#alarms", "NO_AGENT at site c");
    browser.await("#sites .site2 .bad", "no agent");
    browser.photograph("console-no-agent");
    Run status = lab.run("status");
    assertThat(status.exitCode()).isOne();
    assertThat(status.output()).contains("ALARM NO_AGENT at c", "start them");
  }

  @Test
  @Order(LAST)
  void showsASiteDie() throws Exception {
    lab.ok("lab kill c");
    browser.await("#alarms", "SITE_UNREACHABLE at site c");
    browser.await("#sites .site2", "Owns 0 partitions");
  }

  /** A lab's folder would lead the command to a site that is well. */
  private static String atSiteA(String command) throws Exception {
    Path token = Files.writeString(Files.createTempFile(work, "token", ""), lab.token());
    return Run.hss(command + " --admin " + lab.admin() + " --token-file", token).output();
  }

  private static void find(String query, String imsi) throws Exception {
    browser.enter("#query", query);
    browser.await("#identity", imsi);
  }

  private static void awaitChange(String outcome, String imsi) throws Exception {
    browser.await("#outcome", outcome);
    browser.await("#identity", imsi);
  }

  /** The requests still arrive. */
  private static void loseAnswersTo(String calls) {
    browser.intercept(
        "(call, send) => send().then(answer => call.startsWith('%s') ? Promise.reject(new TypeError('Failed to fetch')) : answer)"
            .formatted(calls));
  }

  private static String imsi(int number) {
    return "00101%010d".formatted(number);
  }
}
