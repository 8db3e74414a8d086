"""A request without the large arrays that its study's last request had too.

Every round of a study of OMOP tables lists the same flags, which are most of its request's bytes. A site that
lacks one of the arrays fetches the whole request. journal/word-widths.md has the gain.
"""

import math
from collections.abc import Container, Iterator
from itertools import accumulate, pairwise

import msgspec
import numpy as np
from cachetools import LRUCache
from msgspec import msgpack

from fedeffect.exact.message import TAG, sha256

_TAG = b"FEA1"
_LARGE_BYTES, _LEAST_SAVED_BYTES, _KEPT_BYTES = 4 << 10, 64 << 10, 16 << 20  # judgements


class _Header(msgspec.Struct):
    arrays: dict[str, tuple[str, list[int]]]


def _pieces(request: bytes) -> Iterator[tuple[str, bytes]]:
    """Its header and each array, with a hash if it is large. Bytes that are no message are one piece."""
    start = len(TAG) + 4
    end = start + int.from_bytes(request[len(TAG) : start], "little")
    try:
        arrays = sorted(msgspec.json.decode(request[start:end], type=_Header).arrays.items())
        sizes = [np.dtype(kind).itemsize * math.prod(shape) for _, (kind, shape) in arrays]
    except (msgspec.DecodeError, TypeError, ValueError, SyntaxError, RecursionError):
        sizes = []
    for first, last in pairwise([0, *accumulate(sizes, initial=end), None]):
        piece = request[first:last]
        yield sha256(piece) if first and len(piece) >= _LARGE_BYTES else "", piece


def abridged(request: bytes, earlier: Container[str]) -> tuple[bytes, frozenset[str]]:
    """Also gives the hashes of its large arrays, which are `earlier` for the next request."""
    pieces = [*_pieces(request)]
    if sum(len(piece) for name, piece in pieces if name in earlier) >= _LEAST_SAVED_BYTES:
        request = _TAG + msgpack.encode([name if name in earlier else piece for name, piece in pieces])
    return request, frozenset(name for name, _ in pieces if name)


class RecentArrays:
    """Those of the requests that a site has lately had."""

    def __init__(self) -> None:
        self._kept: LRUCache[str, bytes] = LRUCache(_KEPT_BYTES, len)

    def note(self, request: bytes) -> None:
        if _LEAST_SAVED_BYTES <= len(request) <= _KEPT_BYTES:
            self._kept.update((name, piece) for name, piece in _pieces(request) if name)

    def whole(self, carried: bytes | None) -> bytes | None:
        """None if it cannot be made whole. Its hash is still to be checked."""
        if not (carried and carried.startswith(_TAG)):
            return carried
        try:
            listed = msgpack.decode(carried[len(_TAG) :], type=list)
            pieces = [self._kept[each] if isinstance(each, str) else each for each in listed]
            return b"".join(pieces) if sum(map(len, pieces)) <= _KEPT_BYTES else None
        except (msgspec.DecodeError, KeyError, TypeError, ValueError, RecursionError):
            return None
