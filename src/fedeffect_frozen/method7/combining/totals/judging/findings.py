"""What a detector may find about a site, and the one rule that says what follows."""

from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from typing import Literal, NamedTuple

from ....support.caching import cached_property

Kind = Literal["faulty", "outvoted", "unlike", "better adjusted", "lacks covariates", "worse adjusted"]
"""
faulty             its sums are wrong, or so biased or noisy that they would spoil the estimate
outvoted           its effect is unlike the rest's, and they are a clear majority
unlike             its effect is unlike the rest's, and they are too few to say who is right
better adjusted    it is one of those two, but has a covariate or follow-up that the rest lack
lacks covariates   what it lacks may bias its effect
worse adjusted     it lacks what a better adjusted site has
"""

Standing = Literal["excluded", "discordant", "outlying", "unadjusted", "agreeing"]
"""
excluded     it does not contribute
discordant   the estimate replaces it by what the others imply, and intervals span both readings
outlying     the estimate keeps it, and intervals span the readings with it and without
unadjusted   its sums are opened apart from the rest, so that a bias can be measured and allowed for
"""


class Finding(NamedTuple):
    site: str
    kind: Kind
    reason: str = ""
    """For the analyst, if the site is faulty."""


def standing_of(kinds: Collection[Kind]) -> Standing:
    """The rule. The gravest finding decides, but no majority overrules a site that adjusts for more."""
    if "faulty" in kinds:
        return "excluded"
    if "outvoted" in kinds and "better adjusted" not in kinds:
        return "discordant"
    if "outvoted" in kinds or "unlike" in kinds:
        return "outlying"
    return "unadjusted" if kinds else "agreeing"


@dataclass(frozen=True)
class Verdicts:
    """The standing of every site that answered, given all that has been found so far."""

    everyone: tuple[str, ...]
    findings: tuple[Finding, ...] = ()

    def given(self, findings: Iterable[Finding]) -> "Verdicts":
        return Verdicts(self.everyone, (*self.findings, *findings))

    @cached_property
    def standing(self) -> dict[str, Standing]:
        kinds = defaultdict[str, set[Kind]](set)
        for finding in self.findings:
            kinds[finding.site].add(finding.kind)
        return {site: standing_of(kinds[site]) for site in self.everyone}

    @cached_property
    def excluded(self) -> dict[str, str]:
        """With the reasons."""
        return {each.site: each.reason for each in self.findings if each.kind == "faulty"}

    def sites(self, *standings: Standing) -> list[str]:
        return [site for site, its in self.standing.items() if its in standings]

    def found(self, kind: Kind) -> list[str]:
        return [each.site for each in self.findings if each.kind == kind]

    @property
    def groups(self) -> dict[str, tuple[Standing, str]]:
        """Sites are opened together if these are equal. Either of two outlying sites may be the sound one."""
        outlying = self.sites("outlying")
        return {
            site: (its, site * (site in outlying and len(outlying) == 2))
            for site, its in self.standing.items()
        }

    def left_out(self, contributing: Collection[str]) -> list[list[str]]:
        """The sites that each reading leaves out. The first gives the estimate, and intervals span all."""
        discordant, outlying, unadjusted = (
            sorted({*self.sites(standing)} & {*contributing})
            for standing in ("discordant", "outlying", "unadjusted")
        )
        readings = [discordant, []] if discordant else [[]]
        if outlying:
            readings.append(discordant + outlying)
        if len(outlying) == 2:
            readings += [[*discordant, site] for site in outlying]
        if self.found("worse adjusted"):
            readings.append(discordant + unadjusted)
        return readings
