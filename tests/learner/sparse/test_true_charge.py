"""What all the totals of the sparse stage tell of a patient's being in the cohort, beside the charge."""

from dataclasses import replace

import numpy as np
import pytest
from scipy import sparse

from fedeffect.disclosure.cost import Cost, charged
from fedeffect.learner.site.sparse.answers import answer
from fedeffect.messages.protocol import Limits
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm
from tests.learner.sparse import network
from tests.learner.sparse.test_stage import make
from tests.worlds.wards import known

CHARGE = charged(parse_study(cdm.study()).question(), Cost()).modelled


def told(world, patients, folder):
    """The squared z score of the best guess at each, for a world of one site."""
    *states, _ = network.states(network.sources_of(world, folder), Limits())

    def in_deviations(left_out):
        kept = np.flatnonzero(np.arange(len(world.age)) != left_out)
        rest = network.World(*(each[kept] for each in vars(world).values()))
        (source,) = network.sources_of(rest, folder / str(left_out)).values()
        requests = (state.request for state in states)
        return np.concatenate([answer(each, source, "") / each.layout.noise_steps for each in requests])

    whole = in_deviations(-1)
    return [np.square(whole - in_deviations(each)).sum() for each in patients]


def with_many_codes(world):
    """About 250 concepts a patient."""
    more = np.random.default_rng(0).random((len(world.age), 1200)) < np.tile([0.3, 0], 600)
    return replace(world, flags=sparse.hstack([world.flags, sparse.csr_array(1.0 * more)], format="csr"))


@pytest.mark.parametrize(("rows", "histories"), [(1500, replace), (5000, replace), (3000, with_many_codes)])
def test_the_charge_holds_for_a_usual_patient(tmp_path, rows, histories):
    world = histories(make(0, sizes=(rows,))[0])
    assert CHARGE / 2 < np.median(told(world, range(15), tmp_path)) <= CHARGE


@known("K6: her residual is twice a usual patient's")
def test_the_charge_holds_for_a_patient_in_a_far_smaller_arm(tmp_path):
    world = make(0, sizes=(1500,))[0]
    world = replace(world, treated=world.treated & (np.arange(1500) % 5 == 0))
    assert np.median(told(world, np.flatnonzero(world.treated)[:9], tmp_path)) <= CHARGE
