"""A paper's methods section, filled in from one study."""

from collections.abc import Iterator

from msgspec import UNSET

from fedeffect.console.paper.answer import Paper
from fedeffect.console.wording import CONTRIBUTED, plural
from fedeffect.designs.words import DOUBLY_ROBUST, words_of
from fedeffect.study.model import Study
from fedeffect.study.spelling import some_of
from fedeffect.wire.study_api import Status

_FIRST_WITH_NOISE = 3
_FIRST_FROM_TOTALS = 5
_WORKS = {
    "target trial": "Hernán MA, Robins JM. Using big data to emulate a target trial when a randomized trial "
    "is not available. Am J Epidemiol 2016;183:758-64.",
    "calibration": "Schuemie MJ, et al. Empirical confidence interval calibration for population-level "
    "effect estimation studies in observational healthcare data. Proc Natl Acad Sci USA 2018;115:2571-7.",
    "e-value": "VanderWeele TJ, Ding P. Sensitivity analysis in observational research: introducing the "
    "E-value. Ann Intern Med 2017;167:268-74.",
    "bounds": "Chernozhukov V, et al. Long story short: omitted variable bias in causal "
    "machine learning. arXiv:2112.13398.",
}


class References(list[str]):
    """In the order in which they are first cited."""

    def __call__(self, work: str) -> str:
        reference = _WORKS.get(work, work)
        if reference not in self:
            self.append(reference)
        return f"[{self.index(reference) + 1}]"


def methods(paper: Paper, study: Study, cite: References) -> dict[str, str]:
    """Paragraphs, by heading."""
    return {
        "Design and data": " ".join(_design(paper, study, cite)),
        "Estimation": " ".join(_estimation(paper, study, cite)),
        "Uncertainty and bias": " ".join(_uncertainty(paper, study, cite)),
        "Privacy": " ".join(_privacy(paper, study)),
        "Software": (
            f"The analysis used fedeffect (method version {paper.estimate.method}), and can be recomputed "
            f"from the stored summaries; its SHA-256 digest is {paper.publication.digest}."
        ),
    }


def exceptions(status: Status) -> Iterator[str]:
    if missed := status.missed_planning:
        yield f"Every hospital that was asked shaped the models, except {some_of(missed, 20)}."
    if unsealed := status.unsealed:
        yield f"These sites did not seal their sums, so each added its own noise: {some_of(unsealed, 20)}."


def _design(paper: Paper, study: Study, cite: References) -> Iterator[str]:
    estimate = paper.estimate
    kind = "new-user, active-comparator cohort" if study.new_users else "cohort"
    yield f"We emulated a target trial {cite('target trial')} in a {kind} of {paper.setting}."
    if versions := sorted({each.vocabulary for each in (estimate.omop or {}).values() if each.vocabulary}):
        yield f"The hospitals' OMOP vocabulary was {some_of(versions, 20)}."
    used = (paper.publication.extract_dates.get(s.site) for s in estimate.sites if s.status in CONTRIBUTED)
    if dates := sorted(set(filter(None, used))):
        when = f"between {dates[0]} and {dates[-1]}" if len(dates) > 1 else dates[0]
        yield (
            f"The hospitals' tables are dated {when}. Where a hospital stated no date of extraction, that is "
            "when its files last changed or its database was read."
        )
    if releases := sorted({each.release for each in (estimate.omop or {}).values() if each.release}):
        yield f"The tables give their own release as {some_of(releases, 20)}."
    yield "A missing covariate was adjusted for as a value of its own, and nothing was imputed."
    if bounds := estimate.outcome_bounds:
        yield (
            f"Outcomes outside {bounds.low:g} to {bounds.high:g} were set to the nearer bound, which changed "
            f"those of at most {plural(bounds.cut_at_most, 'patient')}."
        )
    if (limit := estimate.rows_per_patient) and not estimate.omop:
        most = plural(limit.most, "record")
        if limit.source == "study":
            yield f"A patient with more than {most} counted for a random sample of so many."
        else:
            yield f"For privacy, no patient counted for more than about {most}."


def _estimation(paper: Paper, study: Study, cite: References) -> Iterator[str]:
    estimate = paper.estimate
    if estimate.method >= _FIRST_FROM_TOTALS or study.design.folder:
        yield from words_of(study).estimation(estimate, cite)
    else:
        yield (
            f"We used cross-fitted doubly robust scores {cite(DOUBLY_ROBUST)}, from models on "
            f"{plural(estimate.features, 'shared feature')}, and assumed no unmeasured confounding."
        )
    if study.fit_cohort is not UNSET and estimate.method < _FIRST_FROM_TOTALS:
        horizon = "" if study.fit_horizon is UNSET else f", for a horizon of {study.fit_horizon:g}"
        wider = f"the patients with {study.fit_cohort}" if study.fit_cohort else "all patients"
        yield f"Where they suited this cohort, the models were those fitted on {wider}{horizon}."
    loss = "Censoring" if study.follow_up else "A missing outcome"
    yield f"{loss} was taken to be ignorable given the covariates, and met by inverse probability weights."
    yield "Each hospital's effect borrowed from similar hospitals through an empirical Bayes model."
    if discordant := sum(site.status == "discordant" for site in estimate.sites):
        yield (
            f"For {plural(discordant, 'hospital')} that disagreed with the rest, the difference uses what "
            "the others imply for the same patients, and its interval spans both readings. The arms and "
            "ratios are those of the agreeing hospitals, so they need not give just that difference."
        )


def _uncertainty(paper: Paper, study: Study, cite: References) -> Iterator[str]:
    estimate = paper.estimate
    clustered = f", clustered by {study.cluster} within each hospital" if study.cluster else ""
    yield f"Confidence intervals are at 95%, from a sandwich variance{clustered}."
    if estimate.method >= _FIRST_FROM_TOTALS:
        yield from words_of(study).allowance()
    if estimate.bias_allowance:
        size = estimate.bias_allowance / estimate.standard_error
        yield f"All allowances for bias in the main difference came to {size:.1f} standard errors."
    if estimate.sensitivity.calibrated:
        yield (
            "Calibrated estimates take an outcome's bias to be one more draw from the distribution of the "
            f"negative controls' {cite('calibration')}; no positive controls were used. The main "
            "difference's interval spans the calibrated one only if the controls show a bias."
        )
    if estimate.sensitivity.e_value is not None:
        yield f"We gauged unmeasured confounding by the E-value {cite('e-value')}."
    if estimate.sensitivity.bounds:
        yield f"We bounded the bias that an omitted variable could cause {cite('bounds')}."


def _privacy(paper: Paper, study: Study) -> Iterator[str]:
    yield "No record left its hospital: each released only summaries, and small counts were suppressed."
    if paper.estimate.opening:
        yield "Hospitals masked their sums, which were opened only as totals with random noise added."
    elif paper.estimate.method >= _FIRST_WITH_NOISE:
        yield "Each hospital added random noise to its sums."
    if paper.estimate.method >= _FIRST_FROM_TOTALS:
        yield "Extreme weights were lowered, to limit what any one patient adds to a sum."
    if paper.estimate.method >= _FIRST_WITH_NOISE:
        yield "The intervals include the noise. Every count is approximate, so counts may not add up exactly."
    if study.noise_factor > 1:
        yield f"The noise had {study.noise_factor} times its least variance."
    yield from exceptions(paper.status)
