"""Weights each clone by the inverse of its chance of having kept to its strategy."""

import math
from dataclasses import replace
from typing import cast

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.rows import Ending, Places
from fedeffect.designs import score
from fedeffect.designs.grace.early import HEAVIEST, Early, Starting, early_outcomes
from fedeffect.designs.grace.rows import Copies
from fedeffect.designs.grace.section import Grace
from fedeffect.designs.grace.sums import EARLY_TIES, SHAPES, WEIGHTS, Findings, Order
from fedeffect.exact.maths import Floats, exp, floats, log, total
from fedeffect.exact.message import Message
from fedeffect.exact.row_sums import ONE, Whole, rounded, summed
from fedeffect.learner.interface import Fitted, in_own_arm
from fedeffect.messages.learner.bias_rule import FURTHER
from fedeffect.messages.learner.models import SharedModels, held_propensity
from fedeffect.messages.learner.regressions import OUTCOME
from fedeffect.messages.request import header_of, question_of
from fedeffect.messages.score.census import NOISE
from fedeffect.messages.score.plan import CLIP_FACTOR
from fedeffect.messages.score.sealed import TAILS
from fedeffect.study.other_outcomes import every_outcome

_KEEPING, _COARSE, _CHANCE, _LAST_CHANCE = range(4)


