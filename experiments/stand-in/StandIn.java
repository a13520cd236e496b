import io.kestrel.aka.*;
import io.kestrel.aka.Vector;
import io.kestrel.check.*;
import io.kestrel.diameter.*;
import io.kestrel.diameter.peer.*;
import java.io.*;
import java.net.*;
import java.nio.*;
import java.nio.channels.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Just enough of sites b and c to time the load generator against: right answers from memory, ULAs,
 * CLRs and SRAs after 60 ms, and no log. It has a thread for each of the generator's, which must be
 * started with the same numbers. Arguments: PORT THREADS SUBSCRIBERS.
 */
public class StandIn implements Runnable {
  static final String REALM = "epc.mnc001.mcc001.3gppnetwork.org";
  static final int MMES = Integer.getInteger("mmes", 200);
  /** The AIRs and SRRs that a thread serves in a second. It refuses the rest, with this code. */
  static final int SERVES = Integer.getInteger("serves", Integer.MAX_VALUE), BUSY = Integer.getInteger("busy", 3004);
  static final long DELAY = 60_000_000, PACE = 1000L * Integer.getInteger("pace", 200);
  static final byte[] ORIGIN = new LocalNode("hss." + REALM, REALM, List.of(), 0).origin();

  static final byte[] REFUSAL = new MessageWriter().putResult(new Result(BUSY, BUSY == 4181)).putEncoded(ORIGIN).toBytes();

  static final class Link {
    SocketChannel channel;
    int site, number, id;
    byte[] host;
    ByteBuffer in = ByteBuffer.allocate(1 << 18), out = ByteBuffer.allocateDirect(1 << 23);
  }

  final Queue<Link> fresh = new ConcurrentLinkedQueue<>();
  final List<Link> links = new ArrayList<>();
  final Link[][] mmes = new Link[MMES][3];
  final Range range;
  /** For each subscriber: SEQ and MME, and each site's five (MME, IND), the latest first. */
  final long[] rows;
  final AuthenticationCentre centre = new AuthenticationCentre(new SplittableRandom());
  final TestSubscribers rule = new TestSubscribers(1);
  final MessageWriter out = new MessageWriter();
  final Message message = new Message();
  final byte[] vectors = new byte[5 * Vector.BYTES];
  final Envelope envelope = new Envelope();
  final byte[] profile = new MessageWriter().putInt32(Avp.VENDOR_ID, 0).putInt32(Avp.VENDOR_ID, 0).putInt32(Avp.VENDOR_ID, 0)
      .beginGroup(Avp.APN_CONFIGURATION_PROFILE).putOctets(Avp.PRODUCT_NAME, new byte[300]).endGroup().toBytes();
  record Late(long due, Link link, byte[] bytes) {}
  final ArrayDeque<Late> late = new ArrayDeque<>();
  long now;
  double credit;

  StandIn(Range range) {
    this.range = range;
    rows = new long[3 * range.count()];
  }

  public static void main(String[] args) throws Exception {
    int port = Integer.parseInt(args[0]), n = Integer.parseInt(args[1]);
    StandIn[] threads = new StandIn[n];
    for (int i = 0; i < n; i++) {
      threads[i] = new StandIn(new Range(0, Integer.parseInt(args[2])).part(i, n));
      new Thread(threads[i]).start();
    }
    for (int s = 1; s < 3; s++) {
      int site = s;
      var server = ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", port + s), 1000);
      Thread.ofPlatform().start(() -> {
        while (true) {
          try {
            Link link = greet(server.accept(), site);
            for (int i = 0; i < n; i++) {
              if (new Range(0, MMES).part(i, n).contains(link.number)) threads[i].fresh.add(link);
            }
          } catch (IOException e) {
            e.printStackTrace();
          }
        }
      });
    }
  }

  static Link greet(SocketChannel channel, int site) throws IOException {
    var link = new Link();
    link.channel = channel;
    link.site = site;
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    channel.read(link.in);
    Message cer = new Message().wrap(link.in.clear().array(), 0);
    String host = cer.avps().require(Avp.ORIGIN_HOST).text();
    link.host = host.getBytes();
    link.number = Integer.parseInt(host.substring(host.indexOf('-') + 1, host.indexOf('.')));
    var cea = Envelope.of(cer).beginAnswer(new MessageWriter(), Result.SUCCESS).putEncoded(ORIGIN)
        .putAddress(Avp.HOST_IP_ADDRESS, new byte[4]).putInt32(Avp.VENDOR_ID, 0).putText(Avp.PRODUCT_NAME, "stand-in")
        .putApplication(Application.S6A).putApplication(Application.S6C).end();
    channel.write(ByteBuffer.wrap(cea.toBytes()));
    channel.configureBlocking(false);
    return link;
  }

