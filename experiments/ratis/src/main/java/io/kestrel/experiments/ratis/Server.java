package io.kestrel.experiments.ratis;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.GroupManagementRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;

/** One site's server process, with a replica of every group. */
public final class Server {
  private Server() {}

  /** Starts the process, and waits until it listens. It lives no longer than this one. */
  static Process spawn(Path folder, int site, int groups, boolean lease) throws IOException {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Server.class.getName(),
                folder.resolve("site" + site).toString(),
                String.valueOf(site),
                String.valueOf(groups),
                String.valueOf(lease))
            .redirectError(folder.resolve("site" + site + ".log").toFile())
            .start();
    if (process.inputReader().readLine() == null) {
      throw new IOException("site " + site + " did not start; see its log in " + folder);
    }
    return process;
  }

  public static void main(String[] args) throws IOException {
    int site = Integer.parseInt(args[1]);
    RaftProperties properties = Tuning.properties();
    RaftServerConfigKeys.setStorageDir(properties, List.of(new File(args[0])));
    RaftServerConfigKeys.Read.setLeaderLeaseEnabled(properties, Boolean.parseBoolean(args[3]));
    GrpcConfigKeys.Server.setHost(properties, "127.0.0.1");
    GrpcConfigKeys.Server.setPort(properties, Layout.port(site));
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(Layout.peer(site))
            .setProperties(properties)
            .setStateMachineRegistry(_ -> new Registrations())
            .build();
    server.start();
    for (int group = 0; group < Integer.parseInt(args[2]); group++) {
      var members = Layout.group(group, Layout.ELSEWHERE);
      server.groupManagement(
          GroupManagementRequest.newAdd(ClientId.randomId(), server.getId(), group, members, true));
    }
    System.out.println("listening");
    System.in.readAllBytes();
    Runtime.getRuntime().halt(0);
  }
}
