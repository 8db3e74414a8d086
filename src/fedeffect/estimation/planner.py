"""The order of a study's rounds: Profile, then those that the nuisance models ask for, then Score.

A study with proxies has a Bridge round before Score.
"""

from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from fedeffect.estimation import nuisance
from fedeffect.estimation.cohort.consensus import Columns
from fedeffect.estimation.cohort.conventions import Convention, agree_conventions
from fedeffect.estimation.cohort.direction import site_mark
from fedeffect.estimation.cohort.encoded import problem
from fedeffect.estimation.cohort.opposition import opposed_sites
from fedeffect.estimation.cohort.profile import read_profile
from fedeffect.estimation.cohort.registered import Registered
from fedeffect.estimation.methods import METHOD
from fedeffect.estimation.nuisance.certainty import sure_models
from fedeffect.estimation.protocol import Step
from fedeffect.estimation.proximal import bridge_round
from fedeffect.estimation.proximal.terms import plan_kinds
from fedeffect.estimation.request import Header, header_of
from fedeffect.estimation.score.basis_plan import plan_basis
from fedeffect.exact.message import Message
from fedeffect.study.model import Question, StudyError


class _Standing(msgspec.Struct, frozen=True):
    """The first step's memo: what the standing profiles give. A coordinator may renew it before the next."""

    conventions: tuple[Convention, ...]
    columns: Columns | None


def first_step(question: Question, registered: Registered | None = None, dry_run: bool = False) -> Step:
    """Raises StudyError if the sites' codings conflict."""
    registered = (registered or Registered()).chosen_by(question)
    standing = _Standing(agree_conventions(question, registered), registered.columns(question))
    counts_only = dry_run or standing.columns is not None
    header = Header("profile", question, standing.conventions, counts_only=counts_only, dry_run=dry_run)
    return Step("profile", header.request(), memo=Message(msgspec.to_builtins(standing)))


def next_step(step: Step, summaries: Mapping[str, Message]) -> Step:
    """Any of the sites asked may be missing from `summaries`, or all of them."""
    if step.final:
        raise ValueError("No round follows the Score round.")
    header = header_of(step.request)
    if header.step == "bridge":
        return _score(header, bridge_round.pooled(step.request, summaries))
    if header.encoding is not None:
        header = replace(header, sure=header.sure or sure_models(step.request, step.memo))
        header = replace(header, opposed=header.opposed | opposed_sites(step.request, summaries))
        summaries = {site: each for site, each in summaries.items() if site_mark(site) not in header.opposed}
        return _step(header, nuisance.advance(step.request, step.memo, summaries))
    return begin(*profiled(step, summaries))


def profiled(step: Step, summaries: Mapping[str, Message]) -> tuple[Header, dict[str, int]]:
    """What the Profile round adds to the header, and the size of each cohort that it heard of."""
    header = header_of(step.request)
    standing, question = msgspec.convert(step.memo.meta, _Standing), header.question
    profiles = [read_profile(summaries[site]) for site in sorted(summaries)]
    sizes = {site: profile.rows for site, profile in zip(sorted(summaries), profiles, strict=True)}
    if header.counts_only and not standing.columns:
        raise StudyError("A site's table changed as the study began. Submit it again.")
    columns = standing.columns or Columns.of_cohort(question, profiles)
    encoding = columns.encoding(question, profiles)
    header = replace(
        header, conventions=standing.conventions, counts_only=False, encoding=encoding, gaps=columns.gaps
    )
    header = replace(header, basis=plan_basis(question, encoding, list(sizes.values())))
    header = replace(header, bridge_kinds=plan_kinds(header.question, encoding, list(sizes.values())))
    return header, sizes


def begin(header: Header, sizes: Mapping[str, int]) -> Step:
    assert header.encoding is not None
    return _step(header, nuisance.begin(problem(header.question, header.encoding), sizes))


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
