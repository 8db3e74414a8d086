"""The order of a study's rounds: Profile, then those that the nuisance models ask for, then Score.

A study with proxies has a Bridge round before Score.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from fedeffect.estimation import nuisance
from fedeffect.estimation.cohort.consensus import agree, without_fillers
from fedeffect.estimation.cohort.conventions import agree_conventions
from fedeffect.estimation.cohort.encoded import problem
from fedeffect.estimation.cohort.profile import read_profile
from fedeffect.estimation.cohort.standing import Descriptions
from fedeffect.estimation.gaps import gaps_to_measure
from fedeffect.estimation.methods import METHOD
from fedeffect.estimation.protocol import Step
from fedeffect.estimation.proximal import bridge_round
from fedeffect.estimation.proximal.terms import plan_kinds
from fedeffect.estimation.request import Header, header_of
from fedeffect.estimation.score.basis_plan import plan_basis
from fedeffect.exact.message import Message
from fedeffect.study.model import Question


def first_step(question: Question, registered: Mapping[str, Descriptions] | None = None) -> Step:
    """`registered` is from each site's standing profile. Raises StudyError if the sites' codings conflict."""
    return Step(
        "profile", Header("profile", question, agree_conventions(question, registered or {})).request()
    )


def next_step(step: Step, summaries: Mapping[str, Message]) -> Step:
    """Any of the sites asked may be missing from `summaries`, or all of them."""
    if step.final:
        raise ValueError("No round follows the Score round.")
    header = header_of(step.request)
    if header.step == "bridge":
        return _score(header, bridge_round.pooled(step.request, summaries))
    if header.encoding is not None:
        return _step(header, nuisance.advance(step.request, step.memo, summaries))
    profiles = without_fillers({site: read_profile(summaries[site]) for site in sorted(summaries)})
    sizes = {site: profile.rows for site, profile in profiles.items()}
    encoding = agree(header.question, sorted(profiles.values(), key=lambda profile: -profile.rows))
    header = replace(
        header, encoding=encoding, basis=plan_basis(header.question, encoding, list(sizes.values()))
    )
    header = replace(header, gaps=gaps_to_measure(list(profiles.values()), len(header.question.covariates)))
    header = replace(header, bridge_kinds=plan_kinds(header.question, encoding, list(sizes.values())))
    return _step(header, nuisance.begin(problem(header.question, encoding), sizes))


def _step(header: Header, models: nuisance.Round | nuisance.Shared) -> Step:
    if isinstance(models, nuisance.Round):
        return Step(
            models.name, replace(header, step=models.name).request(models.request), models.asked, models.memo
        )
    header = replace(header, features=models.features)
    if header.question.proxies:
        return Step("bridge", replace(header, step="bridge").request(models.message))
    return _score(header, models.message)


def _score(header: Header, models: Message) -> Step:
    return Step("score", replace(header, step="score", method=METHOD).request(models), final=True)
