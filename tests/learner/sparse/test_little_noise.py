"""A policy that asks for little noise. The outside script is `little_noise_drops_the_history`."""

import numpy as np
import pytest

from fedeffect.local.inprocess import run_study
from fedeffect.messages.learner.sparse.model import SparseModel
from fedeffect.messages.protocol import Limits
from fedeffect.messages.sums import Layout, Part
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm
from tests.learner.sparse.test_studies import CODES, STUDY, hospital


@pytest.mark.parametrize("mu", [50, 100])
def test_the_history_is_adjusted_for_however_little_noise_there_is(tmp_path, mu):
    tables = {f"site{at}": cdm.compiled(hospital(at, 1500)[0], tmp_path, STUDY) for at in range(2)}
    run = run_study(parse_study(STUDY), tables, limits=Limits(mu=mu, seals=True))
    assert len(SparseModel.of(run.request).checked) == pytest.approx(len(CODES), abs=2)
    assert run.estimate.effect.low < 0 < run.estimate.effect.high


def test_a_total_states_the_noise_that_whole_numbers_give_it():
    layout = Layout((Part("coarse", (1,), 1.0, 10.0),))
    vector = np.array([10**6, 10**6, 0])
    stated = [layout.read(vector, (), 11, scale).variances["coarse"][0] for scale in (1, 0.01, 0)]
    assert stated == pytest.approx([100, 10 * (1 / 4 + 1 / 12), 0], rel=0.05)
