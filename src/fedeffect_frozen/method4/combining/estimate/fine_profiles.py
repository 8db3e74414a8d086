"""The effect for patients with given modifiers, from the sums over the shared Fourier features.

The curve over the small effect basis gives the mean effect, the allowance for bias, and how a site departs
from the rest. It also answers where the features cannot: see `Profiles`. The features' Gram matrix comes from
the synthetic patients of `transfer.population`.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace

import numpy as np

from ...combining.estimate.intervals import shrunk_intervals
from ...combining.estimate.pooled_fourier import (
    AT_A_JUMP,
    ROUGHNESS,
    PooledFourierSums,
    modifier_columns,
    relative_variance,
)
from ...combining.estimate.profiles import Profiles
from ...combining.estimate.types import Interval
from ...combining.transfer.curve import fill_unknown
from ...combining.transfer.population import SyntheticPopulation, matching
from ...combining.transfer.spectrum import KernelPosterior, regress
from ...exact.maths import Floats
from ...messages.cohort.encoding import Codes
from ...messages.methods import MEASURED_VARIANCE, ROW_BY_ROW, SITES_OWN_MIX
from ...messages.nuisance.problem import BLANK
from ...messages.score.basis import UNIT
from ...messages.score.modifier_features import REACH, ModifierFeatures
from ...study.conditions import Mask
from ...study.grammar import parse_condition

_GRAM_ROWS = 200_000
"""The synthetic Gram matrix is taken to be as precise as one from so many real patients.
journal/fourier-effects.md measured its error at 3.2%, against 5.8% for 65,536 real ones."""
_OWN_DETAIL = 0.5
"""A site's effect beyond the small basis is taken to differ from the borrowed one by this share of it. It is
an assumption, and was not measured."""
_MOST_FAVOUR = 3.0
"""In the fit for one site, no patient counts more than so many times their share of the network. Without a
cap, a small site's noise took over: journal/fourier-effects.md."""
_CHUNK = 4096  # profiles evaluated at once, which bounds memory

_IntervalsOf = Callable[[Floats, Floats, Floats], list[Interval]]
"""Makes intervals from profiles' centred features, their small basis, and the variance that no feature
expresses."""


@dataclass(frozen=True)
class _Fit:
    population: SyntheticPopulation
    posterior: KernelPosterior
    psi: Floats  # the synthetic patients' small basis
    sinusoids: PooledFourierSums


def refined(
    profiles: Profiles, psi: Floats, codes: Mapping[int, Codes], site: int | None
) -> list[Interval | None]:
    """Each profile's effect. It is None where the features do not apply, or the sums are too few or noisy."""
    network, found = profiles.network, list[Interval | None]([None] * len(psi))
    features = network.request.basis.fourier
    if not features.size or not len(rows := np.flatnonzero(_within_reach(profiles, psi, codes))):
        return found
    sizes = np.array([each.rows for each in network.sums], float)
    weights: Floats = np.where(network.discordant, 0.0, 1.0)
    if site is not None:
        weights = (network.borrowing.low_rank().row(site) * sizes.sum() / sizes).clip(0.0, _MOST_FAVOUR)
    if (fit := _fit(profiles, weights)) is None:
        return found
    reading = _over_network(profiles, fit) if site is None else _at_site(profiles, fit, site)
    omitted = fit.posterior.omitted + AT_A_JUMP * _bending(features, fit.posterior.slope, codes)
    for chunk in np.split(rows, range(_CHUNK, len(rows), _CHUNK)):
        values = features.at({source: code[chunk] for source, code in codes.items()}) - fit.population.mean
        intervals = reading(values, psi[chunk], omitted[chunk])
        for row, interval in zip(chunk, intervals, strict=True):
            found[row] = network.possible(interval)
    return found


def _bending(features: ModifierFeatures, slope: Floats, codes: Mapping[int, Codes]) -> Floats:
    """The fit's second difference across each row's cell, squared and summed over the numbers."""
    cells = [axis.cells(codes[axis.source]) for axis in features.axes]
    bends = np.zeros((len(cells), len(cells[0])))
    for group, part in features.parts():
        table = features.table(group) @ slope[part]
        for place, axis in enumerate(group.numbers):
            along, bent = np.moveaxis(table, place, 0), np.zeros_like(table)
            # The two outermost cells have no neighbour beyond them, and the last holds the blanks.
            np.moveaxis(bent, place, 0)[1:-2] = np.diff(along[:-1], 2, axis=0)
            bends[axis] += bent[tuple(cells[at] for at in group.support)]
    return np.asarray(np.square(bends).sum(axis=0))


def _within_reach(profiles: Profiles, psi: Floats, codes: Mapping[int, Codes]) -> Mask:
    """The profiles to which the features apply.

    They do not to a number beyond the outermost cells, or to a subgroup that the modifiers do not decide.
    """
    request, within = profiles.network.request, np.ones(len(psi), bool)
    for term in request.basis.terms:
        if term.kind == "number":
            within &= (codes[term.source] == BLANK) | (np.abs(codes[term.source]) <= REACH)
    for name, text in request.question.subgroups.items():
        if not set(parse_condition(text).columns()) <= set(request.question.modifiers):
            within &= np.isnan(psi[:, request.basis.subgroup_column(name)])
    return within


