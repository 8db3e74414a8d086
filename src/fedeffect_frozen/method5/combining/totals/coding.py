"""The covariates that sites have in other units or codes than the network's."""

from collections.abc import Iterable

from ...combining.estimate.types import Diagnostic
from ...combining.totals.network import Network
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
