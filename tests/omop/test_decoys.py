"""Studies of two main outcomes, however often they are repeated, do not give a patient by subtraction."""

import numpy as np
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.local.inprocess import run_study
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.protocol import Limits
from fedeffect.messages.score.sealed import subgroup_counts
from fedeffect.site.answers import answer
from fedeffect.study.parse import parse_study
from tests.omop import records as cdm
from tests.omop.test_budget import DRUGS, hospital, with_main

SITES = [f"site_{number}" for number in range(40)]


@pytest.fixture(scope="module")
def counted(tmp_path_factory):
    """The counts that a site would send before their noise, which is all that repeats can average away."""
    folder, database = tmp_path_factory.mktemp("decoys"), hospital(200, DRUGS[:2])
    for person in range(1000, 1022):
        database.patient(person, (DRUGS[person % 2], 0), born=1990)
    tables, prepared = database.write(folder / "cdm"), {}

    def counts(site, limits=None, **changes):
        document = with_main("nail", subgroups={"young": "age < 40"}, **changes)
        if repr(changes) not in prepared:
            table = cdm.compiled(tables, folder, document)
            prepared[repr(changes)] = table, run_study(parse_study(document), {"site": table}).request
        table, request = prepared[repr(changes)]
        draft = answer(request, site, table, limits or Limits(), Workspace(table.folder / "work"))
        return PooledScore.read(request).layout.patients(draft.sums)

    return counts


def test_a_count_is_out_by_about_one_patient_and_right_on_average(counted):
    exact = counted("site", Limits(min_cell=1))
    errors = [(counted(site) - exact)[:2].sum() for site in SITES]
    assert abs(np.mean(errors)) < 0.4 and 0.75 < np.std(errors) < 1.3


def test_every_study_of_the_outcome_has_the_same_error(counted):
    for site in SITES[:4]:
        again = counted(site, Limits(secret="another extract"), estimand="att", seed=1)
        assert again[:2].tolist() == counted(site)[:2].tolist()


def test_a_site_that_does_not_seal_applies_its_floor_to_true_counts(counted):
    for site in SITES[:8]:
        assert counted(site, Limits(seals=False))[[*subgroup_counts(0)[:2]]].tolist() == [11, 11]
