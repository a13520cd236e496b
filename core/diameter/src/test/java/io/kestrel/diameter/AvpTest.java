package io.kestrel.diameter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The dictionary's M bits against the two tables of TS 29.272 7.3.1. */
class AvpTest {
  private static final int USER_ID = 1444;

  @Test
  void onlyTheFirstReleasesOwnAvpsAreMandatory() {
    assertThat(Arrays.stream(Avp.values()).filter(avp -> avp.code >= 1400 && avp.code <= 1730))
        .allSatisfy(avp ->
            assertThat(isMandatory(avp))
                .as(avp.name())
                .isEqualTo(avp.code <= 1490 && avp.code != USER_ID));
  }

  @Test
  void borrowedAvpsFollowTheOverridesOrElseTheirOwnStandard() {
    assertThat(isMandatory(Avp.RAT_TYPE)).isTrue();
    assertThat(
            Set.of(
                Avp.VISITED_NETWORK_IDENTIFIER,
                Avp.GMLC_ADDRESS,
                Avp.OC_SUPPORTED_FEATURES,
                Avp.OC_OLR,
                Avp.MONITORING_EVENT_CONFIG_STATUS,
                Avp.SUPPORTED_SERVICES,
                Avp.DRMP,
                Avp.MAXIMUM_UE_AVAILABILITY_TIME,
                Avp.LOAD,
                Avp.EXTERNAL_IDENTIFIER,
                Avp.ALLOCATION_RETENTION_PRIORITY,
                Avp.PRIORITY_LEVEL,
                Avp.PRE_EMPTION_CAPABILITY,
                Avp.PRE_EMPTION_VULNERABILITY))
        .noneMatch(AvpTest::isMandatory);
  }

  private static boolean isMandatory(Avp avp) {
    return (avp.flags & Avp.MANDATORY_FLAG) != 0;
  }
}
