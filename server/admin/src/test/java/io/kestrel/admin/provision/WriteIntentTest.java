package io.kestrel.admin.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.api.ApiException;
import io.kestrel.api.Json;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.RepositoryData;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteIntentTest {
  @ParameterizedTest
  @CsvSource({"5, on, false", "4, off, false", "5, off, true", "6, off, true"})
  void aDocumentThatWasEditedInsideTheStateIsRefused(int number, String text, boolean refused)
      throws IOException {
    var document = RepositoryData.of("cfu", 5, "<ServiceData>on</ServiceData>");
    var stored = new ImsData(null, Digits.NONE, List.of(document), List.of());
    SubscriberWrite body =
        Json.MAPPER.readValue(
            """
            {"version": 1, "state": {"registeredForSms": false, "purged": false, "nextSeq": 1,
              "noticesOwed": [], "ims": {"repositoryData": [{"serviceIndication": "cfu",
                "sequenceNumber": %d, "serviceData": "<ServiceData>%s</ServiceData>"}]}}}
            """
                .formatted(number, text),
            SubscriberWrite.class);
    assertThat(catchThrowable(() -> WriteIntent.checkState(body, stored)) instanceof ApiException)
        .isEqualTo(refused);
  }
}
