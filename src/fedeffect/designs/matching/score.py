"""Matches or stratifies a site's rows on the network's score, and weights them by their sets."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import groupby
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort import blocks
from fedeffect.designs import score
from fedeffect.designs.matching import sets
from fedeffect.designs.matching.sums import REACH, as_weighted
from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.message import Message
from fedeffect.exact.random import Keys, hash64, mix
from fedeffect.exact.row_sums import ONE, Whole, rounded, summed
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.learner.site.passes import Sample
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.learner.regressions import TREATMENT, is_kept, tilt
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
    keys: Keys
    counts: Mask
    """A patient's rows displace as many of others', so only those that the noise can hide have a say."""
    groups: NDArray[np.int8]
    """Rows are matched within 0, or within 1 if they are not at risk of the main outcome. -1 is trimmed."""


class Score(score.Score):
    def census_parts(self, request: Message) -> dict[str, Floats]:
        matching = question_of(request).matching
        assert matching
        if not matching.ratio:
            return {}
        models, bins = SharedModels.of(request), int(2 * REACH / _BIN) + 1

        def of_block(start: int, stop: int) -> Whole:
            scores, treated, first = self._scores(models, start, stop)
            scores = scores[first].clip(-REACH, REACH)
            cells = ((scores + REACH) / _BIN).astype(np.intp) + bins * treated[first]
            return np.append(
                summed(rounded(floats([scores, scores * scores]))), np.bincount(cells, None, 2 * bins)
            )

        sums = np.sum([*blocks.each_block(of_block, self.cohort.spans(), self.cohort.workspace)], axis=0)
        controls, treated = sums[2:].reshape(2, bins)
        matchable = np.minimum(controls, [matching.ratio * treated, treated]).sum(axis=1)
        return {"scores": sums[:2] / ONE, "matchable": floats(matchable)}

    def weighting(self, request: Message) -> score.Weighting:
        question, shares = question_of(request), self._shares(request)

        def weighted(start: int, stop: int, fitted: Fitted) -> Fitted:
            kept = ~np.isnan(shares[start:stop])
            chance = np.where(kept, floats(shares[start:stop]), 0.5).clip(1 / ONE, 1 - 1 / ONE)
            own = np.where(self.cohort.block(start, stop, ()).treated, chance, 1 - chance)
            # Of the evidence of bias, that from balancing is about weights which are no longer used.
            evidence = fitted.evidence * (np.arange(len(fitted.evidence)) == 0)[:, None]
            return replace(
                fitted,
                propensity=chance,
                weights=kept * tilt(chance, question.resolved_estimand) / own,
                calibrated=fitted.described,
                evidence=evidence,
                refinement=0.0,
                kept=kept,
            )

        return weighted

    def _shares(self, request: Message) -> NDArray[np.float32]:
        """The share of each row's set that is treated, or NaN if it is in none."""
        header = header_of(request)
        question, plan = header.question, header.totals
        assert question.matching and plan
        # Like rows have like keys at every site, so one order would pick the same controls everywhere.
        matching, salt = question.matching, hash64("matching", question.seed, self.site)
        if plan.as_weighted != as_weighted(matching, plan.eligible):
            raise NotEstimable("The request's noise has no room for the study's matching.")
        shares, start = np.full(self.cohort.rows, np.nan, np.float32), 0
        most_rows = min(plan.headline.most_members, CLIP_FACTOR * COUNT_NOISE * plan.rows_hidden)
        for page in self._pages(request, most_rows):
            for group in (0, 1):
                among = np.flatnonzero((page.groups == group) & (page.counts | bool(matching.strata)))
                rows = page.scores[among], page.treated[among], mix(page.keys[among], salt)
                if matching.strata:
                    found = sets.stratified(*rows, page.counts[among], matching.strata)
                else:
                    assert matching.caliper and plan.findings
                    caliper = matching.caliper * plan.findings[0]
                    found = sets.matched(*rows, plan.most_controls, caliper, self.cohort.workspace.checkpoint)
                shares[start + among] = found
            start += len(page.scores)
        return shares

    def _pages(self, request: Message, most_rows: float) -> Iterator[_Rows]:
        """A patient's key decides her page, so that no other patient can move her to the next."""
        models, cohort = SharedModels.of(request), self.cohort
        trim = models.problem.trim
        site_fit: SiteFit | None = self.fitting(request)[1] if trim else None
        shift = np.uint64(63 - ((cohort.rows - 1) // PAGE_ROWS).bit_length())

        def of_block(start: int, stop: int) -> _Rows:
            scores, treated, first = self._scores(models, start, stop)
            groups = cohort.block(start, stop, ()).prior.astype(np.int8)
            if site_fit:
                groups[~is_kept(trim, site_fit.of_rows(start, stop).described)] = -1
            earlier = np.arange(len(first)) - np.flatnonzero(first)[np.cumsum(first) - 1]
            return _Rows(scores, treated, cohort.keys(start, stop), earlier + 1 <= max(most_rows, 1), groups)

        def pieces() -> Iterator[tuple[int, _Rows]]:
            for rows in blocks.each_block(of_block, cohort.spans(), cohort.workspace):
                pages = rows.keys >> np.uint64(1) >> shift
                for page in np.unique(pages).tolist():
                    yield page, _Rows._make(each[pages == page] for each in rows)

        for _, of_page in groupby(pieces(), key=lambda piece: piece[0]):
            yield _Rows._make(map(np.concatenate, zip(*(rows for _, rows in of_page), strict=True)))

    def _scores(self, models: SharedModels, start: int, stop: int) -> tuple[Floats, Mask, Mask]:
        """With each row's arm, and whether it is its patient's first.

        A score has nothing that the site fitted, since one patient would then move all the others'.
        """
        rows = self.cohort.as_shared(start, stop)
        (scores,) = Sample.of_block(rows).predict(models.basis, models.coefficients[[TREATMENT]])
        return scores - models.centres[TREATMENT], rows.treated, rows.first
