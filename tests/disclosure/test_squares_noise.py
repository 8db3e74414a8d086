"""What the sums behind profiles show of one patient's rare flag."""

import numpy as np
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.messages.protocol import Limits
from fedeffect.messages.summaries import sealed_layout
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from tests.worlds.wards import run

ROWS = 2500


@pytest.fixture(scope="module")
def moved(tmp_path_factory):
    """By part: how far each entry moves, over its noise, if the longest stay alone has two flags at once."""
    random = np.random.default_rng(0)
    chance = random.random(ROWS)
    columns = {"age": random.normal(size=ROWS), "hiv": 1.0 * (chance < 0.02), "copd": 1.0 * (chance > 0.7)}
    columns |= {"treated": 1.0 * (random.random(ROWS) < 0.5), "days": random.gamma(4, 7 / 4, ROWS).round()}
    columns["days"][0] = round(2.7 * columns["days"].max())
    columns["copd"][0] = 1.0
    request = run({"s": columns}, covariates=["age", "hiv", "copd"], modifiers=["hiv", "copd"]).request

    def sent(secret):
        columns["hiv"][0] = secret
        space = Workspace(tmp_path_factory.mktemp("site"))
        return answers.answer(request, "s", MemoryTable.of(columns), Limits(), space).sums

    layout = sealed_layout(request)
    steps = (sent(1) - sent(0)) / layout.noise_steps
    return {name: steps[place] for name, place in layout.places.items()}


def test_the_noise_on_the_squares_hides_the_longest_stays_rare_flag(moved):
    assert 0 < np.abs(moved["meat"]).max() < Limits().mu


def test_a_product_of_flags_does_not_single_out_a_patient(moved):
    assert 0 < np.linalg.norm([*moved["gram"], *moved["bins"]]) < Limits().mu
