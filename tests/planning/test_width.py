"""A study too wide to fit is refused before any model is, and a wide round's sums take little memory."""

import tracemalloc

import numpy as np
import pytest

from fedeffect.disclosure.sums import protected
from fedeffect.messages.protocol import Limits
from fedeffect.messages.sums import Layout, Part
from fedeffect.study.model import StudyError
from tests.worlds.hospitals import BINARY, SURVIVAL, hospitals


@pytest.mark.parametrize(("study", "most"), [(BINARY, "2,500"), (SURVIVAL, "2,236")])
def test_too_many_levels_are_refused_with_the_cause_and_the_remedy(study, most):
    """The case wide_study_passes_memory_limit."""
    world = hospitals(1, [2000])
    rng = np.random.default_rng(1)
    levels = [f"level_{number}" for number in range(12)]
    extra = {f"x{number}": rng.choice(levels, 2000) for number in range(210)}
    for columns in world.columns.values():
        columns.update(extra)
    with pytest.raises(StudyError, match=rf"2,\d+ columns.* at most {most}\..* merge levels.* 'x0'"):
        world.run(study | {"covariates": [*study["covariates"], *extra]})


def test_a_wide_rounds_noise_needs_few_copies_of_its_sums_and_leaves_none():
    layout = Layout((Part("curvature", (2, 250_000), 2.0**-10, [[1.0], [0.5]]),))
    tracemalloc.start()
    try:
        protected(layout, layout.pack([500, 500], {"curvature": 1.0}), Limits(), b"")
        left, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    copy = 8 * layout.size
    assert peak < 7 * copy
    assert left < copy / 10
