"""The sums of squares, of which one extreme patient holds a large part."""

import numpy as np

from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.protect import protect
from fedeffect.messages.protocol import Limits
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from tests.estimation.pipeline.wards import run


def test_the_noise_on_the_squares_hides_the_longest_stays_rare_flag(tmp_path):
    random, rows = np.random.default_rng(0), 2500
    columns = {"age": random.normal(size=rows), "hiv": 1.0 * (random.random(rows) < 0.02)}
    columns |= {"treated": 1.0 * (random.random(rows) < 0.5), "days": random.gamma(4, 7 / 4, rows).round()}
    columns["days"][0] = round(2.7 * columns["days"].max())  # not so long as to be brought in
    request = run({"s": columns}, covariates=["age", "hiv"], modifiers=["hiv"]).request

    def sent(secret):
        columns["hiv"][0] = secret
        space = Workspace(tmp_path / str(secret))
        exact = answers.answer(request, "s", MemoryTable.of(columns), Limits(), space).summary
        draws = (protect(request, "s", exact, Limits(secret=str(draw))) for draw in range(600))
        return np.array([each.summary.arrays["squares"][1] for each in draws])

    without, found = sent(0), sent(1)
    assert abs(found.mean() - without.mean()) < Limits().mu * np.sqrt((found.var() + without.var()) / 2)
