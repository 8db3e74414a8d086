"""True effects, as sums over the generated patients, so that chunks and sites merge by addition.

A true effect is the mean of mu1 - mu0 over the rows that were generated, where mu_a is a patient's expected
outcome under arm a. It is conditional on those patients and free of outcome noise.
"""

from __future__ import annotations

import math
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import astuple, dataclass
from typing import Any

import numpy as np

from fedeffect.synth.model import Array, PatientChunk, Site, World
from fedeffect.synth.study import Condition, Study, holds

FORMAT_VERSION = 1


@dataclass(frozen=True)
class Sums:
    """Totals over a group of patients, from which each of its estimands follows."""

    rows: int = 0
    rows_treated: int = 0
    control: float = 0.0
    treated: float = 0.0
    gain_of_treated: float = 0.0
    overlap_weight: float = 0.0
    gain_in_overlap: float = 0.0
    score: float = 0.0
    score_squared: float = 0.0

    def __add__(self, other: Sums) -> Sums:
        return Sums(*(mine + theirs for mine, theirs in zip(astuple(self), astuple(other), strict=True)))

    @property
    def effect(self) -> float:
        return (self.treated - self.control) / self.rows

    @property
    def oracle(self) -> float:
        """The doubly robust estimate of one who knows the true models and sees unspoilt, uncensored rows."""
        return self.score / self.rows

    @property
    def oracle_error(self) -> float:
        """The oracle's standard error for independent rows: sampling alone."""
        return math.sqrt(max(self.score_squared / self.rows - self.oracle**2, 0.0) / self.rows)

    def document(self) -> dict[str, float | None]:
        return {
            "rows": self.rows,
            "effect": _ratio(self.treated - self.control, self.rows),
            "treated": _ratio(self.treated, self.rows),
            "control": _ratio(self.control, self.rows),
            "effect_on_treated": _ratio(self.gain_of_treated, self.rows_treated),
            "effect_in_overlap": _ratio(self.gain_in_overlap, self.overlap_weight),
        }


def _ratio(total: float, weight: float) -> float | None:
    return total / weight if weight else None


@dataclass(frozen=True)
class SiteTruth:
    """One site's part of a study's truth. ``profiles`` holds its effect at each of the study's profiles."""

    cohort: Sums
    subgroups: Mapping[str, Sums]
    profiles: tuple[float, ...]

    def __add__(self, other: SiteTruth) -> SiteTruth:
        subgroups = {name: sums + other.subgroups[name] for name, sums in self.subgroups.items()}
        return SiteTruth(self.cohort + other.cohort, subgroups, self.profiles)


@dataclass(frozen=True)
class Truth:
    """A study's true effects over some sites. ``a | b`` joins the truths of different sites."""

    study: Study
    sites: Mapping[str, SiteTruth]

    def __or__(self, other: Truth) -> Truth:
        return Truth(self.study, dict(sorted({**self.sites, **other.sites}.items())))

    def over(self, sites: Iterable[str]) -> Truth:
        """The truth for the patients of these sites alone, such as those that contributed."""
        return Truth(self.study, {name: self.sites[name] for name in sites})

    @property
    def network(self) -> Sums:
        return sum((site.cohort for site in self.sites.values()), Sums())

    @property
    def effect(self) -> float:
        return self.network.effect

    @property
    def subgroups(self) -> dict[str, Sums]:
        sites = self.sites.values()
        return {name: sum((site.subgroups[name] for site in sites), Sums()) for name in self.study.subgroups}

    @property
    def profiles(self) -> list[float]:
        """The effect at each profile, with sites weighted by their cohorts."""
        sites = self.sites.values()
        effects, weights = [site.profiles for site in sites], [site.cohort.rows for site in sites]
        return np.average(effects, axis=0, weights=weights).tolist() if self.study.profiles else []

    def document(self) -> dict[str, Any]:
        """The content of truth.json."""
        return {
            "format": FORMAT_VERSION,
            **self.network.document(),
            "sites": {name: site.cohort.document() for name, site in self.sites.items()},
            "subgroups": {name: sums.document() for name, sums in self.subgroups.items()},
            "profiles": [
                {"modifiers": dict(profile), "effect": effect}
                for profile, effect in zip(self.study.profiles, self.profiles, strict=True)
            ],
        }


@dataclass(frozen=True)
class RowTruth:
    """What no analyst sees about each row. ``score`` is the oracle's doubly robust score."""

    in_cohort: Array
    propensity: Array
    control: Array
    treated: Array
    score: Array


def arm_means(rows: PatientChunk, study: Study) -> tuple[Array, Array]:
    """Each row's expected outcome under control and under treatment."""
    mean = f"{study.outcome}.mean"
    rows[mean]  # Computed once here, whatever the treatment does not affect is shared by both arms.
    control, treated = (rows.given({study.treatment: arm})[mean].astype(np.float64) for arm in (0, 1))
    return control, treated


def row_truth(rows: PatientChunk, study: Study) -> RowTruth:
    """The score is mu1 - mu0 + (A - e) (Y - mu_A) / (e (1 - e)), unless the world has its own."""
    control, treated = arm_means(rows, study)
    propensity = rows[f"{study.treatment}.propensity"].astype(np.float64)
    if f"{study.outcome}.score" in rows.world.variables:
        score = rows[f"{study.outcome}.score"].astype(np.float64)
    else:
        residual = rows[study.outcome] - rows[f"{study.outcome}.mean"]
        score = treated - control + residual / np.where(rows[study.treatment], propensity, propensity - 1)
    return RowTruth(_in_cohort(rows, study), propensity, control, treated, score)


def chunk_truths(rows: PatientChunk, studies: Iterable[Study]) -> Iterator[SiteTruth]:
    """Studies of one treatment and outcome share their terms, and those of one cohort their groups."""
    terms: dict[tuple[str, str], Array] = {}
    groups: dict[tuple[Condition, ...], Array] = {}
    for study in studies:
        pair, rules = (study.treatment, study.outcome), (study.cohort, *study.subgroups.values())
        if pair not in terms:
            terms[pair] = _terms(rows, study)
        if rules not in groups:
            cohort = _in_cohort(rows, study)
            groups[rules] = np.array([cohort & holds(rule, rows) for rule in rules], np.float64)
        whole, *parts = (
            Sums(int(count), int(treated), *rest)
            for count, treated, *rest in (groups[rules] @ terms[pair].T).tolist()
        )
        subgroups = dict(zip(study.subgroups, parts, strict=True))
        yield SiteTruth(whole, subgroups, _profile_effects(rows.world, rows.site, study))


def _in_cohort(rows: PatientChunk, study: Study) -> Array:
    return holds(study.cohort, rows) & rows["eligible"]


def _terms(rows: PatientChunk, study: Study) -> Array:
    """What each row adds to each field of `Sums`, in the fields' order."""
    truth = row_truth(rows, study)
    arm, gain = rows[study.treatment], truth.treated - truth.control
    overlap = truth.propensity * (1 - truth.propensity)
    effects = [truth.control, truth.treated, arm * gain, overlap, overlap * gain]
    return np.stack([rows.constant(1), arm, *effects, truth.score, truth.score**2])


def _profile_effects(world: World, site: Site, study: Study) -> tuple[float, ...]:
    if not study.profiles:
        return ()
    values = {name: [profile[name] for profile in study.profiles] for name in study.modifiers}
    control, treated = arm_means(PatientChunk(world, site, 0, len(study.profiles)).given(values), study)
    return tuple((treated - control).tolist())
