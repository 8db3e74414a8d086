import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedeffect.exact.message import MalformedMessage, Message

MESSAGE = Message({"b": 0.1, "a": ["é", None]}, {"y": np.arange(6).reshape(2, 3), "x": np.zeros(0, np.int8)})


def test_equal_content_has_equal_bytes():
    shuffled = Message(dict(reversed(MESSAGE.meta.items())), dict(reversed(MESSAGE.arrays.items())))
    assert shuffled.encode() == MESSAGE.encode() == Message.decode(MESSAGE.encode()).encode()


@given(st.integers(0, len(MESSAGE.encode())), st.integers(0, 3), st.binary(max_size=3))
def test_damaged_bytes_are_refused_or_are_another_canonical_message(at, removed, added):
    data = MESSAGE.encode()
    damaged = data[:at] + added + data[at + removed :]
    try:
        assert Message.decode(damaged).encode() == damaged
    except MalformedMessage:
        assert damaged != data


def test_a_number_that_is_not_finite_cannot_be_encoded():
    with pytest.raises(ValueError, match="JSON compliant"):
        Message({"effect": float("nan")}).encode()
