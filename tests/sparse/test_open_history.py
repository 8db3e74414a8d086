"""What the score of a patient's history still gets wrong."""

import numpy as np
import pytest

from fedeffect.messages.protocol import Limits
from tests.estimation.pipeline.wards import on_some_draws
from tests.sparse import network
from tests.sparse.test_stage import make, scores_of
from tests.sparse.test_studies import STUDY, estimate_of, study_of


@on_some_draws("W3: the lasso shrinks the codes of a small cohort")
def test_a_small_cohorts_estimate_is_centred(tmp_path):
    estimates = [estimate_of(tmp_path, (1500,), seed=seed, usual_days=500) for seed in range(6)]
    assert abs(np.mean([each.effect.estimate / each.standard_error for each in estimates])) < 2 / np.sqrt(6)


@on_some_draws("W55: one constant corrects the overfitted score")
def test_trimming_a_small_cohort_removes_about_as_many_as_are_truly_out_of_range(tmp_path):
    study = STUDY | {"trim": [0.1, 0.9]}
    estimate, propensities = study_of(tmp_path, (500, 500), study=study, confounding=1.4)
    trimmed = sum(each.lost or 0 for each in estimate.attrition if each.step == "trimmed by propensity")
    assert trimmed == pytest.approx(np.count_nonzero(abs(propensities - 0.5) > 0.4), rel=0.5)


@on_some_draws("W54: only the first step's sums are compared between groups")
def test_a_site_whose_later_sums_are_false_but_possible_has_no_say(tmp_path):
    world, truth = make(0)
    sources = network.sources_of(world, tmp_path)

    def sent(request, site, vector):
        if site == "site1" and request.number >= 3 and "gradient" in request.layout.places:
            vector[request.layout.places["gradient"]] *= -1
        return vector

    model = network.fit(sources, Limits(), sent=sent)
    assert np.corrcoef(scores_of(model, sources)[0], truth)[0, 1] > 0.85
