#!/usr/bin/env python3
"""Takes each fix out of a scratch copy of its file, and prints the tests that then fail.

    mvn test-compile dependency:build-classpath -Dmdep.outputFile=target/jars
    experiments/wrong-answers/undo.py [--control] [NAME...]

--control runs the same tests with every fix in place. The edits fit the commit that added this file.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
JDK = Path(os.environ["JAVA_HOME"]) / "bin"
Edit = tuple[str, str, str]
IMPORT = "FormatsTest EncryptedKeysTest Open5gsTest"
AGENT = "S6aTest S6cTest FeaturesTest"
STATE = "SmsRegistrationsTest PartitionMachineTest"

# A name, the tests to run, and edits of a file each. Faults that need a lab share one where they can.
FAULTS: list[tuple[str, str, list[Edit]]] = [
    ("one-site-waives", "WaiverTest", [("Waiver.java", "proposedNanos = env.nowNanos();", "proposedNanos = env.nowNanos(); recovery.learn(orderedSite, waiverOf(orderedSite));")]),
    ("waived-site-discards", "SuspensionTrapsTest", [("PartitionEnvironment.java", "partition.replica.lastIndex() > 0", "partition.replica.lastIndex() < 0")]),
    ("lone-site-is-told-to-waive", "SurveyTest", [("Alarms.java", "each.waivable() && each.awaited()", "each.awaited()")]),
    ("forget-calls-its-count-exact", "NodeCallsTest", [("ForgetRoute.java", "exact.set(false);", "")]),
    ("doubt-is-called-busy", "NodeCallsTest", [("Refusals.java", "done > 0 || answers.stream().anyMatch(Refusal.FATE_UNKNOWN::matches)", "done < 0")]),
    ("late-copy-of-a-cancel", "NodeClientTest", [("Call.java", "&& switch (change) {", "&& !(change instanceof Maintenance.Cancel) && switch (change) {")]),
    ("drains-block-a-move", "ServiceTest#theOnlySiteThatIsNotDrainedCanStillMove", [("Partition.java", " && Integer.bitCount(unable) < Endpoint.SITES", "")]),
    ("forgotten-copy-overtakes", "PartitionMachineTest", [("Registrations.java", "if (!uncheckable) {", "if (row >= 0) {")]),
    ("only-one-heading-is-a-sign", IMPORT, [("KeySigns.java", "if (!isSign(line)) {", 'if (!line.startsWith("Transport_key")) {')]),
    ("key-index-column-is-no-sign", IMPORT, [("KeySigns.java", "!decrypting && !CLEAR_VALUE.matcher(cell).matches()", "cell == null")]),
    ("no-known-card-is-needed", "system.ProvisioningTest#anEncryptedExportComesBackOnlyWithItsKnownCard", [("RowReader.java", "options.transportKey().isPresent() && options.knownCard().isEmpty()", "in == null")]),
    ("known-card-is-not-compared", IMPORT, [("ProvenReader.java", "card.fits(good.write())", "good != null")]),
    ("national-number", IMPORT + " ServiceRulesTest BulkLoadTest", [("ServiceRules.java", 'startsWith("0")', 'startsWith("x")')]),
    ("packet-only-is-lost", IMPORT, [("Open5gsService.java", "mode == PACKET_AND_CIRCUIT,", "true,")]),
    ("every-slice", IMPORT, [("Open5gsService.java", 'slices.path(0).path("session")', 'slices.valueStream().flatMap(s -> s.path("session").valueStream()).toList()')]),
    ("defaults-are-silent", IMPORT, [("Open5gsService.java", "if (value == null) {\n      draft.note", "if (field == null) {\n      draft.note")]),
    ("ten-columns-only", IMPORT, [("SrsranReader.java", "OLDEST_CELLS = 5", "OLDEST_CELLS = 10")]),
    ("one-address-an-apn", IMPORT, [("Draft.java", 'first + "," + second', "first")]),
    ("second-number-is-silent", IMPORT, [("Draft.java", "numbers.size() > 1", "numbers.size() > 9")]),
    ("no-number-double", IMPORT, [("Bson.java", '"$numberDouble", ', "")]),
    ("ctrl-z-is-text", IMPORT, [("RowReader.java", "new WithoutCtrlZ(in)", "in")]),
    ("dry-run-forgets-rows", "system.ProvisioningTest#aDryRunFindsWhatTheImportFinds system.ProvisioningTest#aDryRunWithNoClusterFindsANumberThatIsThereTwice", [("Rehearsal.java", "holders.put(wanted.msisdn(), wanted.imsi());", "")]),
    ("m-bit-from-memory", "AvpTest", [("Avp.java", "PRIORITY_LEVEL(1046, TGPP, Type.INT32, false)", "PRIORITY_LEVEL(1046, TGPP, Type.INT32, true)")]),
    ("s6d-by-radio", AGENT, [("S6aHandler.java", "(fields.flags & ULR_OVER_S6A) == 0", "(fields.flags & ULR_OVER_S6A) == 0 && fields.ratType < 1002")]),
    ("silent-ulr-ends-sms", STATE, [("SmsRegistrations.java", "return request.keepsSms()", "return row < 0")]),
    ("gained-sms-registers", STATE, [("SmsRegistrations.java", " && !state.subscribers.isSmsDenied(row)", "")]),
    ("no-idr-flag", AGENT, [("RequestEncoder.java", "out.putInt32(Avp.IDR_FLAGS, REMOVE_SMS_REGISTRATION);", "")]),
    ("no-preference-registers", AGENT, [("S6aRequests.java", " && (fields.flags & ULR_SMS_ONLY) != 0", "")]),
    ("no-features-in-idr", AGENT, [("RequestEncoder.java", "out.putEncoded(Features.OURS);", "")]),
    ("no-features-in-dsr", AGENT, [("RequestEncoder.java", "  .putEncoded(Features.OURS)", "")]),
    ("unannounced-features", AGENT, [("Features.java", "announced == 0 ? missing : MissingFeatures.NONE", "MissingFeatures.NONE")]),
    ("satellites-escape", AGENT, [("S6aRequests.java", "1 << (17 + ratType - 1021)", "0")]),
    ("wildcard-default", "ServiceRulesTest", [("ServiceRules.java", 'equals("*")', 'equals("**")')]),
    ("gbr-qci", "ServiceRulesTest", [("ServiceRules.java", "isGuaranteed(apn.qci())", "apn.qci() < 0")]),
    ("zero-ambr", "ServiceRulesTest", [("ServiceRules.java", "profile.uplinkBitsPerSecond() == 0", "profile.uplinkBitsPerSecond() < 0")]),
    ("ipv6-on-ipv4", "ServiceRulesTest", [("ServiceRules.java", "!apn.carries(fixed)", "apn.qci() < 0")]),
    ("vendor-specific-application-id", AGENT + " NoticesTest", [("MessageWriter.java", "return putInt32(Avp.AUTH_SESSION_STATE, 1);", "return beginGroup(Avp.VENDOR_SPECIFIC_APPLICATION_ID).putInt32(Avp.VENDOR_ID, 10415).putInt32(Avp.AUTH_APPLICATION_ID, 16777251).endGroup().putInt32(Avp.AUTH_SESSION_STATE, 1);")]),
    ("errors-lack-doic", AGENT, [("Transactions.java", "Admission.putFeatures(out);", "")]),
    ("any-plmn", "ServingNetworksTest", [("ServingNetworks.java", "air.eutranVectors() == 0", "air != null")]),
    ("home-mme-is-locked-out", "ServingNetworksTest", [("ServingNetworks.java", "rule.matches(air.originHost()) || isHome(air, settings)", "false")]),
    ("absent-is-deregistered", STATE, [("MessageWaiting.java", "table.absence(row), status", "Absence.DEREGISTERED, status")]),
    ("no-mwd-status", AGENT, [("S6cAnswers.java", ".putInt32(Avp.MWD_STATUS, route.mwdStatus())", "")]),
    ("delivery-loses-an-alert", STATE, [("MessageWaiting.java", "place >= 0 && !horizons.format5() &&", "place >= 0 &&")]),
    ("alert-reason-needs-bit-6", AGENT, [("S6aRequests.java", "|| (fields.has(Avp.ALERT_REASON) && (fields.flags & NOR_READY_FOR_SM_AT_SGSN) == 0)", "")]),
    ("any-gateway", STATE, [("Registrations.java", "return namesApn", "return row < 0")]),
    ("diagnostic-with-5420", AGENT, [("S6aAnswers.java", "Refusal.BARRED.matches(answer)", "Refusal.BARRED.matches(answer) || Refusal.NO_EPS_SUBSCRIPTION.matches(answer)")]),
    ("reports-overwrite", "OverloadReportTest", [("OverloadReport.java", " + next * LEAD_MILLIS_PER_PERCENT", "")]),
    ("ids-never-expire", "EndToEndIdTest", [("Registrations.java", "> horizons.expiredIndex()", ">= 0")]),
    (
        "phones-stay-attached",
        "interop.CutOffTest RelayTest#aResetReachesAnMmeBehindARelayThatHasReconnected",
        [
            ("Provisioner.java", "if (!hasSameKeys(before, wanted)) {", "if (row < 0) {"),
            ("Registrations.java", "Flag.ROAMING) && !profile.roaming()", "Flag.ROAMING) && row < 0"),
            ("Unlocated.java", "? mmes() : List.of()", "? List.of() : List.of()"),
            ("ResetRound.java", "send(unseen);", ""),
            ("Provisioner.java", "cutOff(row, index, horizons);\n    return new Answer.Mmes", "mme(row);\n    return new Answer.Mmes"),
        ],
    ),
    ("restore-forgets-the-mmes", "OperatorTest#oneBackupRestoredTwiceIntoNothingRepeatsNoSqn", [("RestoreCommand.java", "      suspectMmes(api, backup);", "")]),
    ("reset-takes-any-answer", "ResetCommandTest", [("Reset.java", "result.filter(Result::isSuccess).isPresent()", "result.isPresent()")]),
    ("reset-exits-0", "ResetCommandTest", [("ResetCommand.java", "confirmed.isEmpty() || !failed.isEmpty()", "confirmed.isEmpty()")]),
    ("refused-dsr-is-repeated", "NoticesTest", [("NoticeResults.java", "|| result.equals(Result.COMMAND_UNSUPPORTED)", "")]),
    ("no-back-off", "EvidenceTrapsTest", [("Rests.java", "Math.min(failures / 2 + 1, LAST_LEVEL)", "1")]),
    ("no-alarm", "SurveyTest", [("Alarms.java", '"notices_refused_lately") > 0', '"notices_refused_lately") < 0')]),
    ("no-result-resets", "NoticesTest", [("Notices.java", "onAnswer(answer, Result.orNone(answer));", 'if (!answer.avps().find(io.kestrel.diameter.Avp.RESULT_CODE)) { link.connection().reset(); } onAnswer(answer, Result.orNone(answer));')]),
    ("late-answer-fills-the-form", "ConsoleTest#aLateAnswerNeverPutsAnotherSubscriberInTheForm", [("subscriber.js", "if (turn === asked) {\n      show", "if (turn) {\n      show")]),
    ("read-is-retransmitted", "RequestTest", [("Request.java", "new Retransmitted(PeerReport.decode(in.getByte(), in))", "decode(in)")]),
    ("log-is-written-in-place", "QueuedLogTest", [("QueuedLog.java", "writer.execute(() -> write(line));", "write(line);")]),
    ("log-is-not-queued", "QueuedLogTest", [("logback.xml", "io.kestrel.process.QueuedLog", "ch.qos.logback.core.ConsoleAppender")]),
    ("readyz-ignores-a-frozen-thread", "PulseTest AdminServerTest", [("Routes.java", "!pulse.beats()", "pulse == null")]),
    ("idle-admin-callers-stay", "AdminServerTest", [("BoundedConnector.java", "oldest.close();", "")]),
    ("half-cers-stay", "ConnectionBoundsTest", [("Peers.java", "callers.size() > MAX_CALLERS", "callers.size() < 0")]),
    ("half-handshakes-stay", "LinksTest#callersThatNeverShakeHandsMakeWayAndCostNoLink", [("Trunks.java", "callers.size() > MAX_CALLERS", "callers.size() < 0")]),
]

MODULES = [module for group in ("core", "server", "ops", "verify") for module in sorted((ROOT / group).iterdir()) if (module / "target/jars").exists()]
SOURCES = [file for module in MODULES if module.parent.name != "verify" for file in (module / "src/main").rglob("*.*")]
TESTS = {".".join(file.relative_to(module / "src/test/java").with_suffix("").parts): module for module in MODULES for file in (module / "src/test").rglob("*Test.java")}
JARS = sorted({jar for module in MODULES for jar in (module / "target/jars").read_text().split(":") if jar.endswith(".jar") and "kestrel" not in jar})
JARS += [jar.replace("platform-engine", "platform-launcher") for jar in JARS if "platform-engine" in jar]
CLASSPATH = ":".join([str(module / "target" / kind) for module in MODULES for kind in ("classes", "test-classes")] + JARS)
FLAGS = """--add-exports java.base/jdk.internal.misc=ALL-UNNAMED --add-exports java.base/sun.nio.ch=ALL-UNNAMED
    --enable-native-access=ALL-UNNAMED -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Djunit.jupiter.execution.timeout.default=4m""".split()


def qualified(test: str) -> str:
    name = test.split("#")[0]
    return next(each for each in TESTS if each.endswith("." + name)) + test.removeprefix(name)


def plant(edits: list[Edit], scratch: Path) -> None:
    for name, old, new in edits:
        (source,) = (file for file in SOURCES if file.name == name and file.read_text().count(old) == 1)
        copy = scratch.joinpath(*source.parts[source.parts.index("main", len(ROOT.parts)) + 2 :])
        copy.parent.mkdir(parents=True, exist_ok=True)
        if source.suffix == ".js":  # The server takes all pages from the first folder that it finds.
            shutil.copytree(source.parent, copy.parent, dirs_exist_ok=True)
        copy.write_text((copy if copy.exists() else source).read_text().replace(old, new))


def run(name: str, tests: set[str], edits: list[Edit]) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        plant(edits, Path(scratch))
        javac = [JDK / "javac", "-J-XX:TieredStopAtLevel=1", "-J-XX:+UseSerialGC", "-proc:none", "-cp", CLASSPATH, "-d", scratch]
        subprocess.run([*javac, HERE / "RunTests.java", *Path(scratch).rglob("*.java")], check=True)
        java = [JDK / "java", *FLAGS, f"-Dhss.launcher={ROOT}/bin/hss", "-cp", f"{scratch}:{CLASSPATH}", "RunTests"]
        output = ""
        for module in MODULES:
            if own := [test for test in map(qualified, tests) if TESTS[test.split("#")[0]] == module]:
                output += subprocess.run([*java, *own], cwd=module, capture_output=True, text=True).stdout
    failed = dict(re.findall(r"^FAILED ([^:]+): (.*)", output, re.MULTILINE))
    print(name, "fails" if failed else "FAILS NOTHING", *re.findall(r"^PASSED.*", output, re.MULTILINE), flush=True)
    for test, reason in failed.items():
        print(f"    {test}: {reason}", flush=True)


wanted = [fault for fault in FAULTS if fault[0] in sys.argv or not set(sys.argv[1:]) - {"--control"}]
if "--control" in sys.argv:
    run("control", {test for fault in wanted for test in fault[1].split()}, [])
else:
    for name, tests, edits in wanted:
        try:
            run(name, set(tests.split()), edits)
        except (ValueError, subprocess.CalledProcessError):
            print(name, "NO LONGER APPLIES", flush=True)
