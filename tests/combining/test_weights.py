"""A large network's transfer matrix is stored as factors, and reads as the matrix that they stand for."""

import json

import numpy as np
import pytest

from fedeffect.combining.combine import combine
from fedeffect.combining.estimate import weights
from fedeffect.combining.estimate.types import Estimate
from fedeffect.combining.estimate.weights import published
from fedeffect.combining.transfer.family_prior import family_priors
from fedeffect.combining.transfer.posterior import borrow
from fedeffect.exact.message import canonical_json
from fedeffect.wire.shown import Shown
from tests.combining.studies import sound
from tests.combining.sums import summed, weights_of


def network(sites):
    """Two families, so that several models have a say."""
    rows = np.geomspace(300_000, 2_000, sites)
    return borrow(summed(0, rows, shifts=0.05 * (np.arange(sites) % 3 == 0)).sums)


def stored(borrowing):
    return published(tuple(f"site_{at}" for at in range(len(borrowing.effect))), borrowing.low_rank())


def test_the_factors_give_the_weights_and_grow_with_the_sites_alone():
    small, large = network(300), network(600)
    found = np.array(stored(large).weights)
    assert found == pytest.approx(weights_of(large), abs=2e-4)
    assert found.sum(axis=1) == pytest.approx(1, abs=1e-9)
    assert len(canonical_json(stored(large))) < 3 * len(canonical_json(stored(small))) < 1_000_000


@pytest.mark.parametrize("sites", [101, 121, 700])
def test_the_chain_of_families_is_the_same_when_it_is_filtered_in_blocks(sites, monkeypatch):
    rng = np.random.default_rng(0)
    rows, share = rng.random(sites), np.array([0.6, 0.3, 0.1])
    logs = (
        rng.normal(0, 2, (sites, 3))
        + 300 * (rng.random((sites, 3)) < 0.02)
        + 3 * np.outer(rows < 0.3, share < 0.2)
    )
    in_blocks = family_priors(rows, logs, share)
    monkeypatch.setattr("fedeffect.combining.transfer.family_prior._FEW_SITES", sites)
    for blocked, plain in zip(in_blocks, family_priors(rows, logs, share), strict=True):
        assert blocked == pytest.approx(plain, abs=1e-8)


def test_a_reader_gets_the_weights_in_full_and_the_same_estimates(monkeypatch):
    run, in_full = sound(), sound().estimate
    monkeypatch.setattr(weights, "MOST_IN_FULL", 5)
    monkeypatch.setattr("fedeffect.combining.estimate.types._BLOCK_ROWS", 4)
    content = combine(run.request, run.summaries, [], run.opening).encode()
    assert "weights" not in json.loads(content)["transfer"]
    head = b'{"study":"a","state":"published","title":"\\"transfer\\":{\\"factors\\":","owner":"ann",'
    shown = json.loads(b"".join(Shown(head + content[1:]).in_full()))
    assert np.array(shown["transfer"]["weights"]) == pytest.approx(
        np.array(in_full.transfer.weights), abs=1e-4
    )
    for ours, theirs in zip(Estimate.decode(content).sites, in_full.sites, strict=True):
        assert ours.borrowed.high == pytest.approx(theirs.borrowed.high)
    assert b"".join(Shown(head + in_full.encode()[1:]).in_full()) == head + in_full.encode()[1:]
