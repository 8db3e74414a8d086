"""The sparse stage's sums are sent in few bits, and lose nothing by it."""

from dataclasses import replace

import numpy as np

from fedeffect.learner.planning.sparse import pipeline
from fedeffect.learner.site.sparse.answers import answer
from fedeffect.messages import sealed
from fedeffect.messages.protocol import Limits
from tests.disclosure.totals import total_of
from tests.learner.sparse import network
from tests.learner.sparse.network import WINDOWS, sources_of
from tests.learner.sparse.test_stage import make, rounds

EXACT = Limits(min_cell=1)


def as_opened(layout, vector):
    return sealed.reduced(layout, sealed.words_of(layout, vector))


def test_every_total_fits_its_words_and_a_step_takes_half_of_32_bits(tmp_path):
    sources = sources_of(make(0, strength=2.0)[0], tmp_path)
    for request in rounds(sources, Limits()):
        exact = sum(answer(request, source, site) for site, source in sources.items())
        assert (as_opened(request.layout, exact) == exact).all()
    assert request.stage == "step" and request.layout.packing.words < 0.5 * request.layout.words[1]


def test_a_round_is_asked_again_with_more_room_if_a_large_site_that_was_unknown_answers_it(tmp_path):
    sources = sources_of(make(0, sizes=(300, 15_000))[0], tmp_path)

    def fitted(sizes):
        state, stages = pipeline.begin(network.PROBLEM, WINDOWS, sizes), []
        while isinstance(state, pipeline.State):
            request = state.request
            stages.append(request.stage)
            exact = sum(answer(request, source, site) for site, source in sources.items())
            total = total_of(request.layout, as_opened(request.layout, exact), tuple(sources), EXACT)
            state = state.advanced([total], {})
        return stages, state

    (usual, known), (stages, late) = fitted({"site0": 15_300}), fitted({"site0": 8_192 // 2 + 1})
    assert stages[:3] == ["count", "count", "tally"] and usual[:2] == ["count", "tally"]
    assert len(late.checked) >= 0.99 * len(known.checked) and late.shares.max() == known.shares.max()


def test_rounding_averages_out_over_sites_that_hold_the_same_faint_residuals(tmp_path, monkeypatch):
    sources = sources_of(make(0, sizes=(1000,))[0], tmp_path)
    tally = rounds(sources, EXACT)[1]

    def gradient(site):
        request = replace(tally)
        return (answer(request, sources["site0"], site) * request.layout.units)[
            tally.layout.places["gradient"]
        ]

    mean = np.mean([gradient(f"site{each}") for each in range(100)], axis=0)
    monkeypatch.setattr("fedeffect.messages.learner.sparse.request._STEPS_IN_PATIENT", 4096)
    assert np.abs(mean - gradient("fine")).mean() < 1 / 8 / 16  # plain rounding leaves a quarter of a step
