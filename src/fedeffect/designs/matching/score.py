"""Matches or stratifies a site's rows on their score, and weights them by their sets."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import chain, groupby
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.designs import score
from fedeffect.designs.matching import sets
from fedeffect.designs.matching.scores import Scored, Scores
from fedeffect.designs.matching.sums import REACH, as_weighted
from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.message import Message
from fedeffect.exact.random import Keys
from fedeffect.exact.row_sums import ONE, Whole, rounded, summed
from fedeffect.learner.interface import Fitted
from fedeffect.messages.learner.models import SharedModels, held_propensity
from fedeffect.messages.learner.regressions import is_kept, tilt
from fedeffect.messages.protocol import NotEstimable
from fedeffect.messages.request import header_of, question_of
from fedeffect.messages.score.plan import CLIP_FACTOR
from fedeffect.messages.sums import COUNT_NOISE
from fedeffect.study.conditions import Mask

PAGE_ROWS = 1 << 20
"""A larger cohort is matched in random pages of at most about this size, so that memory stays bounded."""
_BIN = 0.5  # log odds, within which the Census takes patients to match


class _Rows(NamedTuple):
    scores: Floats
    treated: Mask
    order: Keys
    counts: Mask
    """A patient's rows displace as many of others', so only those that the noise can hide have a say."""
    groups: NDArray[np.int8]
    """Rows are matched within 0, or within 1 if they are not at risk of the main outcome. -1 is trimmed."""
    chances: Floats
    """Of treatment, by the site's own models. Only strata read them."""


class Score(score.Score):
    def census_parts(self, request: Message) -> dict[str, Floats]:
        matching = question_of(request).matching
        assert matching
        if not matching.ratio:
            return {}
        bins = int(2 * REACH / _BIN) + 1

        def of_block(start: int, stop: int, rows: Scored, fitted: Fitted | None) -> Whole:
            scores = rows.scores[rows.first].clip(-REACH, REACH)
            cells = ((scores + REACH) / _BIN).astype(np.intp) + bins * rows.treated[rows.first]
            return np.append(
                summed(rounded(floats([scores, scores * scores]))), np.bincount(cells, None, 2 * bins)
            )

        sums = np.sum([*self._scores(request).each(of_block, with_fit=False)], axis=0)
        controls, treated = sums[2:].reshape(2, bins)
        matchable = np.minimum(controls, [matching.ratio * treated, treated]).sum(axis=1)
        return {"scores": sums[:2] / ONE, "matchable": floats(matchable)}

    def weighting(self, request: Message) -> score.Weighting:
        shares, weights = self._in_sets(request)

        def weighted(start: int, stop: int, fitted: Fitted) -> Fitted:
            kept = ~np.isnan(shares[start:stop])
            # Of the evidence of bias, that from balancing is about weights which are no longer used.
            evidence = fitted.evidence * (np.arange(len(fitted.evidence)) == 0)[:, None]
            return replace(
                fitted,
                propensity=np.where(kept, floats(shares[start:stop]), 0.5).clip(1 / ONE, 1 - 1 / ONE),
                weights=np.where(kept, floats(weights[start:stop]), 0.0),
                calibrated=fitted.described,
                evidence=evidence,
                refinement=0.0,
                kept=kept,
            )

        return weighted

    def subgroups_weighting(self, request: Message) -> score.Weighting:
        return self.weighting(request)

    def _in_sets(self, request: Message) -> NDArray[np.float32]:
        """(2, rows): the share of each row's set that is treated, or NaN if it is in none, and its weight."""
        header = header_of(request)
        question, plan = header.question, header.totals
        assert question.matching and plan
        matching, estimand = question.matching, question.resolved_estimand
        if plan.as_weighted != as_weighted(matching, plan.eligible):
            raise NotEstimable("The request's noise has no room for the study's matching.")
        found, start = np.full((2, self.cohort.rows), np.nan, np.float32), 0
        most_rows = min(plan.headline.most_members, CLIP_FACTOR * COUNT_NOISE * plan.rows_hidden)
        for page in self._pages(request, most_rows, is_stratified=bool(matching.strata)):
            for group in (0, 1):
                among = np.flatnonzero((page.groups == group) & (page.counts | bool(matching.strata)))
                rows = _Rows._make(each[among] for each in page)
                if matching.strata:
                    strata = sets.stratified(rows.scores, rows.order, rows.counts, matching.strata)
                    given = strata, rows.treated, rows.counts, rows.chances
                    found[:, start + among] = sets.weighted_strata(*given, estimand)
                else:
                    assert matching.caliper and plan.findings
                    limits = plan.most_controls, matching.caliper * plan.findings[0]
                    shares = sets.matched(*rows[:3], *limits, self.cohort.workspace.checkpoint)
                    weights = tilt(shares, estimand) / np.where(rows.treated, shares, 1 - shares)
                    found[:, start + among] = shares, weights
            start += len(page.scores)
        return found

    def _pages(self, request: Message, most_rows: float, *, is_stratified: bool) -> Iterator[_Rows]:
        """A patient's key decides her page, so that no other patient can move her to the next."""
        scores, cohort = self._scores(request), self.cohort
        trim, usual = scores.models.problem.trim, scores.models.treated_share
        shift = np.uint64(63 - ((cohort.rows - 1) // PAGE_ROWS).bit_length())

        def of_block(start: int, stop: int, rows: Scored, fitted: Fitted | None) -> list[tuple[int, _Rows]]:
            first = rows.first
            groups = cohort.block(start, stop, ()).prior.astype(np.int8)
            chances = np.full(len(first), usual)
            if fitted:
                groups[~is_kept(trim, fitted.described)] = -1
                chances = held_propensity(fitted.described, usual)
            earlier = np.arange(len(first)) - np.flatnonzero(first)[np.cumsum(first) - 1]
            counts = earlier + 1 <= max(most_rows, 1)
            whole = _Rows(rows.scores, rows.treated, rows.order, counts, groups, chances)
            pages = cohort.keys(start, stop) >> np.uint64(1) >> shift
            return [
                (at, _Rows._make(each[pages == at] for each in whole)) for at in np.unique(pages).tolist()
            ]

        pieces = chain.from_iterable(scores.each(of_block, with_fit=bool(trim) or is_stratified))
        for _, of_page in groupby(pieces, key=lambda piece: piece[0]):
            yield _Rows._make(map(np.concatenate, zip(*(rows for _, rows in of_page), strict=True)))

    def _scores(self, request: Message) -> Scores:
        cohort, fit = self.fitting(request)
        return Scores.of(self.site, question_of(request), cohort, SharedModels.of(request), fit, self.limits)