class Score(score.Score):
    def census_parts(self, request: Message) -> dict[str, Floats]:
        chances, view, grace = self._chances(request), cast(Copies, self.cohort.view), _days(request)
        last, discharged, ending, started = view.choices()
        usual, follow_up = SharedModels.of(request).treated_share, question_of(request).follow_up
        later = (grace + 0.5) / follow_up.horizon if follow_up else np.inf

        def of_block(start: int, stop: int) -> Whole:
            block = self.cohort.block(start, stop, ())
            rows = self.cohort.table_rows(start, stop)[block.first]
            waited, starts = last[rows] == grace, started[rows]
            at_home = waited & (discharged[rows] < grace)
            counts = [~waited & ~starts, waited, waited & starts, at_home, at_home & starts]
            waiting, on_last = floats(chances[_CHANCE:, rows])
            on_last = held_propensity(on_last, usual)
            control, treated = 1 / waiting, np.where(waited, 1 / on_last, 1.0)
            weights = control[~starts], treated
            tied = control * [~starts, starts * (1 - on_last), starts * np.square(1 - on_last) / on_last]
            on_last_day = ~starts & (last[rows] == grace - 1), (treated - 1) * starts
            is_tied = ending[rows] == [[1], [2]]
            is_later = block.ending[block.first] == [[Ending.EVENT], [Ending.COMPETING]]
            is_later &= (block.outcome[block.first] > later) & (ending[rows] == 0)
            ties = (
                *(each * is_tied for each in tied),
                *(each * is_later for each in (control * ~starts, treated * starts)),
                *(each * is_tied for each in on_last_day),
            )
            terms = np.minimum(np.vstack([counts, *ties]), CLIP_FACTOR * NOISE)
            return np.concatenate([*map(_histogram, weights), summed(rounded(terms))])

        sums = np.sum([of_block(*span) for span in self.cohort.spans()], axis=0) / ONE
        parts = np.split(sums, np.cumsum([math.prod(each) for each in SHAPES.values()]))
        found = {name: its.reshape(shape) for (name, shape), its in zip(SHAPES.items(), parts, strict=False)}
        return found | {EARLY_TIES: self._early_ties(request)}

    def _early_ties(self, request: Message) -> Floats:
        """Of each patient's first entry."""
        choices = cast(Copies, self.cohort.view).choices()
        ties, is_counted = (
            np.zeros((len(every_outcome(question_of(request))), 2)),
            np.zeros(len(choices.last), bool),
        )
        outcomes = self._early(request)
        for span in self.cohort.spans() if outcomes else ():
            is_counted[self.cohort.table_rows(*span)] = self.cohort.block(*span, ()).first
        for number, (early, starting) in outcomes.items():
            on_start = early.on_start(choices)
            terms = floats(
                [on_start, ~on_start * np.minimum(early.odds(starting.chances), CLIP_FACTOR * NOISE)]
            )
            ties[number] = summed(rounded(terms * is_counted[early.entries])) / ONE
        return ties

    def weighting(self, request: Message) -> score.Weighting:
        plan = header_of(request).totals
        assert plan
        _, ratios, orders, after_choice = Findings.of(plan)
        chances, view, grace = self._chances(request), cast(Copies, self.cohort.view), _days(request)
        last, _, ending, started = view.choices()
        settled = {
            number: early.settled(view.choices(), its, after_choice[number])
            for number, (early, its) in self._early(request).items()
        }

        def weighted(start: int, stop: int, fitted: Fitted) -> Fitted:
            rows = self.cohort.read(start, stop)
            entries = view.entries[self.cohort.table_rows(start, stop)]
            weights, coarse, waiting, on_last = floats(chances[:, entries])
            waited, ended = last[entries] == grace, ending[entries]
            is_own = rows.treated == started[entries]
            # Any other row is a clone only for the sake of an early outcome.
            counts = is_own | (~started[entries] & ~waited)
            is_weighted = (~rows.treated | waited) & counts

            def under(order: Order) -> Floats:
                # Under "start", those who ended on the last day with no start already count for themselves.
                on_start = weights - (weights - 1) / ratios[ended]
                tied = np.where(rows.treated, on_start, weights * order.raised[ended])
                plain = np.where(~is_own & (last[entries] == grace - 1), order.lowered[ended], 1.0)
                through = weights * np.where(waited, order.through[rows.treated.astype(np.intp)], 1.0)
                return np.where(is_weighted, np.where(ended > 0, tied, through), plain * counts)

            taken, other = map(under, orders)
            signs = np.where(rows.treated, 1.0, -1.0)
            refinement = signs * (weights - coarse) * is_weighted * (ended == 0)
            expected = in_own_arm(rows.treated, fitted.means["outcome"])
            evidence = np.zeros_like(fitted.evidence)
            evidence[-1] = refinement * (rows.labels[OUTCOME] - expected) * rows.known[OUTCOME]
            # Overlap is judged by the chances that the weights invert, wherever those are slight.
            described = fitted.described.clip(TAILS[1], 1 - TAILS[1])
            described = np.where(waiting < TAILS[1], 1 - waiting, described)
            described = np.where(waited & (on_last < TAILS[1]), on_last, described)
            return replace(
                fitted,
                propensity=np.full(stop - start, 0.5),
                weights=taken,
                calibrated=described,
                evidence=evidence,
                refinement=refinement + signs * (other - taken) / FURTHER,  # as the plan's `doubt` does
                kept=is_own,
                chosen_later=True,
                own_weights={
                    number: each.weights(taken, entries, rows.treated, last[entries])
                    for number, each in settled.items()
                },
            )

        return weighted

    def subgroups_weighting(self, request: Message) -> score.Weighting:
        return self.weighting(request)

    def _early(self, request: Message) -> dict[int, tuple[Early, Starting]]:
        """By the outcome's number."""
        scored = cast(Copies, self.cohort.view)
        outcomes = early_outcomes(question_of(request), scored.table, scored.choices())
        if not outcomes:
            return {}
        cohort, models = self.learning(request)
        view, usual = cast(Copies, cohort.view), SharedModels.of(request).treated_share
        listed = np.unique(np.concatenate([each.entries for each in outcomes.values()]))
        chances = np.zeros((len(listed), _days(request) + 1), np.float32)

        def of_block(start: int, stop: int, fitted: Fitted) -> Floats:
            assert view.days is not None
            rows = cohort.table_rows(start, stop)
            places = np.minimum(listed.searchsorted(view.entries[rows]), len(listed) - 1)
            is_listed = listed[places] == view.entries[rows]
            held, days = held_propensity(fitted.propensity, usual), view.days[rows]
            chances[places[is_listed], days[is_listed]] = held[is_listed]
            return floats([np.bincount(days, each, chances.shape[1]) for each in (None, rounded(held))])

        rows, starts = total(floats([*models.each(of_block, cohort.spans())]), 0)
        return {
            at: (each, Starting(floats(chances[listed.searchsorted(each.entries)]), rows, starts / ONE))
            for at, each in outcomes.items()
        }

    def _chances(self, request: Message) -> NDArray[np.float32]:
        """For each entry: the weight of its choices, and the same under the coarse models; its chance of no
        start on any of its days; and that of a start on the last of them."""
        cohort, models = self.learning(request)
        view = cast(Copies, cohort.view)
        last, usual = view.choices().last, SharedModels.of(request).treated_share
        found = np.ones((4, len(last)), np.float32)

        def of_block(start: int, stop: int, fitted: Fitted) -> None:
            assert view.days is not None
            rows = cohort.table_rows(start, stop)
            entries, starts, days = view.entries[rows], view.treated[rows], view.days[rows]
            coarse = fitted.weights - np.where(starts, 1.0, -1.0) * fitted.refinement
            firsts = np.flatnonzero(np.diff(entries, prepend=-1))
            waiting = _balanced_once(fitted.weights, held_propensity(fitted.propensity, usual), firsts)
            factors = floats([np.where(starts, fitted.weights, waiting), coarse, 1 - fitted.described])
            products = np.multiply.reduceat(factors, firsts, axis=1)
            found[:_LAST_CHANCE, entries[firsts]] = products.clip(1 / HEAVIEST, HEAVIEST)
            found[:_CHANCE, entries[starts]] = factors[:_CHANCE, starts]
            is_last = days == last[entries]
            found[_LAST_CHANCE, entries[is_last]] = fitted.described[is_last]

        list(models.each(of_block, cohort.spans()))
        return found


def _balanced_once(balanced: Floats, chances: Floats, firsts: Places) -> Floats:
    """The weight of each day with no start. `firsts` are the places at which entries' days begin.

    Balancing corrects all of an entry's days much alike, so each day takes only its share of the correction.
    """
    days = np.diff(firsts, append=len(chances))
    correction = np.maximum(balanced * (1 - chances), 1 / HEAVIEST)
    return exp(log(correction) / days.repeat(days)) / (1 - chances)


def _days(request: Message) -> int:
    return cast(Grace, question_of(request).design).days


def _histogram(weights: Floats) -> Whole:
    beyond = rounded((weights / WEIGHTS[:-1, None] - 1).clip(0.0, 1.0))
    return -np.diff(summed(beyond), prepend=len(weights) * int(ONE), append=0)
