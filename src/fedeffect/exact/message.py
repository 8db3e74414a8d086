"""Canonical bytes for requests and summaries, so that equal content has an equal hash.

A message is a four-byte tag that holds the format version, the header's length as a little-endian
uint32, the header as canonical JSON, and then each array's little-endian bytes in name order.
"""

import hashlib
import json
import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

TAG = b"FEM1"
_HEADER_START = len(TAG) + 4
_Dtype = Literal["int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64", "float64"]


class MalformedMessage(ValueError):
    """Bytes that are not the canonical form of any message."""


class _Header(msgspec.Struct, forbid_unknown_fields=True):
    meta: dict[str, Any]
    arrays: dict[str, tuple[_Dtype, list[int]]]


def canonical_json(value: object) -> bytes:
    """Sorted keys, no spaces, shortest round-trip floats, and no NaN or infinity."""
    plain = msgspec.to_builtins(value)
    return json.dumps(plain, sort_keys=True, separators=(",", ":"), allow_nan=False).encode()


def sha256(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


@dataclass(frozen=True, eq=False)
class Message:
    """JSON values (or Structs, which decode as plain values) and named arrays."""

    meta: Mapping[str, Any] = field(default_factory=dict)
    arrays: Mapping[str, NDArray[Any]] = field(default_factory=dict)

    def encode(self) -> bytes:
        header = self._header()
        arrays = (self.arrays[name] for name in sorted(self.arrays))
        bodies = (a.astype(a.dtype.newbyteorder("<"), copy=False).tobytes() for a in arrays)
        return b"".join([TAG, len(header).to_bytes(4, "little"), header, *bodies])

    @classmethod
    def decode(cls, data: bytes) -> "Message":
        """The arrays are read-only views of `data`. Only the bytes that `encode` gives are accepted."""
        if data[: len(TAG)] != TAG:
            raise MalformedMessage("this is not a fedeffect message of format 1")
        at = _HEADER_START + int.from_bytes(data[len(TAG) : _HEADER_START], "little")
        written = data[_HEADER_START:at]
        try:
            header = msgspec.json.decode(written, type=_Header)
            arrays = {}
            for name, (dtype, shape) in sorted(header.arrays.items()):
                array = np.frombuffer(data, np.dtype(dtype).newbyteorder("<"), math.prod(shape), at)
                arrays[name] = array.reshape(shape)
                at += array.nbytes
            message = cls(header.meta, arrays)
            canonical = at == len(data) and message._header() == written
        except (ValueError, OverflowError, RecursionError, msgspec.DecodeError) as error:
            raise MalformedMessage("the message is damaged or cut short") from error
        if not canonical:
            raise MalformedMessage("the message is not in canonical form")
        return message

    def _header(self) -> bytes:
        shapes = {name: [array.dtype.name, list(array.shape)] for name, array in self.arrays.items()}
        msgspec.convert(shapes, dict[str, tuple[_Dtype, list[int]]])
        return canonical_json({"meta": dict(self.meta), "arrays": shapes})
