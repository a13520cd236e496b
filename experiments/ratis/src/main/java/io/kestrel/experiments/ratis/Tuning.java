package io.kestrel.experiments.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.apache.ratis.client.RaftClientConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where Ratis's defaults do not suit a 60 ms round trip. Flushes stay on. */
final class Tuning {
  private static final int IN_FLIGHT = 65_536;

  private Tuning() {}

  static RaftProperties properties() {
    var properties = new RaftProperties();
    RaftServerConfigKeys.Read.setOption(properties, RaftServerConfigKeys.Read.Option.LINEARIZABLE);
    // The ownership log also waits 400 ms for a silent owner.
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, millis(400));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, millis(600));
    // The default windows would be full long before the first answer came back.
    GrpcConfigKeys.Server.setLeaderOutstandingAppendsMax(properties, 128);
    GrpcConfigKeys.setFlowControlWindow(properties, SizeInBytes.valueOf("16MB"));
    RaftServerConfigKeys.Write.setElementLimit(properties, IN_FLIGHT);
    RaftClientConfigKeys.Async.setOutstandingRequestsMax(properties, IN_FLIGHT);
    // Saves a new client a round trip.
    RaftClientConfigKeys.Async.Experimental.setSendDummyRequest(properties, false);
    // Saves a log entry for each advance of the commit index.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(10_000));
    return properties;
  }

  static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, MILLISECONDS);
  }
}
