package io.kestrel.state.serving;

import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.part.EpsAccess;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.store.Memory;

/** What the rules of every kind of node use of their partition. */
record Surroundings(
    SubscriberTable subscribers, OwedNotices notices, EpsAccess eps, Memory memory) {}
