"""The columns that sites have in other units or codes than the network's."""

from collections.abc import Iterable, Iterator
from itertools import compress

from ...combining.estimate.types import Diagnostic
from ...combining.totals.network import Network
from ...dictionary.lines import add, site_line
from ...messages.pooled import MISCODED
from ...study.derived import sources
from ...study.other_outcomes import columns_of, only_for_other_outcomes, other_outcomes
from ...study.roles import formulas
from ...study.spelling import some_of

_MOST_NAMED = 5


def odd_covariates(network: Network, sites: Iterable[str]) -> dict[str, list[str]]:
    """Each such covariate, with its sites."""
    covariates = network.request.question.covariates
    odd: dict[str, list[str]] = {}
    for site in sites:
        for place in network.summaries[site].arrays["odd"].nonzero()[0]:
            odd.setdefault(covariates[place], []).append(site)
    return odd


def coding_check(network: Network, sites: Iterable[str]) -> Diagnostic:
    odd = odd_covariates(network, sites)
    places = [f"column {name!r} at {site!r}" for name in odd for site in odd[name]]
    if not places:
        sentence = "No column seems to be in other units or codes than the network's."
        return Diagnostic("coding", 0.0, "pass", sentence)
    where = some_of(places, _MOST_NAMED)
    sentence = f"There are other units or codes than the network's in {where}. Check the mapping."
    return Diagnostic("coding", float(len(places)), "fail", sentence)


def miscoded_outcomes(network: Network) -> Iterator[str]:
    """A warning for each secondary outcome that leaves sites out for their coding of it."""
    question = network.request.question
    for place, other in enumerate(other_outcomes(question), len(question.subgroups)):
        if sites := [*compress(network.sites, network.lacks[:, place] == MISCODED)]:
            columns = sources(columns_of(other), formulas(question)) & only_for_other_outcomes(question)
            lines = [site_line(column, site) for site in sites for column in sorted(columns)]
            yield (
                f"The outcome {other.text!r} leaves out {some_of(map(repr, sites), _MOST_NAMED)}, where it "
                "seems to be coded unlike the other sites'. Check the extract and mapping. If the patients "
                f"truly differ, {add(*lines[:_MOST_NAMED])}."
            )
