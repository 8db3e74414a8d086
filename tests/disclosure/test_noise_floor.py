"""A request cannot magnify a site's sums without the site magnifying their noise."""

from dataclasses import replace

import numpy as np
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.draft import Draft
from fedeffect.disclosure.outgoing import outgoing
from fedeffect.exact.message import Message
from fedeffect.local import inprocess
from fedeffect.messages.learner.sparse import request as sparse
from fedeffect.messages.learner.sparse.columns import Histories
from fedeffect.messages.pooled import learner_request
from fedeffect.messages.protocol import BadSummary, Limits
from fedeffect.messages.request import header_of
from fedeffect.messages.sealed import protection_in
from fedeffect.messages.sections import answered
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from tests.worlds.wards import BINARY, run, ward

COLUMNS = ward(1500, 0) | {"weeks": np.random.default_rng(0).exponential(30, 1500)}
STUDIES = {
    "binary": BINARY,
    "continuous": {},
    "timed": {"outcome": "died", "outcome_type": "survival", "follow_up": {"time": "weeks", "horizon": 20}},
}


@pytest.fixture(scope="module")
def rounds():
    """Each study's last request of each stage, and every multiple of the noise that the site asked for."""
    requests, scales, opened = {}, set(), inprocess._opened

    def noting(request, summaries, limits):
        for section, its in answered(request, summaries):
            if header_of(section).step == "learn":
                requests[kind, learner_request(section).stage] = section
                scales.add(protection_in(its["site"]).noise_scale)
        return opened(request, summaries, limits)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(inprocess, "_opened", noting)
        for kind in STUDIES:
            run({"site": COLUMNS}, **STUDIES[kind])
    return requests, scales


def with_models(asked, **changes):
    return replace(asked, models=replace(asked.models, **changes))


def with_intercept(asked, model, intercept):
    """The site is not left free to correct it."""
    coefficients = asked.models.coefficients.copy()
    coefficients[model] = 0.0
    coefficients[model, 0] = intercept
    variances = np.full_like(asked.models.own_variances, 1e-9)
    return with_models(asked, coefficients=coefficients, own_variances=variances)


MAGNIFIED = {
    "long directions": ("binary", "multiply", 1000, lambda a: replace(a, directions=1000 * a.directions)),
    "low information": (
        "continuous",
        "imbalance",
        1000,
        lambda a: with_models(a, information=a.models.information / 1000),
    ),
    "heavy weights": ("binary", "imbalance", 40, lambda a: with_intercept(a, 0, -4.5)),
    "high hazards": ("timed", "fit", 400, lambda a: with_intercept(a, -1, 6.0)),
    "high hazards in a survey": ("timed", "survey", 400, lambda a: with_intercept(a, -1, 6.0)),
}


def test_sound_requests_get_the_noise_that_they_ask_for(rounds):
    assert rounds[1] == {1.0}


@pytest.mark.parametrize("seals", [True, False])
@pytest.mark.parametrize("way", MAGNIFIED)
def test_the_noise_keeps_up_with_a_request_that_magnifies_each_patient(rounds, tmp_path, way, seals):
    kind, stage, times, altered = MAGNIFIED[way]
    sound, limits = rounds[0][kind, stage], Limits(seals=seals)
    request = header_of(sound).request(altered(learner_request(sound)).message())
    draft = answers.answer(request, "site", MemoryTable.of(COLUMNS), limits, Workspace(tmp_path))
    assert protection_in(outgoing(request, "site", draft, limits).summary).noise_scale >= times / 8


@pytest.mark.parametrize("stride", [-1.0, 0.0])
def test_no_sum_leaves_that_the_request_gives_no_noise(rounds, stride):
    sound = rounds[0]["binary", "fit"]

    def sent(stride):
        one, problem = np.ones(1, np.int32), learner_request(sound).models.problem
        zeros = np.zeros((1, 2, 1), np.int16)
        asked = sparse.Request("step", 0, problem, Histories(4, one, 1), one, one, zeros, (stride,))
        draft = Draft(Message(), sums=np.full(asked.layout.size, 100_000))
        return outgoing(header_of(sound).request(asked.message()), "site", draft, Limits(seals=False))

    assert protection_in(sent(1.0).summary).noise_scale == 1
    with pytest.raises(BadSummary, match="no noise"):
        sent(stride)
