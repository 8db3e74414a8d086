"""Finds the sites whose treatment or outcome runs against the others', as it does if 0 and 1 are swapped.

Each site is compared with the rest along the one direction of the covariates in which those agree most
strongly. Outcomes are compared within arms, so a hospital where the treatment truly does harm passes. The
vote reads only the Score summaries, so it does not matter who helped to fit the models.

The constants are judgements. journal/sites-from-totals.md has the rule's error rates.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import numpy as np

from fedeffect.combining.estimate.apart import FEWEST_SITES
from fedeffect.combining.estimate.discordance import FALSE_ALARM, FEWEST_TO_OVERRULE
from fedeffect.combining.transfer.evidence import Flags
from fedeffect.dictionary.lines import add, site_line
from fedeffect.exact.maths import Floats, floats, log, total
from fedeffect.messages.cohort.conventions import REVERSED, site_mark
from fedeffect.messages.learner.regressions import OUTCOME, TREATMENT
from fedeffect.messages.request import Header
from fedeffect.messages.score.traits import PREDICTORS, patients_read
from fedeffect.messages.sums import Total
from fedeffect.study.roles import uses

_CLEAR, _OPPOSED = 3.5, 2.5
"""The z scores at which the others agree on a direction, and at which a site runs against it."""
_FULL_VOTE = 4.0  # no site counts for a larger z, however large it is
_LEAST_CORRELATION, _STRONG_CORRELATION = 0.05, 0.2
_MIRRORED_SHARE = {TREATMENT: 0.5, OUTCOME: 0.15}
"""Of the others' correlation. Hospitals' policies differ more than their patients' risks do."""
_NEARLY = 0.6  # of a site's reversed correlation, which a witness against it must reach
_APART = 1.5
"""Standard deviations. Among patients who lie so far from the others' a covariate may truly act the other
way, as age does among children."""
_USUAL_CORRELATION, _BETWEEN_SITES = 0.15, 0.04
"""Standard deviations of a direction's correlation with treatment: over directions, and over sound sites."""
_UNRELATED = "is unrelated here to the covariates that predict it at other sites, as after a wrong join"


@dataclass(frozen=True)
class Mirrors:
    refused: dict[str, str]
    """The sites that the others outvote, each with the reason."""
    doubted: set[str]
    """Those that run against others who are too few or too unlike to outvote them."""

    @classmethod
    def of(cls, header: Header, traits: Mapping[str, Total], sites: int) -> "Mirrors":
        """`sites` counts also those that are too small to have traits."""
        found = cls({}, set())
        if len(traits) < 2:
            return found
        names = list(traits)
        is_risk = header.question.outcome_type != "continuous"
        for at, label, finding in _findings(list(traits.values()), sites < FEWEST_TO_OVERRULE, is_risk):
            role = "outcome" if label == OUTCOME else "treatment"
            column = next(name for its, name in uses(header.question) if its == role)
            site = names[at]
            if header.dictionary.entry(column).is_checked_at(site_mark(site)):
                continue
            if finding is None or header.question.is_omop:  # whose columns no dictionary can vouch for
                found.doubted.add(site)
                continue
            found.refused[site] = (
                f"Column {column!r} {finding}. Check the site's extract and mapping. If its patients truly "
                f"differ, {add(site_line(column, site))}."
            )
        if header.question.is_omop and not found.doubted:
            found.doubted.update(names[at] for at in _opposed_on_the_whole(list(traits.values())))
        return found


@dataclass(frozen=True)
class _Vote:
    """One site's figure along a direction on which the others agree, signed so that theirs is positive."""

    own: float
    error: float
    usual: float
    witnesses: Flags
    """The other sites that follow the direction, and may do so nearly as strongly as this one opposes it."""

    def is_against(self, share: float) -> bool:
        """Whether it opposes them surely and materially, and is far likelier to mirror than to follow
        them."""
        log_odds = -2 * self.own * self.usual / (self.error * self.error)
        is_likely = log_odds > log(len(self.witnesses) / FALSE_ALARM)
        return bool(
            is_likely and -self.own > max(_OPPOSED * self.error, share * self.usual, _LEAST_CORRELATION)
        )

    @property
    def follows(self) -> bool:
        return self.own > max(self.usual / 2, _CLEAR * self.error)

    @property
    def is_unrelated(self) -> bool:
        return self.usual > _STRONG_CORRELATION and self.own + _CLEAR * self.error < self.usual / 2


