"""Finds the sites that code a further outcome unlike the rest. That costs them only their place in it."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace

from fedeffect.combining.totals.judging.reversed_coding import odd_outcomes
from fedeffect.dictionary.model import Entry
from fedeffect.messages.cohort.conventions import site_hash
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.score.traits import as_main_outcome
from fedeffect.messages.sums import Total
from fedeffect.study.derived import sources
from fedeffect.study.other_outcomes import columns_of, other_outcomes
from fedeffect.study.roles import formulas


@dataclass(frozen=True)
class Miscodings:
    """Outcomes are known by their numbers in the plan."""

    suspects: Mapping[int, Collection[str]] = field(default_factory=dict)
    withheld: Collection[int] = ()
    """Those for which too few sites say who is right, or a suspect is too small to be opened apart."""

    @classmethod
    def of(cls, request: PooledScore, traits: Mapping[str, Total], large: Collection[str]) -> "Miscodings":
        """The `large` sites have enough patients in each arm for a batch of their own."""
        suspects, withheld = {}, []
        for at, number in enumerate(request.compared):
            # A site that truly differs is no witness against the others.
            entries = _entries(request, number)
            heard = (
                site for site in traits if not any(its.is_checked_at(site_hash(site)) for its in entries)
            )
            recorded = {site: its for site in heard if (its := as_main_outcome(traits[site], at))}
            if odd := odd_outcomes(recorded):
                suspects[number] = [*odd]
                if 2 * len(odd) >= len(recorded) or not all(odd[site] and site in large for site in odd):
                    withheld.append(number)
        return cls(suspects, withheld)

    def apart(self, site: str) -> list[int]:
        """The outcomes that leave this site out, and keep others."""
        return [each for each, sites in self.suspects.items() if site in sites and each not in self.withheld]

    def sound_parts(self, batch: Total) -> Total:
        """The batch without the sums of any outcome that it may not count in."""
        numbers = {*self.withheld, *(number for site in batch.sites for number in self.apart(site))}
        if not numbers:
            return batch
        endings = tuple(f" 0.{number}" for number in numbers)
        return replace(
            batch, sums={name: its for name, its in batch.sums.items() if not name.endswith(endings)}
        )


def _entries(request: PooledScore, number: int) -> list[Entry]:
    """The dictionary's, for the columns behind an outcome."""
    columns = sources(columns_of(other_outcomes(request.question)[number - 1]), formulas(request.question))
    return [*map(request.header.dictionary.entry, columns)]
