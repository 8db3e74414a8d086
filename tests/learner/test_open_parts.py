"""What a large site may propose, since its terms leave it with no noise."""

import numpy as np
import pytest

from fedeffect.exact.features import Shape
from fedeffect.exact.message import Message
from fedeffect.learner.planning import pipeline
from fedeffect.learner.search.fit_sample import FitSample
from fedeffect.learner.site.open_parts import open_part
from fedeffect.learner.site.small_cells import view
from fedeffect.messages.learner.terms import REACH, Atom, DesignColumns, column, opposite, product, unpack
from fedeffect.messages.protocol import Limits
from tests.learner.network import (
    COVARIATES,
    call_for_proposals,
    make_site,
    make_sites,
    predictions,
    problem,
    rule,
    spoken,
)
from tests.learner.rounds import learn

COLUMNS = DesignColumns(COVARIATES)


def allowed(site, *terms):
    shown = view(FitSample(site, (0, 1), site.rows), COLUMNS, [(), (COLUMNS.arm,), *terms], 11)
    return shown.allowed[2:].tolist()


def above(site, patients, width=1):
    """A step or hinge in the first covariate that so many patients pass."""
    return Atom(column(0), Shape.RAMP, int(np.sort(site.whole.codes[0])[-patients - 1]), width)


def test_rules_that_hold_or_fail_for_few_patients_are_not_sent():
    site = make_site(400, 0)
    assert allowed(site, (above(site, 5),), (above(site, 395),), (above(site, 200),)) == [False, False, True]


@pytest.mark.parametrize("width", [1, REACH])
def test_of_two_terms_whose_difference_covers_few_patients_only_one_is_sent(width):
    site = make_site(400, 0)
    assert allowed(site, *((above(site, count, width),) for count in (200, 205, 250))) == [True, False, True]


def test_a_rule_and_nearly_its_opposite_are_not_both_sent():
    site = make_site(400, 0)
    assert allowed(site, (above(site, 200),), (opposite(above(site, 205)),)) == [True, False]


def test_terms_by_arm_need_enough_patients_in_each_arm():
    site = make_site(400, 0)
    rules = [(above(site, count),) for count in (15, 200, 215)]
    by_arm = [product(*rule, COLUMNS.arm) for rule in rules]
    assert allowed(site, *rules, *by_arm) == [True, True, True, False, True, False]


def test_cells_count_patients_and_not_rows():
    site = make_site(400, 0)
    assert allowed(site.changed(first=np.arange(400) % 10 == 0), (above(site, 40),)) == [False]


def test_no_proposed_term_holds_for_the_few_patients_of_a_rare_level_alone():
    site = make_site(12_000, 0, rule, "identity")
    codes, labels = site.whole.codes.copy(), site.whole.labels.copy()
    codes[8] = np.arange(site.rows) % 10 // 8 + 1
    codes[8, :8] = 3
    labels[1, :8] = 6 * np.sign(codes[0, :8])
    summary = spoken(call_for_proposals(problem("identity")), site.changed(codes=codes, labels=labels))
    terms = [term for term in unpack(summary.arrays, COLUMNS) if term]
    assert terms and np.count_nonzero(COLUMNS.compile(terms).features(codes), axis=1).min() >= 11


@pytest.mark.parametrize(("rows", "limits"), [(30, Limits()), (3000, Limits(rows_per_entry=500))])
def test_a_site_too_small_or_too_strict_proposes_nothing(rows, limits):
    assert open_part(call_for_proposals(problem()), "only", make_site(rows, 0), limits) is None


@pytest.mark.parametrize("value", [999, -1])
def test_a_proposal_that_cannot_be_read_is_left_out(value):
    state = pipeline.begin(problem(), {"a": 12_000, "b": 12_000})
    sound = spoken(state.request, make_site(12_000, 0, rule))
    bad = Message(arrays={**sound.arrays, "terms": np.full_like(sound.arrays["terms"], value)})
    after = state.advanced([], {"a": sound, "b": bad})
    assert after.waiting == state.advanced([], {"a": sound}).waiting


@pytest.mark.parametrize("count", [1, 3])
def test_wild_sums_cannot_stop_the_rounds(count):
    sites, random = make_sites([1500] * count), np.random.default_rng(0)

    def reply(request, site, vector):
        if site == "site 0":
            counts = request.layout.size - sum(int(np.prod(part.shape)) for part in request.layout.parts)
            vector[counts:] = random.choice([-(10**12), 10**12], len(vector) - counts)
        return vector

    models = learn(problem(), sites, Limits(), reply).models
    assert np.isfinite(models.coefficients).all()
    assert np.isfinite(predictions(models, sites["site 0"]).weights).all()