def _findings(traits: list[Total], are_few: bool, is_risk: bool) -> Iterator[tuple[int, int, str | None]]:
    """A site's place, the label, and what the others show of it, or None for a mere doubt.

    Swapped arms look like a contrary policy. Where sites are many, discordance tells the two apart.
    """
    patients = floats([patients_read(each) for each in traits])
    known = floats([each.patients for each in traits])
    correlations, errors, variances = np.array([_correlations(each) for each in traits]).swapaxes(0, 1)
    means = floats([each.sums["directions"] for each in traits]) / patients[:, None]
    reach = _APART * np.sqrt(np.median(variances[:, 0], axis=0))
    rates = floats([each.sums["outcomes"] for each in traits]) / known
    rate_errors = np.sqrt(known / 4 + floats([each.variances["outcomes"] for each in traits])) / known
    is_swayed = (np.abs(correlations) > _CLEAR * errors).any(axis=-1)
    # Where the covariates sway neither label, the patients may be of another kind.
    is_lopsided = is_swayed[:, TREATMENT] & ~is_swayed[:, OUTCOME]
    spreads = floats([each.sums["label squares"][OUTCOME] for each in traits]) / known[:, 0]
    is_lopsided &= 2 * spreads > np.median(spreads)  # a rarer outcome has a weaker correlation

    for at in range(len(traits)):
        others = np.arange(len(traits)) != at
        comparable = others[:, None] & (np.abs(means - means[at]) < reach)
        comparable[:, :PREDICTORS] &= comparable[:, PREDICTORS:].all(axis=1, keepdims=True)
        for label in (TREATMENT, OUTCOME):
            anywhere = _votes(at, correlations[:, label], errors[:, label], comparable | others[:, None])
            followed = max((each.usual for each in anywhere if each.follows), default=0.0)
            if label == OUTCOME and is_risk and followed < _STRONG_CORRELATION:
                # A weak predictor may only fit the sites' own noise, and a reversal then shows in the rate.
                by_rate = _votes(at, rates - 0.5, rate_errors, others[:, None])
                if any(each.is_against(_MIRRORED_SHARE[TREATMENT]) for each in by_rate):
                    yield at, label, None
            votes = _votes(at, correlations[:, label], errors[:, label], comparable)
            if followed or not votes:  # a mirror reverses every direction
                continue
            vote = max(votes, key=lambda each: each.usual / each.error)
            is_outvoted = (
                np.count_nonzero(vote.witnesses) >= 2 and 10 * total(patients[others]) > patients[at]
            )
            if vote.is_against(_MIRRORED_SHARE[label]):
                yield at, label, REVERSED if is_outvoted and (are_few or label == OUTCOME) else None
            elif label == OUTCOME and vote.is_unrelated and is_outvoted and are_few and is_lopsided[at]:
                yield at, label, _UNRELATED


def _opposed_on_the_whole(traits: list[Total]) -> list[int]:
    """The place of the site, if any, whose arms all directions together show most surely to be swapped.

    A small cohort's history score fits each site's own chance, so even a swapped site follows the treatment's
    predictor. That is left out, and no other direction is clear alone. journal/swapped-omop-sites.md has the
    error rates.
    """
    if len(traits) < FEWEST_SITES:
        return []
    of_treatment = np.array([_correlations(each) for each in traits])[:, :, TREATMENT]
    correlations, errors, _ = np.delete(of_treatment, TREATMENT, axis=-1).swapaxes(0, 1)
    variances = errors * errors + _BETWEEN_SITES * _BETWEEN_SITES
    precisions = 1 / variances
    pulls = precisions * correlations
    # What the other sites lead one to expect of each, and how surely.
    precision = total(precisions, 0) - precisions + 1 / (_USUAL_CORRELATION * _USUAL_CORRELATION)
    expected = (total(pulls, 0) - pulls) / precision
    log_odds = total(-2 * correlations * expected / (variances + 1 / precision))
    worst = int(np.argmax(log_odds))
    return [worst] if log_odds[worst] > log(len(traits) / FALSE_ALARM) else []


def _correlations(traits: Total) -> list[Floats]:
    """(labels, directions): the correlations, their standard errors, and the directions' variances."""
    patients = patients_read(traits)
    labelled = np.append(patients, traits.patients)[:, None]
    labels, directions = (
        np.maximum(traits.sums[name], np.sqrt(traits.variances[name]) + 1)
        for name in ("label squares", "direction squares")
    )
    squares = labels[:, None] * directions * (labelled / patients)
    errors = np.sqrt(1 / labelled + traits.variances["products"] / squares)
    variances = np.broadcast_to(directions / patients, squares.shape)
    return [np.clip(traits.sums["products"] / np.sqrt(squares), -1.0, 1.0), errors, variances]


def _votes(site: int, figures: Floats, errors: Floats, voters: Flags) -> list[_Vote]:
    """Each array is (sites, directions). There is a vote for each direction on which the voters agree."""
    counts = np.count_nonzero(voters, axis=0)
    agreement = total(np.clip(figures / errors, -_FULL_VOTE, _FULL_VOTE) * voters, 0)
    signed = figures * np.sign(agreement)
    ranked = np.sort(np.where(voters, signed, np.inf), axis=0)
    medians = ranked[counts // 2, np.arange(len(counts))]
    usual = np.where(np.abs(agreement) > _CLEAR * np.sqrt(counts), medians, 0.0)
    witnesses = voters & (signed > errors) & (signed + errors > _NEARLY * np.abs(signed[site]))
    return [
        _Vote(float(signed[site, at]), float(errors[site, at]), float(usual[at]), witnesses[:, at])
        for at in np.flatnonzero(usual >= _LEAST_CORRELATION)
    ]
