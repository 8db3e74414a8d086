"""Canonical bytes for requests and summaries, so that equal content has an equal hash.

A message is a four-byte tag that holds the format version, the header's length as a little-endian
uint32, the header as canonical JSON, and then each array's little-endian bytes in name order.
"""

import hashlib
import json
import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

TAG = b"FEM1"
_HEADER_START = len(TAG) + 4
_Dtype = Literal["int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64", "float64"]
_Layout = tuple[tuple[str, np.dtype[Any], tuple[int, ...]], ...]


class MalformedMessage(ValueError):
    """Bytes that are not the canonical form of any message."""


class _Header(msgspec.Struct, forbid_unknown_fields=True):
    meta: dict[str, Any]
    arrays: dict[str, tuple[_Dtype, list[int]]]


def canonical_json(value: object) -> bytes:
    """Sorted keys, no spaces, shortest round-trip floats, and no NaN or infinity."""
    plain = msgspec.to_builtins(value)  # which also refuses a value that holds itself
    return json.dumps(
        plain, sort_keys=True, separators=(",", ":"), allow_nan=False, check_circular=False
    ).encode()


def sha256(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


@dataclass(frozen=True, eq=False)
class Message:
    """JSON values (or Structs, which decode as plain values) and named arrays."""

    meta: Mapping[str, Any] = field(default_factory=dict)
    arrays: Mapping[str, NDArray[Any]] = field(default_factory=dict)

    def __or__(self, other: "Message") -> "Message":
        return Message({**self.meta, **other.meta}, {**self.arrays, **other.arrays})

    def encode(self) -> bytes:
        header = self._header()
        arrays = (self.arrays[name] for name in sorted(self.arrays))
        bodies = (a.astype(a.dtype.newbyteorder("<"), copy=False).tobytes() for a in arrays)
        return b"".join([TAG, len(header).to_bytes(4, "little"), header, *bodies])

    @classmethod
    def decode(cls, data: bytes, *, is_trusted: bool = False) -> "Message":
        """The arrays are read-only views of `data`. Only the bytes that `encode` gives are accepted.

        Checking that takes longer than the rest, and is spared for bytes that are known to have passed it.
        """
        if data[: len(TAG)] != TAG:
            raise MalformedMessage("this is not a fedeffect message of format 1")
        at = _HEADER_START + int.from_bytes(data[len(TAG) : _HEADER_START], "little")
        written = data[_HEADER_START:at]
        try:
            read = _read_bare_header if written.endswith(b'"meta":{}}') else _read_header
            (meta, layout), arrays = read(written), {}
            for name, dtype, shape in layout:
                arrays[name] = array = np.frombuffer(data, dtype, math.prod(shape), at).reshape(shape)
                at += array.nbytes
            message = cls(dict(meta), arrays)
            canonical = at == len(data) and (is_trusted or message._header() == written)
        except (ValueError, OverflowError, RecursionError, msgspec.DecodeError) as error:
            raise MalformedMessage("the message is damaged or cut short") from error
        if not canonical:
            raise MalformedMessage("the message is not in canonical form")
        return message

    def _header(self) -> bytes:
        layout = tuple((name, array.dtype, array.shape) for name, array in self.arrays.items())
        return _write_header(layout, self.meta) if self.meta else _write_bare_header(layout)


def _read_header(written: bytes) -> tuple[dict[str, Any], _Layout]:
    header = msgspec.json.decode(written, type=_Header)
    entries = sorted(header.arrays.items())
    return header.meta, tuple(
        (name, np.dtype(kind).newbyteorder("<"), (*shape,)) for name, (kind, shape) in entries
    )


def _write_header(layout: _Layout, meta: Mapping[str, Any] | None = None) -> bytes:
    shapes = {name: [dtype.name, list(shape)] for name, dtype, shape in layout}
    msgspec.convert(shapes, dict[str, tuple[_Dtype, list[int]]])
    return canonical_json({"meta": dict(meta or {}), "arrays": shapes})


# A round's summaries have no meta, and all share one header.
_read_bare_header, _write_bare_header = lru_cache(64)(_read_header), lru_cache(64)(_write_header)
