package io.kestrel.state.table;

import io.kestrel.codec.Decoder;
import io.kestrel.state.part.Chunks;
import io.kestrel.store.Column;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import java.util.Arrays;

/**
 * Byte strings for some keys, off the heap. Each is a chain of equal blocks, so any freed block
 * fits the next string, nothing is ever compacted, and a snapshot copies them as it does any rows.
 *
 * <pre>
 * 0 next block + 1, or 0   4 data
 * </pre>
 */
public final class Blobs {
  private static final int BLOCK_BYTES = 64;
  private static final int DATA = Integer.BYTES;
  private static final int DATA_BYTES = BLOCK_BYTES - DATA;
  private static final int END = 0;
  private static final byte[] EMPTY = {};

  private static final Column FIRST = SparseTable.KEY.next(Integer.SIZE);
  private static final Column LENGTH = FIRST.next(Integer.SIZE);

  private final int firstKind;
  private final SparseTable heads;
  private final Rows blocks;
  private final byte[] piece = new byte[DATA_BYTES];
  private int free = END;

  /** Its chunks are of this kind and the next two. */
  public Blobs(int firstKind, Memory memory) {
    this.firstKind = firstKind;
    heads = new SparseTable(LENGTH, memory);
    blocks = new Rows(BLOCK_BYTES, memory);
  }

  /** Empty for a key that has none. */
  public byte[] get(long key) {
    int block = (int) heads.get(key, FIRST);
    byte[] bytes = block == END ? EMPTY : new byte[(int) heads.get(key, LENGTH)];
    for (int at = 0; block != END; at += DATA_BYTES, block = next(block)) {
      blocks.getBytes(block - 1, DATA, piece, DATA_BYTES);
      System.arraycopy(piece, 0, bytes, at, Math.min(DATA_BYTES, bytes.length - at));
    }
    return bytes;
  }

  /** Each key that was ever put has one, which lasts until {@link #forget} is called for any. */
  public int places() {
    return heads.rows.size();
  }

  public long keyAt(int place) {
    return heads.rows.get(place, SparseTable.KEY);
  }

  public boolean holds(long key, byte[] bytes) {
    boolean same = heads.get(key, LENGTH) == bytes.length;
    int block = (int) heads.get(key, FIRST);
    for (int at = 0; same && block != END; at += DATA_BYTES, block = next(block)) {
      int length = Math.min(DATA_BYTES, bytes.length - at);
      blocks.getBytes(block - 1, DATA, piece, length);
      same = Arrays.equals(piece, 0, length, bytes, at, at + length);
    }
    return same;
  }

  public void put(long key, byte[] bytes) {
    int first = (int) heads.get(key, FIRST);
    int last = END;
    int spare = first;
    for (int at = 0; at < bytes.length; at += DATA_BYTES) {
      int block = spare == END ? take() : spare;
      spare = spare == END ? END : next(spare);
      if (last == END) {
        first = block;
      } else {
        link(last, block);
      }
      Arrays.fill(piece, (byte) 0);
      System.arraycopy(bytes, at, piece, 0, Math.min(DATA_BYTES, bytes.length - at));
      blocks.putBytes(block - 1, DATA, piece);
      last = block;
    }
    if (last != END) {
      link(last, END);
    }
    while (spare != END) {
      int next = next(spare);
      link(spare, free);
      free = spare;
      spare = next;
    }
    heads.put(key, FIRST, last == END ? END : first);
    heads.put(key, LENGTH, bytes.length);
  }

  public void remove(long key) {
    put(key, EMPTY);
  }

  /** The same, and gives up the key's place. No release before level 9 does that. */
  public void forget(long key) {
    remove(key);
    heads.remove(key);
  }

  public void save(Chunks chunks) {
    if (blocks.size() > 0) {
      chunks.add(firstKind, out -> out.putInt(free));
      chunks.addRows(firstKind + 1, heads.rows);
      chunks.addRows(firstKind + 2, blocks);
    }
  }

  /** Returns false if the kind of chunk is another's. */
  public boolean load(int kind, Decoder in) {
    switch (kind - firstKind) {
      case 0 -> free = in.getInt();
      case 1 -> heads.load(in);
      case 2 -> blocks.load(in);
      default -> {
        return false;
      }
    }
    return true;
  }

  public long bytes() {
    return heads.bytes() + (long) blocks.size() * BLOCK_BYTES;
  }

  public void close() {
    heads.close();
    blocks.close();
  }

  private int take() {
    if (free == END) {
      return blocks.append() + 1;
    }
    int block = free;
    free = next(block);
    return block;
  }

  private void link(int block, int next) {
    blocks.putInt(block - 1, 0, next);
  }

  private int next(int block) {
    return blocks.getInt(block - 1, 0);
  }
}
