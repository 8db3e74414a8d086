"""The part of a registration's noise that is the same for every extract, and so does not average away.

It is added to the noise that each extract gets afresh, which hides the difference of two extracts.
journal/lasting-noise.md has the trials.
"""

import hashlib
from collections.abc import Iterable

import numpy as np
from msgspec.json import encode
from numpy.typing import NDArray

from fedeffect.disclosure.noise import Noise
from fedeffect.exact.maths import Floats, normal_quantile
from fedeffect.exact.random import Keys, hash64, mix
from fedeffect.messages.protocol import Limits

_DEVIATION = 0.55
"""In deviations of the fresh noise. By default that is three patients, as on a result's count."""
_LEFT_OUT = 0.03


def offsets(limits: Limits, about: object, names: Iterable[object]) -> Floats:
    """One for each named count, whichever other counts an extract has."""
    key = hashlib.sha256(encode([limits.lasting_secret, about])).digest()
    words = b"".join(hashlib.blake2b(encode(name), key=key, digest_size=4).digest() for name in names)
    return _DEVIATION * normal_quantile((np.frombuffer(words, "<u4") + 0.5) / 2**32)


def is_described(patients: Keys, limits: Limits) -> NDArray[np.bool_]:
    """A secret few are left out of every extract's description."""
    if not limits.lasting_secret or Noise(limits).is_off:
        return np.ones(len(patients), bool)
    return mix(patients, hash64("described", limits.lasting_secret)) >= np.uint64(_LEFT_OUT * 2**64)
