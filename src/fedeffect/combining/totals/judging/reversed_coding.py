"""Finds the sites whose treatment or outcome runs against the others', as it does if 0 and 1 are swapped.

Each site's correlations along a few directions of the covariates are compared with the pattern that the rest
show. Outcomes are compared within arms, so a hospital where the treatment truly does harm passes. Only the
Score summaries are read, so it does not matter who helped to fit the models.

The constants are judgements. journal/sites-from-totals.md has the rule's error rates.
"""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Literal

import numpy as np

from fedeffect.combining.totals.judging.discordance import FALSE_ALARM, FEWEST_TO_OVERRULE
from fedeffect.combining.totals.judging.findings import Finding
from fedeffect.combining.transfer.evidence import Flags
from fedeffect.combining.transfer.heterogeneity import between_sites, median_of_others
from fedeffect.dictionary.lines import add, site_line
from fedeffect.exact.maths import Floats, floats, log, total
from fedeffect.messages.cohort.conventions import REVERSED, site_hash
from fedeffect.messages.learner.regressions import OUTCOME, TREATMENT
from fedeffect.messages.request import Header
from fedeffect.messages.score.traits import PREDICTORS, patients_read
from fedeffect.messages.sums import Total
from fedeffect.study.roles import uses
from fedeffect.support.caching import cached_property

Side = Literal["with", "against"]

_NO_SIDES: Mapping[str, Side] = {}
_CLEAR = 3.5  # a z score
_FAINT = 2.0  # the z score up to which the others show no pattern in a direction
_STRONG_CORRELATION = 0.2
_BETWEEN_SITES = 0.02  # the standard deviation of a correlation over sound sites
_BETWEEN_POLICIES = 0.03  # that of the treatment's correlations all together, since policies differ
_BETWEEN_CLUSTERS = 0.25  # the share of a covariate's variance. A cluster's patients may all have one arm
_BEYOND_CHANCE = 2.0  # times the variance that chance gives the others' figures, which shows no spread
_MIRRORED_SHARE = {TREATMENT: 0.5, OUTCOME: 0.15}
"""Of the others' correlation. Hospitals' policies differ more than their patients' risks do."""
_NEARLY = 0.6  # of a site's reversed correlation, which a witness against it must reach
_APART = 1.5
"""Standard deviations. Among patients who lie so far from the others' a covariate may truly act the other
way, as age does among children."""
_UNRELATED = "is unrelated here to the covariates that predict it at other sites, as after a wrong join"


@dataclass(frozen=True)
class Reversals:
    findings: list[Finding]
    """The sites that the others show to be faulty."""
    doubts: dict[str, float]
    """The log odds that each site's traits give of its being mirrored, over those that make it sure."""
    by_policy: dict[str, float]
    """The log likelihood ratio of swapped arms, from whom a site treats, unless the dictionary vouches for
    them."""

    @classmethod
    def of(
        cls,
        header: Header,
        traits: Mapping[str, Total],
        sites: int,
        sides: Mapping[str, Side] = _NO_SIDES,
        in_cluster: float = 0.0,
    ) -> "Reversals":
        """`sites` counts also those that are too small to have traits. `sides` has those whose effect is
        clearly on the side of the others', or against it. `in_cluster` counts a cluster's patients."""
        found = cls([], dict.fromkeys(traits, 0.0), {})
        if len(traits) < 2:
            return found
        vote = _Vote(list(traits.values()), in_cluster, are_few=sites < FEWEST_TO_OVERRULE)
        for label, role in ((TREATMENT, "treatment"), (OUTCOME, "outcome")):
            column = next(name for its, name in uses(header.question) if its == role)
            entry = header.dictionary.entry(column)
            odds = vote.patterns[label].log_odds
            if label == OUTCOME and header.question.outcome_type != "continuous":
                odds = np.maximum(odds, vote.odds_by_rate())
            for at, site in enumerate(traits):
                if entry.is_checked_at(site_hash(site)):
                    continue
                found.doubts[site] = max(found.doubts[site], float(odds[at] / vote.sure_odds))
                if label == TREATMENT:
                    found.by_policy[site] = float(vote.patterns[label].against_sound[at])
                fault = vote.fault(at, label, sides.get(site))
                if fault and header.question.intake.is_mapped:
                    reason = (
                        f"Column {column!r} {fault}. Check the site's extract and mapping. If its patients "
                        f"truly differ, {add(site_line(column, site))}."
                    )
                    found.findings.append(Finding(site, "faulty", reason))
        return found


