"""What the score of a patient's history still gets wrong."""

import numpy as np

from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm
from tests.learner.sparse import network
from tests.learner.sparse.test_stage import make, scores_of
from tests.worlds.wards import known


def with_rare_confounders(seed):
    """The drug does nothing. Each of 2,000 codes is had by about 1% of 1,500 patients, and sways both."""
    rng, database = np.random.default_rng(seed), cdm.Database()
    has = rng.random((1500, 2000)) < 0.01
    for person, sickness in enumerate(has @ (0.25 * (-1) ** np.arange(2000))):
        drug = cdm.TARGET if rng.logistic() < 0.8 * sickness else cdm.COMPARATOR
        database.patient(person, (drug, 0), (cdm.BLEED, 1 + rng.exponential(500 * np.exp(-0.7 * sickness))))
        database.rows["condition_occurrence"] += [
            (person, 1000 + int(at), -99) for at in np.flatnonzero(has[person])
        ]
    return database


@known("W3: a code that a few dozen patients have cannot be learned")
def test_a_small_cohorts_interval_allows_for_thousands_of_rare_confounders(tmp_path):
    tables = (cdm.compiled(with_rare_confounders(seed), tmp_path) for seed in range(3))
    effects = [run_study(parse_study(cdm.STUDY), {"only": table}).estimate.effect for table in tables]
    assert sum(effect.low < 0 < effect.high for effect in effects) >= 2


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
