"""What sealed sums still get wrong."""

import numpy as np

from fedeffect.exact.message import Message
from fedeffect.local import inprocess
from fedeffect.messages.protocol import BadSummary, Limits
from tests.disclosure.test_sealing_limits import total_of
from tests.learner.sparse import network
from tests.learner.sparse.test_stage import make
from tests.worlds.wards import run, wards


def test_the_sparse_stages_counts_have_their_noise_under_a_lax_policy(tmp_path):
    limits = Limits(secret="s", mu=30)
    sources = network.sources_of(make(0, sizes=(500,))[0], tmp_path)
    layout = next(network.states(sources, limits)).request.layout
    total = total_of(layout, {"a": layout.pack([5000, 5000], {"cells": 0, "weight": 0})}, limits)
    assert np.var(total.sums["cells"]) > 0.8 * total.variances["cells"][0]


def test_one_sites_impossible_vector_does_not_fail_the_study(monkeypatch):
    opened, random = inprocess._opened, np.random.default_rng(0)

    def spoiled(request, summaries, limits, probes=False):
        if request.meta["step"] == "score" and "site_0" in summaries and not probes:
            sent = summaries["site_0"]
            words = random.permutation(sent.arrays["sealed"])
            summaries["site_0"] = Message(sent.meta, {**sent.arrays, "sealed": words})
        return opened(request, summaries, limits, probes)

    monkeypatch.setattr(inprocess, "_opened", spoiled)
    try:
        sites = run(wards(*[1000] * 6)).estimate.sites
    except BadSummary as error:
        raise AssertionError(error) from error
    assert sum(site.status == "included" for site in sites) == 5
