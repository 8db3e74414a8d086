"""What noise does to a small study's score: with sites that leave, in matching, and in its overfitting."""

from dataclasses import replace

import numpy as np
import pytest
from scipy import sparse
from scipy.special import expit

from fedeffect.learner.site.sparse.scores import Scored, WithOwnArms
from fedeffect.messages.protocol import Limits
from tests.learner.sparse import network
from tests.learner.sparse.test_stage import make, scores_of
from tests.learner.sparse.test_studies import STUDY, study_of
from tests.worlds.wards import known

SHARES, SITES, ROWS = np.geomspace(0.3, 0.03, 200), 8, 1600
FAINT = np.resize([0.2, -0.2], len(SHARES))


def small_sites(seed):
    """A world of eight small hospitals, and each patient's sickness, to which every code adds a little."""
    rng = np.random.default_rng(seed)
    has = rng.random((ROWS, len(SHARES))) < SHARES
    flags = sparse.csr_array(np.kron(has, [1.0, 0.0]))
    sickness = (has - SHARES) @ FAINT
    treated = rng.random(ROWS) < expit(sickness)
    site = np.arange(ROWS) * SITES // ROWS
    return network.World(flags, site, rng.normal(size=ROWS), treated), sickness


@pytest.fixture(scope="module")
def moves(tmp_path_factory):
    """Of the arms' adjusted difference in sickness, if three sites leave after the second or third step.

    A move of 0.1 would be about a standard error of a common outcome.
    """
    left = []
    for seed in range(16):
        world, sickness = small_sites(seed)
        sources = network.sources_of(world, tmp_path_factory.mktemp("sites"))
        for last in (np.inf, 3, 4):
            model = network.fit(sources, Limits(), seed, last_rounds=dict.fromkeys([*sources][:3], last))
            columns = np.column_stack([world.treated, np.eye(SITES)[world.site], scores_of(model, sources).T])
            left.append(np.linalg.lstsq(columns, sickness)[0][0])
    whole, *others = np.reshape(left, (-1, 3)).mean(axis=0)
    return abs(others - whole)


def test_sites_that_leave_a_small_fit_early_move_it_by_under_half_a_standard_error(moves):
    assert max(moves) < 0.05


@known("W83: they move it by a third of one")
def test_sites_that_leave_a_small_fit_early_hardly_move_it(moves):
    assert max(moves) < 0.02


def test_a_patients_arm_moves_no_other_patients_score_in_matching(tmp_path):
    world = make(0, sizes=(1000,), strength=0.3)[0]
    model = network.fit(network.sources_of(world, tmp_path), Limits())

    def read(treated):
        (source,) = network.sources_of(replace(world, treated=treated), tmp_path / "again").values()
        return WithOwnArms(Scored.of(model, source), model).read(0, 1000).codes

    is_changed = read(world.treated) != read(world.treated ^ (np.arange(1000) == 7))
    assert np.flatnonzero(is_changed.any(axis=0)).tolist() == [7]


@pytest.fixture(scope="module")
def trimmed(tmp_path_factory):
    """At eight hospitals of 125, over the patients who are truly out of range."""
    folder, study = tmp_path_factory.mktemp("trim"), STUDY | {"trim": [0.1, 0.9]}
    found = truly = 0
    for seed in range(6):
        estimate, propensities = study_of(folder, (125,) * SITES, seed, study, confounding=1.4)
        found += sum(each.lost or 0 for each in estimate.attrition if each.step == "trimmed by propensity")
        truly += np.count_nonzero(abs(propensities - 0.5) > 0.4)
    return found / truly


def test_trimming_counts_noise_as_overfitting(trimmed):
    """Allowing for sampling alone, it removed twice the true number."""
    assert 0.6 < trimmed < 1.8


@known("P55: it removes about half as many again")
def test_trimming_at_many_small_hospitals_removes_about_the_true_number(trimmed):
    assert trimmed == pytest.approx(1, rel=0.2)
