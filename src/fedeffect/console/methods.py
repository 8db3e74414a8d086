"""A paragraph for a paper's methods section, filled in from one study."""

from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING

from msgspec import UNSET

from fedeffect.console.wording import CONTRIBUTED, MEASURES, POPULATIONS, on_treatment, plural
from fedeffect.study.model import Study
from fedeffect.study.omop.wording import design_in_words
from fedeffect.study.spelling import some_of
from fedeffect.wire.shown import Publication

if TYPE_CHECKING:
    from fedeffect.combining.estimate.types import Estimate


def methods(
    study: Study, estimate: "Estimate", publication: Publication, missed_planning: Sequence[str]
) -> str:
    return " ".join(
        [
            *_question(study, estimate),
            *_estimator(study, estimate),
            *who_shaped(missed_planning),
            *_record(estimate, publication),
        ]
    )


def who_shaped(missed_planning: Sequence[str]) -> Iterator[str]:
    if missed_planning:
        yield f"Every hospital that was asked shaped the models, except {some_of(missed_planning, 20)}."


def _question(study: Study, estimate: "Estimate") -> Iterator[str]:
    contributed = sum(site.status in CONTRIBUTED for site in estimate.sites)
    horizon = f" at {study.follow_up.time} = {study.follow_up.horizon:g}" if study.follow_up else ""
    cohort = f" with {study.cohort}" if study.cohort else ""
    whose = "network's" if study.sites is UNSET else "study's"
    yield (
        f"We estimated the average effect of treatment ({study.treatment}) on the outcome ({study.outcome}), "
        f"as a {MEASURES[study.outcome_type]}{horizon}, in {plural(estimate.rows, 'patient record')}{cohort} "
        f"at {contributed:,} of the {whose} {plural(len(estimate.sites), 'hospital')}."
    )
    if study.estimand:
        yield f"The estimand was the effect {POPULATIONS[study.estimand]} ({study.estimand.upper()})."
    if study.trim:
        yield f"We left out patients whose propensity was outside {study.trim[0]:g} to {study.trim[1]:g}."
    if study.is_omop:
        yield from design_in_words(study)
    if study.sites is not UNSET:
        yield (
            f"We chose only {some_of(study.sites.only, 20)} from the network."
            if study.sites.only
            else f"We chose to leave out {some_of(study.sites.exclude, 20)}."
        )
    if study.derived:
        defined = (f"{name} as {formula}" for name, formula in study.derived.items())
        yield f"Each hospital derived {some_of(defined, 20, '; ')}."
    if bounds := estimate.outcome_bounds:
        yield (
            f"Outcomes outside {bounds.low:g} to {bounds.high:g} were set to the nearer bound, which changed "
            f"those of at most {plural(bounds.cut_at_most, 'patient')}."
        )
    if study.cluster:
        yield f"Standard errors allow for clustering by {study.cluster} within each hospital."
    yield "No record left its hospital: each released only summaries of a fixed size."
    if study.follow_up:
        yield "Censored records were kept, and weighted by their probability of remaining under observation."
        if window := study.follow_up.on_treatment:
            yield f"Follow-up was on treatment: it was censored {on_treatment(window)}."
        if study.follow_up.competing:
            yield f"The competing event was {study.follow_up.competing}."
        if study.follow_up.landmark is not None:
            yield f"Follow-up began at a landmark of {study.follow_up.landmark:g}."


def _estimator(study: Study, estimate: "Estimate") -> Iterator[str]:
    adjusted = f"{plural(len(study.covariates), 'covariate')} ({some_of(study.covariates, 20)})"
    adjusted = adjusted if study.covariates else "no covariates"
    if study.is_omop:
        adjusted += " and the latest values of any common measurements"
    if estimate.history:
        adjusted += (
            ", and for the patients' histories, by their number of coded concepts and the score of a "
            f"large-scale propensity model (a lasso, which kept {plural(estimate.history.selected, 'flag')})"
        )
    if study.proxies:
        yield (
            f"To allow for an unmeasured confounder we used doubly robust proximal inference, with "
            f"{', '.join(study.proxies.treatment)} as treatment proxies and "
            f"{', '.join(study.proxies.outcome)} as outcome proxies, adjusting for {adjusted}."
        )
    elif estimate.estimand:
        yield from _from_totals(study, adjusted)
    else:
        yield (
            f"We used cross-fitted doubly robust scores, adjusting for {adjusted}, "
            "and assumed no unmeasured confounding."
        )
    yield f"The models were fitted across hospitals on {plural(estimate.features, 'shared feature')}."
    if study.fit_cohort is not UNSET and not estimate.estimand:  # by release 0.4.0 or earlier
        horizon = "" if study.fit_horizon is UNSET else f", for a horizon of {study.fit_horizon:g}"
        wider = f"the patients with {study.fit_cohort}" if study.fit_cohort else "all patients"
        yield f"Where they suited this cohort, the models were those fitted on {wider}{horizon}."
    if study.noise_factor > 1:
        yield f"The hospitals' noise had {study.noise_factor} times its least variance."
    varying = f" by {', '.join(study.modifiers)}" if study.modifiers else ""
    yield f"Each hospital's effect{varying} borrowed from similar hospitals through an empirical-Bayes model."
    if discordant := sum(site.status == "discordant" for site in estimate.sites):
        yield (
            f"For {plural(discordant, 'hospital')} that disagreed with the rest, the estimate uses what the "
            "others imply for the same patients, and its interval spans both readings."
        )
    yield "Intervals are at 95%" + (
        ", and allow for the models' remaining bias." if estimate.bias_allowance else "."
    )


def _from_totals(study: Study, adjusted: str) -> Iterator[str]:
    yield (
        f"We used doubly robust scores with propensity weights, adjusting for {adjusted}, and assumed no "
        "unmeasured confounding."
    )
    if study.covariates and study.features != 0:
        yield "The weights were then adjusted to balance random Fourier features of the covariates."
    if study.follow_up:
        yield "The hazard ratio is marginal and cause-specific, up to the horizon, with a robust variance."
    if study.secondary_outcomes:
        yield (
            f"We estimated {plural(len(study.secondary_outcomes), 'secondary outcome')} "
            f"({some_of(study.secondary_outcomes, 20)}) with the same weights, and no outcome model."
        )
    yield "Sums were added over hospitals and given noise to protect patients, which the intervals allow for."


def _record(estimate: "Estimate", publication: Publication) -> Iterator[str]:
    if versions := sorted({each.vocabulary for each in (estimate.omop or {}).values() if each.vocabulary}):
        yield f"The hospitals' OMOP vocabulary was {some_of(versions, 20)}."
    if dates := _extract_dates(estimate, publication):
        yield f"The hospitals' tables were extracted {dates}."
    yield (
        f"The analysis used fedeffect (method version {estimate.method}), and can be recomputed from the "
        f"stored summaries; its SHA-256 digest is {publication.digest}."
    )


def _extract_dates(estimate: "Estimate", publication: Publication) -> str:
    used = (publication.extract_dates.get(s.site) for s in estimate.sites if s.status in CONTRIBUTED)
    dates = sorted(set(filter(None, used)))
    if len(dates) > 1:
        return f"between {dates[0]} and {dates[-1]}"
    return f"on {dates[0]}" if dates else ""
