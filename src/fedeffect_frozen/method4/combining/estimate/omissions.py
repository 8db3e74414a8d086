"""Which contributing sites each part of a result leaves out, so that none is dropped in silence."""

from collections.abc import Callable, Iterator, Sequence

from ...combining.estimate.contributors import Contributors
from ...combining.estimate.types import Omission
from ...combining.sums.types import BasisSums, SiteSums
from ...messages.methods import SITES_TRAITS

Has = Callable[[SiteSums], bool]


def omissions(network: Contributors) -> tuple[Omission, ...]:
    found = (Omission(part, network.without(has)) for part, has in _parts(network))
    return tuple(omission for omission in found if omission.sites)


def holds_much(network: Contributors, sites: Sequence[str]) -> bool:
    """Whether these sites hold over a fifth of the patients, too many for a part to leave out unremarked."""
    named = set(sites)
    rows = sum(site.rows for name, site in zip(network.names, network.sums, strict=True) if name in named)
    return 5 * rows > network.everyone.rows


def _parts(network: Contributors) -> Iterator[tuple[str, Has]]:
    """Each part by its path in the result, with the test of whether a site is in it."""
    request, question = network.request, network.request.question
    for name in sorted(question.subgroups):
        yield f"subgroups.{name}", _in_subgroup(name)
    for name in question.modifiers:
        yield f"modifiers.{name}", _describes(network, name)
    for name in question.negative_controls:
        yield f"negative_controls.{name}", _has_control(name)
    if not question.proxies:
        yield "estimands.treated", lambda site: site.treated is not None
        yield "estimands.overlap", lambda site: site.overlap is not None
        yield "sensitivity", lambda site: site.sensitivity is not None
    if request.times:
        yield "survival.curve", lambda site: site.curve is not None
        yield "survival.restricted_mean", lambda site: site.restricted_mean is not None
        yield "survival.time_lost", lambda site: site.time_lost is not None
    yield "balance", lambda site: site.checks.balance is not None and site.checks.support is not None
    yield "overlap", lambda site: site.checks.histogram is not None
    if question.covariates:
        yield "table_one", lambda site: site.baseline is not None
    for index, name in enumerate(question.covariates):
        yield f"table_one.{name}", _is_comparable(index)


def _is_comparable(index: int) -> Has:
    """Whether a site is in a covariate's lines.

    One in no line passes, as it is listed for the whole table.
    """
    return lambda site: site.baseline is None or bool(site.baseline.comparable[index])


def _in_subgroup(name: str) -> Has:
    return lambda site: site.subgroups[name] is not None


def _has_control(name: str) -> Has:
    return lambda site: site.controls[name] is not None


def _describes(network: Contributors, modifier: str) -> Has:
    """Whether the site says how the effect varies with the modifier.

    One that has a single level does so only beside sites that have another, as with a hospital's own trait.
    """
    request = network.request
    index = request.question.covariates.index(modifier)
    terms = enumerate(request.basis.terms, 1)
    columns = [column for column, term in terms if term.kind in ("number", "level") and term.source == index]

    def sent(site: SiteSums) -> BasisSums | None:
        basis, lacks = site.basis, site.lack and modifier in site.lack.columns
        return None if basis is None or basis.gram is None or lacks else basis

    def is_constant(basis: BasisSums) -> bool:
        return bool(columns) and {*columns}.issubset(basis.levelled)

    constant = [basis for basis in map(sent, network.sums) if basis and is_constant(basis)]
    levels = {tuple(2 * basis.mix[columns] > basis.mix[0]) for basis in constant}
    are_compared = len(levels) > 1 and SITES_TRAITS.applies(request.method)
    return lambda site: (basis := sent(site)) is not None and (are_compared or not is_constant(basis))
