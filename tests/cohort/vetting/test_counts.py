"""A count's few nameable values look like codes. Its tail is no sign that a site has other ones."""

from pathlib import Path

import numpy as np
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.local.inprocess import standing_of
from fedeffect.messages.protocol import Limits
from fedeffect.planning.cohort.agreed_conventions import agree_conventions
from fedeffect.planning.cohort.registered import RegisteredSites
from fedeffect.study.memory import MemoryTable
from tests.disclosure.test_close_calls import is_asked
from tests.worlds.wards import study


def refusals(columns, outcome, seed=0):
    question = study(covariates=[], outcome=outcome, outcome_type="binary").question()
    tables = [MemoryTable.of({"x": 1.0 * x, "treated": np.arange(len(x)) % 2.0}) for x in columns]
    limits = Limits(secret=str(seed))
    standing = {str(at): standing_of(t, question, limits, Workspace(Path())) for at, t in enumerate(tables)}
    conventions = agree_conventions(question, RegisteredSites(standing))
    return [is_asked(question, conventions, each, limits) for each in tables]


@pytest.mark.parametrize("outcome", ["x > 0", "x >= 1", "x = 0"])
@pytest.mark.parametrize(("rows", "share"), [(120, 0.15), (200, 0.05), (400, 0.15), (1000, 0.05)])
def test_sites_with_the_same_law_for_a_count_all_stay_in(rows, share, outcome):
    for seed in range(15):
        random = np.random.default_rng(seed)
        counts = (random.random((5, rows)) < share) * random.geometric(0.4, (5, rows))
        assert not any(refusals(counts, outcome, seed)), seed


@pytest.mark.parametrize("shift", [-1, 1])
@pytest.mark.parametrize(("codes", "outcome"), [(2, "x > 1"), (2, "x = 1"), (3, "x >= 2"), (4, "x > 2")])
def test_codes_that_are_shifted_are_still_found(codes, outcome, shift):
    columns = np.random.default_rng(0).integers(1, codes + 1, (5, 1000))
    columns[0] += shift
    assert refusals(columns, outcome) == [True] + [False] * 4


@pytest.mark.parametrize(("lowest", "shift", "outcome"), [(1, -1, "x = 1"), (0, 1, "x > 0")])
def test_a_code_for_unknown_does_not_hide_a_shift(lowest, shift, outcome):
    columns = np.random.default_rng(0).integers(lowest, lowest + 2, (5, 3000))
    columns[0] = np.where(np.arange(3000) % 30, columns[0] + shift, 9)
    assert refusals(columns, outcome) == [True] + [False] * 4
