"""How much all analysts' studies together tell of a patient, where other hospitals share the sealed sums.

At a small hospital, ordinary studies leave one patient alone by chance: the only treated one of those over
90, or the only one who has had a common outcome. Other hospitals have such patients too, who hide her in a
total, though not in what her own hospital sends in the open. A patient whom the cohorts single out by
themselves, or the treatments, or a rare outcome, may be like nobody elsewhere. So she counts as alone.
journal/budget-and-the-crowd.md has the trials.
"""

from collections.abc import Callable, Iterator
from statistics import median_low

from fedeffect.site.access.exposure import OTHERS_VARIANCE
from fedeffect.site.access.groups import Asked, Group, Reader
from fedeffect.study.conditions import All, Condition, conjuncts
from fedeffect.study.derived import Formulas, sources
from fedeffect.study.formulas import ColumnReference, names
from fedeffect.study.omop.columns import NO_PRIOR_OUTCOME


def in_the_crowd(alone: float, studies: list[Asked], exposure: Callable[[list[Asked]], float]) -> float:
    """Lowers the `exposure` that these studies have at a hospital that is `alone`."""
    sizes = [each.crowd_size for each in studies if each.crowd_size]
    if not sizes:
        return alone
    unsealed = exposure([each.unsealed for each in studies])
    sealed = max(alone - unsealed, 0.0)
    hidden = sealed / (1 + sealed * OTHERS_VARIANCE * median_low(sizes))
    aimed = (exposure([view(each.question, each) for each in studies]) for view in (_ByCohort, _ByArm))
    return min(alone, max(unsealed + hidden, *aimed))


class _View(Asked, frozen=True):
    """A study, as if only some of its conditions chose the patients."""

    study: Asked

    def at_risk(self, column: str) -> tuple[Condition, ...]:
        return self.study.at_risk(column)

    def is_main(self, column: str) -> bool:
        return self.study.is_main(column)


class _ByArm(_View, frozen=True):
    def groups(self, column: str, *, by_value: bool) -> Iterator[tuple[Group, float]]:
        arms, plain = self.study.arms, ColumnReference(column) if by_value else None
        for (reader, within, derived, _), cost in self.study.groups(column, by_value=by_value):
            kept = tuple(each for each in within if each in arms)
            yield Group(reader if reader in arms else plain, kept, derived), cost


class _ByCohort(_View, frozen=True):
    """By all but the treatment and a common washout. Two arms' sums become one, of the same cost."""

    def groups(self, column: str, *, by_value: bool) -> Iterator[tuple[Group, float]]:
        for (reader, within, derived, _), cost in self.study.groups(column, by_value=by_value):
            rest = [each for each in within if each not in self.study.arms]
            if self._reads_treatment([*rest, reader], dict(derived)):  # so her arm is no matter of chance
                rest = [*within]
            kept = tuple(self._unwashed(each, column) for each in rest)
            read = self._unwashed(reader, column) if isinstance(reader, Condition) else reader
            yield Group(read, kept, derived), cost / 2 if len(kept) < len(within) else cost

    def _reads_treatment(self, parts: list[Reader | None], derived: Formulas) -> bool:
        read = sources((name for part in parts if part for name in names(part)), derived)
        return not {*read}.isdisjoint(sources(names(self.study.arms[0]), derived))

    def _unwashed(self, condition: Condition, column: str) -> Condition:
        if not self.study.has_common_washout:
            return condition
        washouts = {name for name in condition.columns() if name.endswith(NO_PRIOR_OUTCOME)} - {column}
        terms = [term for term in conjuncts(condition) if not washouts.issuperset(term.columns())]
        return All((*terms,)) if terms else condition
