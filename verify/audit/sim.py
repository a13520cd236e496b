"""The test subscribers, Milenage (TS 35.206) and a card's freshness check (TS 33.102 Annex C)."""

import ctypes
import functools
import hashlib
import hmac

from .diameter import PLMN, Vector

DELTA = AGE_LIMIT = 1 << 28
SLOTS = 32
AMF = b"\x80\x00"
_ALL_BITS = (1 << 128) - 1
_crypto = ctypes.CDLL("libcrypto.so.3")


def imsi_of(index: int) -> str:
    return f"00101{index:010}"


def msisdn_of(index: int) -> str:
    return f"999{index:09}"


def keys_of(seed: int, imsi: str) -> tuple[bytes, bytes]:
    digest = hashlib.sha256(f"{seed}:{imsi}".encode()).digest()
    return digest[:16], digest[16:]


def _rotate(block: int, bits: int) -> int:
    return (block << bits | block >> 128 - bits) & _ALL_BITS


class Milenage:
    def __init__(self, k: bytes, opc: bytes) -> None:
        self._schedule = ctypes.create_string_buffer(256)
        self._block = ctypes.create_string_buffer(16)
        self._opc = int.from_bytes(opc)
        _crypto.AES_set_encrypt_key(k, 128, self._schedule)

    def _encrypt(self, block: int) -> int:
        _crypto.AES_encrypt(block.to_bytes(16), self._block, self._schedule)
        return int.from_bytes(self._block.raw)

    def _temp(self, rand: bytes) -> int:
        return self._encrypt(int.from_bytes(rand) ^ self._opc)

    def _out(self, temp: int, bits: int, constant: int) -> int:
        return self._encrypt(_rotate(temp ^ self._opc, bits) ^ constant) ^ self._opc

    def _macs(self, temp: int, sqn: int, amf: bytes) -> bytes:
        in1 = int.from_bytes((sqn.to_bytes(6) + amf) * 2)
        return (self._encrypt(temp ^ _rotate(in1 ^ self._opc, 64)) ^ self._opc).to_bytes(16)

    def sqn(self, rand: bytes, autn: bytes) -> int:
        return int.from_bytes(autn[:6]) ^ self._out(self._temp(rand), 0, 1) >> 80

    def vector(self, rand: bytes, sqn: int, amf: bytes = AMF) -> Vector:
        temp = self._temp(rand)
        out2 = self._out(temp, 0, 1)
        hidden = (sqn ^ out2 >> 80).to_bytes(6)
        ck_ik = self._out(temp, 32, 2).to_bytes(16) + self._out(temp, 64, 4).to_bytes(16)
        kasme = hmac.digest(ck_ik, b"\x10" + PLMN + b"\0\3" + hidden + b"\0\6", "sha256")
        return Vector(rand, out2.to_bytes(16)[8:], hidden + amf + self._macs(temp, sqn, amf)[:8], kasme)

    def auts(self, rand: bytes, sqn: int) -> bytes:
        temp = self._temp(rand)
        return (sqn ^ self._out(temp, 96, 8) >> 80).to_bytes(6) + self._macs(temp, sqn, bytes(2))[8:]


@functools.lru_cache(maxsize=4096)
def milenage_of(seed: int, imsi: str) -> Milenage:
    return Milenage(*keys_of(seed, imsi))


class Card:
    def __init__(self) -> None:
        self.slots = [0] * SLOTS
        self.highest_sqn = 0

    def challenge(self, sqn: int) -> str | None:
        """Takes the SQN, or names the test that it fails."""
        seq, ind = divmod(sqn, SLOTS)
        ahead = seq - self.highest_sqn // SLOTS
        if ahead > DELTA:
            return "delta"
        if -ahead >= AGE_LIMIT:
            return "age"
        if seq <= self.slots[ind]:
            return "slot"
        self.slots[ind] = seq
        self.highest_sqn = max(self.highest_sqn, sqn)
        return None

    def advance(self, seq: int) -> None:
        """Another system has used the card, up to this SEQ in every slot."""
        self.slots = [seq] * SLOTS
        self.highest_sqn = seq * SLOTS + SLOTS - 1
