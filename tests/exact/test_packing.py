import numpy as np
import pytest

from fedeffect.exact.packing import Packing


@pytest.mark.parametrize("count", [0, 1, 2, 7, 1000])
@pytest.mark.parametrize("least", [1, 20, 32])
def test_numbers_lie_end_to_end_and_add_up_modulo_their_widths(count, least):
    random = np.random.default_rng(count + least)
    widths = random.integers(least, 33, count).astype(np.uint8)
    packing = Packing(widths)
    vectors = random.integers(-(2**31), 2**31, (3, count), dtype=np.int32)
    sent = [packing.packed(each) for each in vectors]

    whole = 0
    for number, width in zip(vectors[0, ::-1].tolist(), widths[::-1].tolist(), strict=True):
        whole = whole << width | number % 2**width
    assert sent[0].astype("<i4").tobytes() == whole.to_bytes(4 * packing.words, "little")
    assert 0 <= 32 * packing.words - int(widths.sum()) < 32

    half = 2 ** (widths.astype(np.int64) - 1)
    total = packing.signed(sum(map(packing.unpacked, sent)))
    assert (total == (vectors.sum(axis=0, dtype=np.int64) + half) % (2 * half) - half).all()