def odd_outcomes(traits: Mapping[str, Total]) -> dict[str, bool]:
    """The sites whose outcome runs against the others' or is unrelated, and whether those outvote each.

    It is for a further outcome, of which no site has an effect of its own to settle a doubt.
    """
    if len(traits) < 2:
        return {}
    vote = _Vote(list(traits.values()), 0.0, are_few=True)
    is_reversed = vote.patterns[OUTCOME].log_odds > vote.sure_odds
    # One site's strong pattern must not make the lack of it a fault at the rest.
    usual = np.abs(np.apply_along_axis(median_of_others, 0, vote.patterns[OUTCOME].figures)).max(axis=1)
    is_tried = is_reversed | (usual > _STRONG_CORRELATION)
    faults = (tried and vote.fault(at, OUTCOME, None) for at, tried in enumerate(is_tried))
    found = zip(traits, faults, is_reversed, strict=True)
    return {site: bool(fault) for site, fault, reverses in found if fault or reverses}


@dataclass(frozen=True)
class _Pattern:
    """Each site's figures beside what the other sites lead one to expect. Arrays are (sites, directions)."""

    figures: Floats
    errors: Floats
    is_comparable: Flags
    mirrored_share: float
    together: Floats | float = 0.0
    """The variance of what moves all of a sound site's figures at once."""

    @cached_property
    def _expected(self) -> tuple[Floats, Floats]:
        """The others' mean, drawn to zero where it is faint, and the variance of a sound site about it."""
        variances = self.errors * self.errors + _BETWEEN_SITES * _BETWEEN_SITES
        says = 1 / np.maximum(variances, np.sort(variances, axis=0)[1])  # the largest counts as the second
        pulls = says * self.figures
        precision = total(says, 0) - says
        mean = (total(pulls, 0) - pulls) / precision
        faint = _FAINT * _FAINT
        return mean * (1 - faint / np.maximum(mean * mean * precision, faint)), variances + 1 / precision

    @cached_property
    def weights(self) -> Floats:
        expected, variances = self._expected
        return expected / variances * self.is_comparable

    @cached_property
    def followed(self) -> Floats:
        """The strongest of the others' correlations that each site clearly shares."""
        expected = self._expected[0]
        follows = self.figures * np.sign(expected) > np.maximum(np.abs(expected) / 2, _CLEAR * self.errors)
        return floats((np.abs(expected) * follows).max(axis=1))

    @cached_property
    def against_sound(self) -> Floats:
        """The log likelihood ratio of a mirror."""
        return -2 * total(self.weights * self.figures)

    @cached_property
    def log_odds(self) -> Floats:
        """Of a mirror, against a sound site and against one with no pattern. They count only where the
        reversal is material, and the site follows no direction, since a mirror reverses them all."""
        own = -self.against_sound / 2
        variance = np.maximum(total(np.square(self.weights * self.errors)), 1e-300)
        variance += self.together * self._reach
        usual = total(self.weights * np.apply_along_axis(median_of_others, 0, self.figures))
        is_reversed = (usual > 0) & (-own > self.mirrored_share * usual) & (self.followed == 0)
        return floats(np.minimum(self.against_sound, own * own / variance) * is_reversed)

    @cached_property
    def _reach(self) -> Floats:
        return np.square(total(np.abs(self.weights))) + 1e-300

    @cached_property
    def among_policies(self) -> "_Pattern":
        """If sound sites may differ in kind, and by as much as the others do along each one's pattern."""
        spread = np.zeros(len(self.figures))
        for site in np.flatnonzero(self.log_odds > 0).tolist():
            along, errors = (np.delete(each, site) for each in self._along(site))
            spread[site] = between_sites(along, 1 / (_BEYOND_CHANCE * errors * errors))
        return replace(self, together=self.together + np.square(_BETWEEN_POLICIES) + spread / self._reach)

    def witnesses(self, site: int) -> int:
        """The sites that follow the pattern, and may do so nearly as strongly as this one opposes it."""
        along, errors = self._along(site)
        return int(np.count_nonzero((along > errors) & (along + errors > _NEARLY * abs(along[site]))))

    def is_unrelated(self, site: int) -> bool:
        along, errors = self._along(site)
        expected = self._expected[0][site] * self.is_comparable[site]
        is_faint = along[site] + _CLEAR * errors[site] < total(self.weights[site] * expected) / 2
        return bool(is_faint and np.abs(expected).max() > _STRONG_CORRELATION)

    def _along(self, site: int) -> tuple[Floats, Floats]:
        """Every site's figure along the pattern that is expected of this one, and its standard error."""
        weights = self.weights[site]
        return total(weights * self.figures), np.sqrt(total(np.square(weights * self.errors)))