  public void run() {
    try (Selector selector = Selector.open()) {
      while (true) {
        long last = now;
        now = System.nanoTime();
        credit = Math.min(credit + (now - last) / 1e9 * SERVES, SERVES / 20.0);
        for (Link link; (link = fresh.poll()) != null; links.add(link)) {
          link.channel.register(selector, SelectionKey.OP_READ, link);
          if (link.host[0] == 'm') mmes[link.number][link.site] = link;
        }
        selector.selectNow(key -> read((Link) key.attachment()));
        while (!late.isEmpty() && late.peek().due <= now) late.peek().link.out.put(late.poll().bytes);
        for (Link link : links) {
          if (link.out.position() > 0 && link.channel.isOpen()) {
            link.channel.write(link.out.flip());
            link.out.compact();
          }
        }
        LockSupport.parkNanos(now + PACE - System.nanoTime());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void read(Link link) {
    if (link.out.position() > 1 << 22) return;
    try {
      if (link.channel.read(link.in) < 0) link.channel.close();
    } catch (IOException e) {
      org.agrona.CloseHelper.quietClose(link.channel);
    }
    ByteBuffer in = link.in.flip();
    while (in.remaining() >= 20 && in.remaining() >= (in.getInt(in.position()) & 0xffffff)) {
      in.position(in.position() + message.wrap(in.array(), in.position()).length());
      if (!message.isRequest()) continue;
      if (message.applicationId() == 0 || message.command() == Command.UPDATE_LOCATION) answer(link);
      else if (credit < 1) refuse(link);
      else {
        credit--;
        answer(link);
      }
    }
    in.compact();
  }

  /** The header and Session-Id go back as they came. */
  void refuse(Link link) {
    int at = message.offset(), head = 20 + ((link.in.getInt(at + 24) & 0xffffff) + 3 & ~3);
    link.in.putInt(at, 1 << 24 | head + REFUSAL.length).put(at + 4, (byte) (BUSY / 1000 == 3 ? 0x60 : 0x40));
    link.out.put(link.in.array(), at, head).put(REFUSAL);
  }

  void answer(Link link) {
    envelope.open(message);
    AvpReader avps = message.avps();
    avps.next();
    envelope.keep(avps);
    Command command = message.command();
    if (command.application() == Application.BASE) {
      envelope.beginAnswer(out, Result.SUCCESS).putEncoded(ORIGIN).end();
      link.out.put(out.array(), 0, out.length());
      return;
    }
    boolean query = command == Command.SEND_ROUTING_INFO_FOR_SM;
    int subscriber = query ? Integer.parseInt(avps.require(Avp.MSISDN).tbcd().substring(3)) : subscriber(avps.require(Avp.USER_NAME));
    int row = 3 * (subscriber - range.first());
    int serving = (int) (rows[row] & 255) - 1;
    envelope.beginAnswer(out, query && serving < 0 ? Result.ABSENT_USER : Result.SUCCESS)
        .putApplication(command.application()).putNoStateMaintained().putEncoded(ORIGIN);
    if (command == Command.AUTHENTICATION_INFORMATION) {
      int count = avps.require(Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO).group().require(Avp.NUMBER_OF_REQUESTED_VECTORS).int32();
      int ind = 10 * link.site + ind(row + link.site, link.number + 1);
      centre.setKeys(rule.keys(subscriber));
      out.beginGroup(Avp.AUTHENTICATION_INFO);
      centre.eutranVectors(Sqn.of((rows[row] >> 8) + 1, ind), count, 0, TestSubscribers.PLMN, vectors, 0);
      rows[row] += 256L * count;
      for (int i = 0, at = 0; i < count; i++, at += Vector.BYTES) {
        out.beginGroup(Avp.E_UTRAN_VECTOR).putInt32(Avp.ITEM_NUMBER, i + 1).putOctets(Avp.RAND, vectors, at, 16).putOctets(Avp.XRES, vectors, at + Vector.XRES, 8)
            .putOctets(Avp.AUTN, vectors, at + Vector.AUTN, 16).putOctets(Avp.KASME, vectors, at + Vector.KEYS, 32).endGroup();
      }
      link.out.put(out.endGroup().end().array(), 0, out.length());
    } else if (query) {
      if (serving >= 0) {
        out.putText(Avp.USER_NAME, TestSubscribers.imsi(subscriber)).beginGroup(Avp.SERVING_NODE).putOctets(Avp.MME_NAME, mmes[serving][1].host).endGroup();
      }
      late.add(new Late(now + DELAY, link, out.end().toBytes()));
    } else {
      rows[row] = rows[row] & ~255L | link.number + 1;
      byte[] answer = out.beginGroup(Avp.SUBSCRIPTION_DATA).putTbcd(Avp.MSISDN, TestSubscribers.msisdn(subscriber)).putEncoded(profile).endGroup().end().toBytes();
      late.add(new Late(now + DELAY, link, answer));
      if (serving >= 0 && serving != link.number) {
        Link old = mmes[serving][used[serving]];
        out.beginRequest(Command.CANCEL_LOCATION, ++old.id, old.id).putOctets(Avp.SESSION_ID, old.host).putApplication(Application.S6A).putNoStateMaintained()
            .putEncoded(ORIGIN).putOctets(Avp.DESTINATION_HOST, old.host).putText(Avp.DESTINATION_REALM, REALM).putText(Avp.USER_NAME, TestSubscribers.imsi(subscriber));
        late.add(new Late(now + DELAY, old, out.end().toBytes()));
      }
      used[link.number] = link.site;
    }
  }

  final int[] used = new int[MMES];

  static int subscriber(AvpReader imsi) {
    int number = 0;
    for (int i = 5; i < 15; i++) number = 10 * number + imsi.array()[imsi.dataOffset() + i] - '0';
    return number;
  }

  /** The MME's IND, or else a free one, or else the one least recently used. */
  int ind(int at, int mme) {
    long slots = rows[at];
    int i = 0;
    while (i < 4 && (slots >> 11 * i & 255) != mme && (slots >> 11 * i & 255) != 0) i++;
    long slot = slots >> 11 * i & 2047;
    int ind = slot == 0 ? i : (int) slot >> 8;
    rows[at] = slots & -1L << 11 * (i + 1) | (slots & (1L << 11 * i) - 1) << 11 | ind << 8 | mme;
    return ind;
  }
}
