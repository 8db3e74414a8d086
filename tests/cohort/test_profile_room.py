"""A Profile summary has room only for what the standing profiles show that it may need."""

import numpy as np
import pytest

from fedeffect.exact.message import Message
from fedeffect.messages.cohort.profile_summary import read_profile
from fedeffect.planning.cohort.registered import RegisteredSites
from tests.worlds.wards import BINARY, COVARIATES, run, ward

FLAGS = [f"flag_{at}" for at in range(30)]


def profile_of(columns, covariates, **study):
    sent = []

    def noting(ask, *sites):
        sent.extend(replies := list(map(ask, *sites)))
        return replies

    run({"site": columns}, {"mapper": noting}, **BINARY, covariates=covariates, cohort="age > 70", **study)
    return len(sent[0]), read_profile(Message.decode(sent[0])).covariates


@pytest.mark.parametrize(("last", "share"), [("payer", 0.25), ("code", 0.7), ("ratio", 0.7)])
def test_it_describes_all_that_a_full_one_does_in_fewer_bytes(last, share, monkeypatch):
    random = np.random.default_rng(0)
    columns = ward(6000, 0) | {name: 1.0 * (random.random(6000) < 0.3) for name in FLAGS}
    columns["code"] = np.array([f"kind {each}" for each in random.integers(80, size=6000)], object)
    study = [*FLAGS, *COVARIATES[:3], last]
    derived = {"derived": {"ratio": "age / lab"}} if last == "ratio" else {}
    size, described = profile_of(columns, study, **derived)
    monkeypatch.setattr(RegisteredSites, "room", lambda *_: None)
    full_size, in_full = profile_of(columns, study, **derived)
    assert described == in_full and size < share * full_size
