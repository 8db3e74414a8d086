"""The convention by which a site can tell that one outcome for all its patients comes from a filler."""

from collections.abc import Iterator
from statistics import median_low

from fedeffect.exact.maths import coarse
from fedeffect.messages.cohort.description import PROBABILITIES, Description, Kind
from fedeffect.messages.cohort.fillers import Varied
from fedeffect.planning.cohort.bound import mostly_holds
from fedeffect.planning.cohort.registered import RegisteredSites
from fedeffect.study.conditions import Not
from fedeffect.study.model import Question
from fedeffect.study.roles import condition_of, uses

_OFTEN_CENSORED = 0.15
"""Where half the sites censor under this share, another may truly see every event. A judgement."""


def agree_varied(question: Question, registered: RegisteredSites, most_voters: int) -> Iterator[Varied]:
    """It does not depend on whether a site is at fault now, since one may come back with another table."""
    sites = [*registered.sites.values()][:most_voters]
    columns = sorted(column for role, column in uses(question) if role == "outcome")

    def is_usual(votes: Iterator[bool]) -> bool:
        return 2 * sum(votes) >= max(len(sites), 1)

    unusual: tuple[float, ...] = ()
    if question.outcome_type != "continuous":
        event = condition_of(question, question.outcome)
        profiles = [site.profiles(event.columns()) for site in sites]
        opposites = {0.0: event, 1.0: Not(event)}
        unusual = tuple(
            answer
            for answer, opposite in opposites.items()
            if 2 * sum(mostly_holds(opposite, each) for each in profiles) > len(sites)  # risks truly differ
        )
    measured = tuple(name for name in columns if is_usual(_is_spread(s.description(name)) for s in sites))
    flags = [site.description(columns[0]) for site in sites if len(columns) == 1]
    noes = [each.share("0") for each in flags if each and each.kind == Kind.FLAG and 0 < each.share("0") < 1]
    least_noes = float(coarse(min(noes), 4)) if noes and 2 * len(noes) >= len(sites) else None
    if question.follow_up and least_noes and median_low(noes) < _OFTEN_CENSORED:
        least_noes = None
    if columns and (unusual or measured or least_noes):
        yield Varied(columns[0], unusual, measured, least_noes)


def _is_spread(site: Description | None) -> bool:
    """Whether it is a number of which no one value is that of most patients."""
    if site is None or site.kind != Kind.NUMBER:
        return False
    if site.levels:
        return max(map(site.share, site.levels)) < 0.5
    at_median = PROBABILITIES[site.quantiles == site.centre]
    return bool(at_median[-1] - at_median[0] < 0.5)
