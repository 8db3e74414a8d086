"""Requests, summaries and estimates keep their bytes, unless a change means to alter them."""

import json

import pytest

from tests.fixtures.make_rounds import ROUNDS, STUDIES, hashes

PINNED = json.loads(ROUNDS.read_text())


@pytest.mark.parametrize("name", STUDIES)
def test_every_round_has_its_pinned_bytes(name):
    assert hashes(name) == PINNED[name]


def test_the_pinned_studies_pass_through_every_kind_of_round():
    steps = {each["step"] for study in PINNED.values() for each in study["rounds"]}
    assert steps == {"profile", "learn", "census", "score"}
