"""What the score of a patient's history still gets wrong."""

import numpy as np

from fedeffect.messages.protocol import Limits
from tests.estimation.pipeline.wards import known
from tests.sparse import network
from tests.sparse.test_stage import make, scores_of


@known("W54: only the first step's sums are compared between groups")
def test_a_site_whose_later_sums_are_false_but_possible_has_no_say(tmp_path):
    def sent(request, site, vector):
        if site == "site1" and request.number >= 3 and "gradient" in request.layout.places:
            vector[request.layout.places["gradient"]] *= -1
        return vector

    for seed in range(3):
        world, truth = make(seed)
        sources = network.sources_of(world, tmp_path / str(seed))
        model = network.fit(sources, Limits(), seed, sent=sent)
        assert np.corrcoef(scores_of(model, sources)[0], truth)[0, 1] > 0.85
