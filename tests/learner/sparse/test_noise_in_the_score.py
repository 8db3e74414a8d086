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

SHARES, SITES, ROWS = np.geomspace(0.3, 0.03, 200), 8, 1600
FAINT = np.resize([0.2, -0.2], len(SHARES))


def small_sites(seed, on_treatment=FAINT):
    """A world of eight small hospitals, and each patient's sickness, to which every code adds a little."""
    rng = np.random.default_rng(seed)
    has = rng.random((ROWS, len(SHARES))) < SHARES
    flags = sparse.csr_array(np.kron(has, [1.0, 0.0]))
    treated = rng.random(ROWS) < expit((has - SHARES) @ on_treatment)
    site = np.arange(ROWS) * SITES // ROWS
    return network.World(flags, site, rng.normal(size=ROWS), treated), (has - SHARES) @ FAINT


def move_on_leaving(folder, last_round, on_treatment=FAINT, draws=16):
    """Of the arms' adjusted difference in sickness, if three sites answer no later round."""
    moves = []
    for seed in range(draws):
        world, sickness = small_sites(seed, on_treatment)
        sources = network.sources_of(world, folder / str(seed))
        left = []
        for gone in ((), ("site0", "site1", "site2")):
            model = network.fit(sources, Limits(), seed, last_rounds=dict.fromkeys(gone, last_round))
            columns = np.column_stack([world.treated, np.eye(SITES)[world.site], scores_of(model, sources).T])
            left.append(np.linalg.lstsq(columns, sickness)[0][0])
        moves.append(left[1] - left[0])
    return np.mean(moves)


@pytest.mark.parametrize("last_round", [3, 4])
def test_sites_that_leave_a_small_fit_early_hardly_move_its_confounding(tmp_path, last_round):
    """The arms differ by 0.7 in sickness, and 0.1 would be about a standard error of a common outcome."""
    assert abs(move_on_leaving(tmp_path, last_round)) < 0.05


def test_a_patients_arm_moves_no_other_patients_score_in_matching(tmp_path):
    world = make(0, sizes=(1000,), strength=0.3)[0]
    model = network.fit(network.sources_of(world, tmp_path), Limits())

    def read(treated):
        (source,) = network.sources_of(replace(world, treated=treated), tmp_path / "again").values()
        return WithOwnArms(Scored.of(model, source), model).read(0, 1000).codes

    is_changed = read(world.treated) != read(world.treated ^ (np.arange(1000) == 7))
    assert np.flatnonzero(is_changed.any(axis=0)).tolist() == [7]
