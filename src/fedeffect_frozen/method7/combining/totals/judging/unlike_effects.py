"""Finds the sites whose effect is unlike the others', once all that could explain a gap is allowed for.

`discordance.py` has the test for a network that can outvote a site, and `outlying.py` for one that cannot.
"""

from collections.abc import Mapping, Sequence
from functools import partial
from itertools import compress

import numpy as np

from ....combining.totals.judging.agreement import Agreement, Level
from ....combining.totals.judging.discordance import MARGIN, discordance
from ....combining.totals.judging.findings import Finding
from ....combining.totals.judging.missing_covariates import MOST_TIMES
from ....combining.totals.judging.outlying import FEWEST_SITES, contradict, lying_apart, seem_mirrored
from ....combining.totals.judging.reversed_coding import Side
from ....combining.totals.reading import Reading
from ....combining.transfer.evidence import Flags
from ....combining.transfer.posterior import Borrowing
from ....exact.maths import Floats, floats, total
from ....messages.score.sealed import REACHED

_FAR_SHORTER = 4.0


def sides(sites: Agreement) -> dict[str, Side]:
    """Whose effect is clearly on the side of two or more others. Only one site can be against them."""
    if len(sites.names) < FEWEST_SITES:
        return {}
    estimates, errors, _, allowances = floats(sites.levels).T
    mirrored = partial(seem_mirrored, estimates + sites.expected, estimates, errors * errors, allowances)
    undoubted, doubted = mirrored(np.zeros(len(errors))), mirrored(np.ones(len(errors)))
    found: dict[str, Side] = dict.fromkeys(compress(sites.names, ~doubted), "with")
    if np.count_nonzero(undoubted) == 1:
        found[sites.names[int(np.argmax(undoubted))]] = "against"
    return found


def unlike_effects(sites: Agreement, doubts: Mapping[str, float]) -> tuple[list[Finding], bool]:
    """The findings, and whether the sites that agree are a majority. `doubts` is as `Reversals` gives it."""
    borrowing = sites.borrowing
    if borrowing is None:
        return [], True
    levels = _excusing_missing_covariates(sites)
    levels = _moved(levels, -sites.baselines.explained(floats(levels)[:, 0] - borrowing.implied))
    vote = discordance(borrowing, _excused(levels, _by_own_scales(sites, borrowing)))
    is_unlike = _outlying(sites, borrowing, levels, ~vote.discordant, doubts) | vote.outnumbered
    findings = []
    for at in np.flatnonzero(vote.discordant | is_unlike).tolist():
        findings.append(Finding(sites.names[at], "outvoted" if vote.discordant[at] else "unlike"))
        if worse := _worse_adjusted(sites, borrowing, levels, at):
            findings.append(Finding(sites.names[at], "better adjusted"))
            findings += [Finding(site, "worse adjusted") for site in sites.missing.foreseen if site in worse]
    return findings, vote.has_majority


def _excusing_missing_covariates(sites: Agreement) -> list[Level]:
    """A gap that a missing covariate can explain is weighed as such, whichever side has more sites."""
    lacking = sites.verdicts.found("lacks covariates")
    if not lacking:
        return sites.levels
    is_lacking = sites.among(lacking)
    is_fewer = is_lacking if 2 * np.count_nonzero(is_lacking) <= len(is_lacking) else ~is_lacking
    return _excused(sites.levels, floats(is_fewer) * (MOST_TIMES * sites.missing.over(lacking).most))


def _by_own_scales(sites: Agreement, borrowing: Borrowing) -> Floats:
    """A site with a modifier on a scale of its own may have patients unlike any others."""
    own = borrowing.effect + sites.expected
    implied = borrowing.implied + sites.expected
    excuses = floats([MOST_TIMES * sites.missing.off_scale.get(site, 0.0) for site in sites.names])
    excuses[2 * np.abs(own + implied) < np.abs(own - implied)] = 0.0  # that explains no reversal
    return excuses


def _outlying(
    sites: Agreement, borrowing: Borrowing, levels: Sequence[Level], among: Flags, doubts: Mapping[str, float]
) -> Flags:
    estimates, errors, degrees, allowances = floats(levels)[among].T
    variances = errors * errors
    immaterial = allowances + MARGIN * borrowing.evidence.scaling.unit
    effects = (floats(sites.levels)[:, 0] + sites.expected)[among]
    # A site that miscounts its outcome has the usual ratio too.
    estimates = np.where(sites.baselines.is_doubtful[among], effects - sites.by_models[among], estimates)
    has_kin = borrowing.family.any() & (total(borrowing.shrinkages[0].in_core) > 0.5)
    found = np.zeros(len(levels), bool)
    doubted = floats([doubts.get(site, 0.0) for site in sites.names])
    found[among] = lying_apart(estimates, variances, degrees, immaterial)
    found[among] |= seem_mirrored(effects, estimates, variances, immaterial, doubted[among])
    found &= (doubted >= 1) | ~has_kin
    return found


def _worse_adjusted(sites: Agreement, borrowing: Borrowing, levels: Sequence[Level], odd: int) -> set[str]:
    """The sites with no vote against an odd one, since they lack a covariate or follow-up that it has.

    They keep their vote if the other sites that have it are clearly on their side.
    """
    estimates, errors, _, _ = floats(levels).T
    gaps = estimates - borrowing.implied
    found: set[str] = set()
    for lacking in filter(None, [*sites.missing.outranked_by(sites.names[odd]), _shorter_than(sites, odd)]):
        peers = ~sites.among([*lacking, sites.names[odd]])
        if not contradict(gaps[peers], errors[peers], gaps[odd], errors[odd]):
            found |= lacking - sites.verdicts.excluded.keys()
    return found


def _shorter_than(sites: Agreement, place: int) -> set[str]:
    """The sites that follow a far smaller share of their patients to the horizon than this one does."""
    if not sites.own[place].totals.plan.is_survival:
        return set()
    reached = floats(list(map(_share_followed, sites.own)))
    return set(compress(sites.names, _FAR_SHORTER * reached < reached[place]))


def _share_followed(reading: Reading) -> float:
    followed = reading.totals.part("followed")
    assert followed is not None
    least = 2 * np.sqrt(total(followed.variances[REACHED]))  # that noise could not give
    return max(float((total(followed.values[REACHED]) - least) / total(reading.rows)), 0.0)


def _moved(levels: Sequence[Level], moves: Floats) -> list[Level]:
    pairs = zip(levels, moves.tolist(), strict=True)
    return [level._replace(estimate=level.estimate + move) for level, move in pairs]


def _excused(levels: Sequence[Level], excuses: Floats) -> list[Level]:
    pairs = zip(levels, excuses.tolist(), strict=True)
    return [level._replace(allowance=level.allowance + excuse) for level, excuse in pairs]
