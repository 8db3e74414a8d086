"""The requests and summaries of a study that is estimated from the network's totals, after its Profile round.

Each summary has additive sums, which a site seals, and an open part. In the learner's rounds only a few large
sites have an open part. In Score it holds the site's size and, if it is large enough, its own effect.
"""

from collections.abc import Collection
from dataclasses import dataclass, replace
from functools import lru_cache

import numpy as np
from msgspec import structs

from fedeffect.designs.sums import sums_of
from fedeffect.exact.maths import floats
from fedeffect.exact.message import Message
from fedeffect.messages import layout
from fedeffect.messages.cohort.encoding import Encoding
from fedeffect.messages.learner import further
from fedeffect.messages.learner.published import HistoryFlags
from fedeffect.messages.learner.request import Request
from fedeffect.messages.learner.sparse import request as sparse
from fedeffect.messages.learner.sparse.model import SparseModel
from fedeffect.messages.request import Header, core_of, header_of
from fedeffect.messages.score.census import census_layout
from fedeffect.messages.score.effect_features import UNIT, EffectFeatures
from fedeffect.messages.score.effect_traits import traits_of
from fedeffect.messages.score.history_balance import balance_part
from fedeffect.messages.score.pilot import pilot_layout
from fedeffect.messages.score.plan import ScorePlan
from fedeffect.messages.score.sealed import score_layout, with_peaks
from fedeffect.messages.score.traits import compared_outcomes, traits_layout
from fedeffect.messages.sealed import check_protection, protection_in
from fedeffect.messages.sums import LARGEST, Layout, Total
from fedeffect.study.model import Question
from fedeffect.study.other_outcomes import other_outcomes
from fedeffect.study.outcomes import continuous_outcomes
from fedeffect.support.caching import cached_property, once_for_each

MISCODED = 3
"""In the array "lacks", in place of 1: the site has the column, but it is unlike the other sites'. A design
may put 2 there, for a reason of its own."""


@dataclass(frozen=True, eq=False)
class PooledScore:
    """A Score request."""

    message: Message
    header: Header
    encoding: Encoding
    plan: ScorePlan
    sparse: SparseModel | None
    features: EffectFeatures | None

    @staticmethod
    @lru_cache(maxsize=4)
    def read(message: Message) -> "PooledScore":
        header = header_of(message)
        if header.encoding is None or header.totals is None:
            raise ValueError("This is not the request of a Score round.")
        sparse = SparseModel.of(message)
        features = effect_features(header, header.totals)
        return PooledScore(message, header, header.encoding, header.totals, sparse, features)

    @property
    def question(self) -> Question:
        return self.header.question

    @cached_property
    def history(self) -> HistoryFlags | None:
        return HistoryFlags.of(self.sparse) if self.sparse else None

    @cached_property
    def layout(self) -> Layout:
        effects = score_layout(self.plan)
        if self.features:
            effects = with_peaks(effects, self.plan, floats(self.features.products.peaks) / UNIT)
        if self.sparse is None:
            return effects
        return replace(effects, parts=(*effects.parts, balance_part(self.sparse, self.plan)))

    @cached_property
    def compared(self) -> list[int]:
        return compared_outcomes(self.question, self.plan)

    def own_plan(self, summary: Message) -> ScorePlan | None:
        """That of a site's own sums, unless it has too few patients in an arm to send any."""
        control, treated = summary.arrays["arms"].tolist()
        is_single = "single" in summary.arrays and bool(summary.arrays["single"][0])
        return self.plan_for_site((control, treated), is_single=is_single) if control and treated else None

    def plan_for_site(self, rows: tuple[float, float], *, is_single: bool = False) -> ScorePlan:
        plan = self.plan.for_site(rows)
        if is_single:
            plan = plan.for_single_rows()
        return (
            structs.replace(plan, features=(self.features.own, *plan.features[1:])) if self.features else plan
        )

    def own_total(self, site: str, summary: Message, plan: ScorePlan) -> Total:
        protection = protection_in(summary, "own_protection")
        own = protection.suited(score_layout(plan))
        return own.read(summary.arrays["own"], (site,), protection.min_cell, protection.noise_scale)