def _fit(profiles: Profiles, weights: Floats) -> _Fit | None:
    """The regression on the features, with each site's rows weighted by `weights`."""
    if (sinusoids := PooledFourierSums.of(profiles, weights)) is None:
        return None
    features = profiles.network.request.basis.fourier
    population = matching(features, sinusoids.margins, sinusoids.mix, sinusoids.mix_noise)
    psi, gram = _small_basis(profiles, population), population.gram()
    variance = relative_variance(profiles, psi)
    noise = sinusoids.sampling * population.gram(
        variance / (population.weights @ variance) * profiles.sums.widening
    )
    noise += gram * sinusoids.signal / _GRAM_ROWS + (sinusoids.noise + 1e-5 * noise.max()) * np.eye(len(gram))
    posterior = regress(features, gram, sinusoids.pull, noise, sinusoids.score_variance)
    rough = ROUGHNESS**2 * float(posterior.slope @ gram @ posterior.slope)
    return _Fit(population, replace(posterior, omitted=posterior.omitted + rough), psi, sinusoids)


def _small_basis(profiles: Profiles, population: SyntheticPopulation) -> Floats:
    basis, subgroups = profiles.network.request.basis, len(profiles.network.request.question.subgroups)
    psi = basis.units(population.codes, np.zeros((subgroups, len(population.weights)), bool), {}).T / UNIT
    return np.delete(psi, np.s_[1 : 1 + subgroups], axis=1)


def _product(profiles: Profiles, rows: Floats, factor: Floats) -> Floats:
    """A row at a time, since BLAS rounds a row of a larger product by its place among the others."""
    if not ROW_BY_ROW.applies(profiles.network.request.method):
        return np.asarray(rows @ factor)
    if factor.ndim == 1:
        return np.asarray((rows * factor).sum(axis=1))
    return np.asarray((np.ascontiguousarray(rows)[:, None] @ factor)[:, 0])


def _errors(profiles: Profiles, values: Floats, posterior: KernelPosterior) -> Floats:
    return np.asarray((_product(profiles, values, posterior.covariance) * values).sum(axis=1))


def _rougher(profiles: Profiles, psi: Floats) -> Floats | float:
    """A factor on the posterior's variance, whose prior is the same everywhere. Effects vary as outcomes do.

    About half of that variance's logarithm comes from the prior.
    """
    if not MEASURED_VARIANCE.applies(profiles.network.request.method):
        return 1.0
    filled = fill_unknown(psi, profiles.population)[:, modifier_columns(profiles)]
    return np.sqrt(np.maximum(relative_variance(profiles, filled), 1.0))


def _over_network(profiles: Profiles, fit: _Fit) -> _IntervalsOf:
    def reading(values: Floats, psi: Floats, omitted: Floats) -> list[Interval]:
        variances = _errors(profiles, values, fit.posterior) * _rougher(profiles, psi) + omitted
        gaps = _product(profiles, values, fit.posterior.slope)
        return fit.sinusoids.intervals(profiles, profiles.fits(), psi, gaps, variances)

    return reading


def _at_site(profiles: Profiles, fit: _Fit, site: int) -> _IntervalsOf:
    """The site's own curve over the small basis, plus the detail that the basis cannot express."""
    fits = profiles.fits(site)
    curve = replace(fits.shrunk, omitted=0.0)
    weighted, columns = fit.psi.T * fit.population.weights, modifier_columns(profiles)
    explained = np.linalg.solve(
        weighted @ fit.psi + 1e-6 * np.eye(len(columns)), weighted @ fit.population.values
    ).astype(np.float64)
    detail = fit.population.values @ fit.posterior.slope - fit.psi @ (explained @ fit.posterior.slope)
    unlike = _OWN_DETAIL**2 * float(fit.population.weights @ np.square(detail))
    subgroups = np.s_[1 : 1 + len(profiles.network.request.question.subgroups)]

    def reading(values: Floats, psi: Floats, omitted: Floats) -> list[Interval]:
        is_open, own = np.isnan(psi), fill_unknown(psi, profiles.population_at(site))
        psi[:, subgroups] = np.nan  # the detail holds their steps
        unshown, psi = profiles.unshown(psi), fill_unknown(psi, profiles.population)
        if SITES_OWN_MIX.applies(profiles.network.request.method):
            psi = np.where(is_open, own, psi)
        (effect, error, _), values = curve.at(psi), values - _product(profiles, psi[:, columns], explained)
        errors = np.sqrt(
            error**2 + _errors(profiles, values, fit.posterior) * _rougher(profiles, psi) + omitted + unlike
        )
        effect += _product(profiles, values, fit.posterior.slope)
        return shrunk_intervals(
            effect, errors, profiles.curves[0].at(psi)[2] + unshown, *fits.unshrinking(psi)
        )

    return reading
