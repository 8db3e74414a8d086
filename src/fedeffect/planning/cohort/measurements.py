"""Chooses the measurements whose latest values join the covariates of a study of OMOP tables."""

import dataclasses
from collections import Counter
from collections.abc import Mapping

from fedeffect.exact.message import Message
from fedeffect.messages.cohort import provenance
from fedeffect.messages.cohort.description import Description, Kind
from fedeffect.messages.cohort.profile_summary import Profile
from fedeffect.study.model import Question

MOST_MEASUREMENTS = 24
LEAST_SHARE = 0.05
"""Of the network's cohort, who must have a value in that unit. Both are judgements."""

Unheard = list[tuple[int, tuple[Description, ...]]]
"""The rows and the described columns of each site that sent no profile."""


def with_common_measurements(
    question: Question, profiles: Mapping[str, Profile], summaries: Mapping[str, Message], unheard: Unheard
) -> tuple[Question, dict[str, Profile], Unheard]:
    """The question with more covariates, and profiles that describe just those."""
    own = len(question.covariates)
    offers = slice(own, own + provenance.OFFERED_MEASUREMENTS)  # the design's columns follow them
    described = {}
    patients = Counter[str]()
    for site, profile in profiles.items():
        described[site] = dict(
            zip(provenance.offered(summaries[site]), profile.covariates[offers], strict=True)
        )
        for name, column in described[site].items():
            if column.numeric and name not in question.covariates:
                patients[name] += profile.rows * column.filled // column.patients
    least = LEAST_SHARE * sum(profile.rows for profile in profiles.values())
    commonest = sorted(patients, key=lambda name: (-patients[name], name))[:MOST_MEASUREMENTS]
    chosen = sorted(name for name in commonest if patients[name] >= least)

    def narrowed(site: str, profile: Profile) -> Profile:
        sampled = profile.outcome.patients
        further = (described[site].get(name, Description(Kind.BLANK, sampled, sampled)) for name in chosen)
        columns = *profile.covariates[:own], *further, *profile.covariates[offers.stop :]
        return dataclasses.replace(profile, covariates=columns)

    widened = provenance.with_measurements(question, chosen)
    unheard = [
        (rows, (*columns[:own], *[Description(Kind.BLANK, rows, 1)] * len(chosen), *columns[own:]))
        for rows, columns in unheard
    ]
    return widened, {site: narrowed(site, profile) for site, profile in profiles.items()}, unheard
