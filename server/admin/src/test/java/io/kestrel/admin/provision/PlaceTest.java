package io.kestrel.admin.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.api.ApiException;
import org.junit.jupiter.api.Test;

class PlaceTest {
  @Test
  void aCursorAmongTheGravesIsTakenBack() {
    var place = new Place(1, (1 << 30) + 55);
    assertThat(Place.of(place.cursor(2), 0, 2)).isEqualTo(place);
    assertThatThrownBy(() -> Place.of("1-9999999999", 0, 2)).isInstanceOf(ApiException.class);
  }
}
