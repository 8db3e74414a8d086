"""Requests that come with a poll's answer."""

import gzip

import numpy as np
import pytest

from fedeffect.exact.message import Message
from fedeffect.wire.abridged import RecentArrays, abridged
from fedeffect.wire.api import MAX_JSON_BYTES
from fedeffect.wire.site_api import unzipped

REQUEST = gzip.compress(b"a request", mtime=0)


def test_a_sound_one_is_used():
    assert unzipped(REQUEST) == b"a request"


@pytest.mark.parametrize(
    "carried",
    [None, b"a request", REQUEST[:-3], gzip.compress(bytes(2 * MAX_JSON_BYTES))],
    ids=["none", "plain", "cut short", "huge"],
)
def test_any_other_is_fetched(carried):
    assert unzipped(carried) is None


def request(number, flags=30_000):
    arrays = {"flags": np.arange(flags, dtype=np.int32), "step": np.full(3000, number, np.int16)}
    return Message({"round": number}, arrays | {"none": np.zeros((0, 2))}).encode()


def test_arrays_of_the_last_request_are_left_out_and_a_site_that_has_them_puts_them_back():
    first, earlier = abridged(request(1), ())
    second, _ = abridged(request(2), earlier)
    assert first == request(1) and len(second) < 7000
    site = RecentArrays()
    assert site.whole(second) is None and site.whole(first) == first
    site.note(first)
    assert site.whole(second) == request(2)


@pytest.mark.parametrize("whole", [request(1, 2000), b"no message" * 10_000, b""])
def test_any_other_request_goes_whole(whole):
    RecentArrays().note(whole)
    assert abridged(whole, abridged(whole, ())[1])[0] == whole


@pytest.mark.parametrize("rest", [b"", b"\x01", b"\x91\x01", b"\x91\xa1a", b"\x91\xa1\xff"])
def test_a_damaged_abridgement_is_fetched(rest):
    assert RecentArrays().whole(b"FEA1" + rest) is None
