"""The effect for each of a reader's profiles, from a study's totals."""

from collections.abc import Mapping, Sequence
from itertools import chain

from fedeffect.combining.estimate.types import Interval
from fedeffect.combining.estimate.unseen import Findings, PredictionError, first_causes, unlike_any_patient
from fedeffect.combining.totals.network import Network
from fedeffect.combining.totals.profiles import Profiles
from fedeffect.combining.totals.sites import site_entries
from fedeffect.exact.message import Message
from fedeffect.messages.cohort.encoding import Codes
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.sums import Total
from fedeffect.study.spelling import unknown
from fedeffect.study.table import Table


def predicted(
    request: Message,
    summaries: Mapping[str, Message],
    totals: Sequence[Total],
    profiles: Table,
    site: str | None,
) -> list[Interval | str]:
    """A profile for which the study has no effect gets a sentence that says why."""
    asked = PooledScore.read(request)
    try:
        codes = asked.basis.codes(profiles)
    except ValueError as error:
        raise PredictionError(str(error)) from error
    network = Network.of(asked, summaries, totals)
    if site is not None and site not in network.sites:
        raise PredictionError(unknown("contributing site", site, network.sites))
    entry = next((each for each in site_entries(network, ()) if each.site == site), None)
    function = Profiles.of(network)
    findings = unlike_any_patient(asked, profiles, [network.rows_of(each) for each in network.sites])
    if function is None:
        overall = (entry.effect or entry.borrowed) if entry else network.headline
        assert overall is not None
        effects = [overall] * profiles.rows
    else:
        effects = function.at_site(codes, entry) if entry else function.at(codes)
        findings = chain(findings, _unseen_levels(function, codes))
    causes = first_causes(profiles.rows, findings)
    return [cause or effect for cause, effect in zip(causes, effects, strict=True)]


def _unseen_levels(function: Profiles, codes: Mapping[int, Codes]) -> Findings:
    for source in function.features.sources:
        name = function.network.request.question.covariates[source]
        cause = f"Column {name!r} has a value that next to nobody in the study had."
        yield ~function.seen(source, codes[source]), cause