class _Vote:
    def __init__(self, traits: list[Total], in_cluster: float, *, are_few: bool) -> None:
        self._traits = traits
        self._are_few = are_few
        self.sure_odds = float(log(len(traits) / FALSE_ALARM))
        self._patients = floats([patients_read(each) for each in traits])
        self._known = floats([each.patients[:1] for each in traits])
        correlations, errors, variances = np.array([_correlations(each) for each in traits]).swapaxes(0, 1)
        means = floats([each.sums["directions"] for each in traits]) / self._patients[:, None]
        usual = np.apply_along_axis(median_of_others, 0, means)
        is_comparable = np.abs(means - usual) < _APART * np.sqrt(np.median(variances[:, 0], axis=0))
        is_comparable[:, :PREDICTORS] &= is_comparable[:, PREDICTORS:].all(axis=1, keepdims=True)
        by_clusters = {TREATMENT: _BETWEEN_CLUSTERS * in_cluster / self._patients}
        self.patterns = {
            label: _Pattern(
                correlations[:, label], errors[:, label], is_comparable, share, by_clusters.get(label, 0.0)
            )
            for label, share in _MIRRORED_SHARE.items()
        }

    def odds_by_rate(self) -> Floats:
        """A weak predictor may only fit the sites' own noise, and a reversed event then shows in its rate."""
        rates = floats([each.sums["outcomes"] for each in self._traits]) / self._known
        noise = floats([each.variances["outcomes"] for each in self._traits])
        errors = np.sqrt(self._known / 4 + noise) / self._known
        pattern = _Pattern(rates - 0.5, errors, np.ones(rates.shape, bool), _MIRRORED_SHARE[TREATMENT])
        return pattern.log_odds * (self.patterns[OUTCOME].followed < _STRONG_CORRELATION)

    def fault(self, site: int, label: int, side: Side | None) -> str | None:
        """What the others show of a site's label, if they outvote it.

        Swapped arms look like a contrary policy. The effect tells the two apart, and where sites are many
        it alone does. A site whose effect is against all the others' needs no further witness, and
        has no excuse in its policy.
        """
        if label == TREATMENT and side == "with":
            return None
        pattern = self.patterns[label]
        if label == TREATMENT and side is None and self._are_few:
            pattern = pattern.among_policies
        if pattern.log_odds[site] > self.sure_odds and (self._are_few or label == OUTCOME):
            fault = REVERSED
        elif label == OUTCOME and self._are_few and pattern.is_unrelated(site) and self._is_lopsided(site):
            fault = _UNRELATED
        else:
            return None
        is_dominant = 11 * self._patients[site] >= 10 * total(self._patients)
        return fault if (side == "against" or pattern.witnesses(site) >= 2) and not is_dominant else None

    def _is_lopsided(self, site: int) -> bool:
        """Where the covariates sway neither label, the patients may be of another kind. And a rarer outcome
        has a weaker correlation."""
        sways_treatment, sways_outcome = (
            (np.abs(each.figures[site]) > _CLEAR * each.errors[site]).any() for each in self.patterns.values()
        )
        spreads = floats([each.sums["label squares"][OUTCOME] for each in self._traits]) / self._known[:, 0]
        return bool(sways_treatment and not sways_outcome and 2 * spreads[site] > np.median(spreads))


def _correlations(traits: Total) -> list[Floats]:
    """(labels, directions): the correlations, their standard errors, and the directions' variances."""
    patients = patients_read(traits)
    labelled = np.append(patients, traits.patients[0])[:, None]
    labels, directions = (
        np.maximum(traits.sums[name], np.sqrt(traits.variances[name]) + 1)
        for name in ("label squares", "direction squares")
    )
    squares = labels[:, None] * directions * (labelled / patients)
    errors = np.sqrt(1 / labelled + traits.variances["products"] / squares)
    variances = np.broadcast_to(directions / patients, squares.shape)
    return [np.clip(traits.sums["products"] / np.sqrt(squares), -1.0, 1.0), errors, variances]
