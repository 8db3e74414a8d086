"""The columns that sites have in other units or codes than the network's."""

from collections.abc import Iterable, Iterator
from itertools import compress

from fedeffect.combining.estimate.types import Diagnostic
from fedeffect.combining.totals.network import Network
from fedeffect.dictionary.lines import add, site_line
from fedeffect.messages.pooled import MISCODED
from fedeffect.study.derived import sources
from fedeffect.study.other_outcomes import columns_of, only_for_other_outcomes, other_outcomes
from fedeffect.study.roles import formulas
from fedeffect.study.spelling import some_of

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
    miscodings = network.agreement.miscodings
    for number, other in enumerate(other_outcomes(question), 1):
        by_itself = compress(
            network.sites, network.lacks[:, len(question.subgroups) + number - 1] == MISCODED
        )
        if sites := sorted({*by_itself, *miscodings.suspects.get(number, ())}):
            columns = sources(columns_of(other), formulas(question))
            columns = columns & only_for_other_outcomes(question) or columns
            lines = [site_line(column, site) for site in sites for column in sorted(columns)]
            where = some_of(map(repr, sites), _MOST_NAMED)
            finding = f"leaves out {where}, where it seems to be coded unlike the other sites'"
            if number in miscodings.withheld:
                finding = f"has no estimate, since it seems to be coded unlike the other sites' at {where}"
            yield (
                f"The outcome {other.text!r} {finding}. Check the extract and mapping. If the patients "
                f"truly differ, {add(*lines[:_MOST_NAMED])}."
            )