def effect_features(header: Header, plan: ScorePlan) -> EffectFeatures | None:
    """None if the study has no trait by which the effect may vary."""
    assert header.encoding is not None
    traits = traits_of(header.question, header.encoding, plan)
    rows = sum(plan.populations[0].rows)
    return EffectFeatures(traits, rows, header.question.seed, plan.has_many_sites) if traits else None


@lru_cache(maxsize=4)
def learner_request(request: Message) -> Request | sparse.Request | further.Request:
    """A request shares it with its core, so that a site works out the layout and the survey once."""
    if header_of(request).groups:  # which a core lacks
        return learner_request(core_of(request))
    return sparse.Request.of(request) or further.Request.of(request) or Request.of(request)


def sums_layout(request: Message) -> Layout:
    header = header_of(request)
    if header.step == "learn":
        return learner_request(request).layout
    if header.bridging:
        return sums_of(header.question).subgroups_layout(request)
    if header.step == "census" and header.totals and header.totals.is_pilot:
        return pilot_layout(header.totals)
    if header.step == "census":
        assert header.encoding is not None
        question = header.question
        outcomes = 1 + len(other_outcomes(question))
        continuous = len(continuous_outcomes(question))
        is_timed = question.follow_up is not None
        counts = census_layout(header.encoding, len(question.subgroups), outcomes, continuous, is_timed)
        more = sums_of(question).census_parts(request)
        return Layout(counts.parts + more) if more else counts
    return PooledScore.read(request).layout


def open_shapes(request: Message, site: str) -> layout.Shapes:
    speakers, shapes = _open_shapes(request)
    return shapes if speakers is None or site in speakers else {}


@once_for_each
def _open_shapes(request: Message) -> tuple[Collection[str] | None, layout.Shapes]:
    """With the sites that send them, unless all do. A coordinator checks many rounds' answers in turn."""
    if (step := header_of(request).step) != "learn":
        return None, {} if step == "census" else score_shapes(request)
    asked = learner_request(request)
    if not (isinstance(asked, Request) and asked.speakers):
        return None, {}
    return asked.speakers, {**asked.open_shapes, "spoke": ("uint8", (1,))}


def score_shapes(request: Message) -> layout.Shapes:
    asked = PooledScore.read(request)
    question = asked.question
    # Whether next to none of the site's own patients have a second row.
    single: layout.Shapes = {"single": ("uint8", (1,))} if asked.plan.has_frequent_patients else {}
    return {
        **single,
        "rows": ("int64", (1,)),
        "arms": ("int64", (2,)),
        "own": ("int64", (score_layout(asked.plan_for_site((1.0, 1.0))).size,)),
        "traits": ("int64", (traits_layout(1, len(asked.compared)).size,)),
        "own_protection": ("float64", (3,)),
        "more_noise": ("uint8", (2,)),  # as in the site's `Limits`
        "filled": ("uint8", (len(question.covariates),)),  # as `gaps.halvings` gives it
        "odd": ("uint8", (len(question.covariates),)),  # in other units or codes than the network's
        "lacks": ("uint8", (len(question.subgroups) + len(other_outcomes(question)),)),
    }


def check_open(request: Message, summary: Message) -> None:
    if header_of(request).step != "score":
        return
    layout.check_range(summary, "rows", 1, layout.MOST_ROWS)
    layout.check_range(summary, "arms", 0, layout.MOST_ROWS)
    check_protection(summary, "own_protection")
    layout.check_range(summary, "more_noise", 1, 255)
    for name in ("own", "traits"):
        layout.require((np.abs(summary.arrays[name] / LARGEST) < 2).all(), "its own sums are out of range")
    layout.check_range(summary, "odd", 0, 1)
    layout.check_range(summary, "lacks", 0, MISCODED)
