package io.lepanto.session;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.catalog.security.SessionRole;
import org.junit.jupiter.api.Test;

class SessionSlotsTest {
  @Test
  void reservesLastSlotsForSuperusers() {
    SessionRole analyst =
        new SessionRole(99, "analyst", false, SessionRole.ADMINISTRATOR.settings());
    SessionSlots slots = new SessionSlots(5);
    slots.acquireSlot(analyst);
    slots.acquireSlot(analyst);
    assertThatThrownBy(() -> slots.acquireSlot(analyst)).hasMessageContaining("reserved");
    slots.releaseSlot(analyst);
    slots.acquireSlot(analyst);
    for (int index = 0; index < 3; index++) {
      slots.acquireSlot(SessionRole.ADMINISTRATOR);
    }
    assertThatThrownBy(() -> slots.acquireSlot(SessionRole.ADMINISTRATOR))
        .hasMessageContaining("too many clients");
  }
}
