"""What an edit of one policy file lifts of another policy, which the editor saw only in part."""

from collections.abc import Callable, Iterable, Sequence
from typing import TypeVar

from fedeffect.site.access.policy import (
    EVERY_COLUMN,
    ROLES,
    Approval,
    ColumnRules,
    OmopRules,
    Policy,
    Release,
)

T = TypeVar("T")
Level = TypeVar("Level", bound=float)


def lifted(policy: Policy, earlier: Sequence[Policy], edited: Policy) -> Policy:
    """The policy, allowing also what the edited file allows and none of the earlier files did."""

    def allowed(of: Callable[[Policy], Iterable[T]]) -> set[T]:
        return {*of(policy)} | {*of(edited)}.difference(*map(of, earlier))

    def level(of: Callable[[Policy], Level]) -> Level:
        """Of a setting that allows more as it rises."""
        was_shown = all(of(each) <= of(policy) for each in earlier)
        return max(of(policy), of(edited)) if was_shown else of(policy)

    names = sorted({EVERY_COLUMN}.union(*(each.columns.named() for each in (policy, *earlier, edited))))
    uses = allowed(lambda each: ((name, role) for name in names for role in each.columns.roles(name)))
    # A column cannot be excepted from "*" in just one role, so it loses all.
    starred = [role for role in ROLES if (EVERY_COLUMN, role) in uses]
    never = tuple(name for name in names if any((name, role) not in uses for role in starred))
    listed = {role: tuple(name for name in names if (name, role) in uses) for role in ROLES}
    barred = {*policy.omop.barred_concepts}
    return Policy(
        Release(
            min_cell=-level(lambda each: -each.release.min_cell),
            rows_per_entry=-level(lambda each: -each.release.rows_per_entry),
            mu=level(lambda each: each.release.mu),
            site_secret=not level(lambda each: not each.release.site_secret),
            seal=level(lambda each: each.release.seal),
        ),
        ColumnRules(never=never, **listed),
        Approval(
            hold=not level(lambda each: not each.approval.hold),
            trusted=tuple(sorted(allowed(lambda each: each.approval.trusted))),
            budget=level(lambda each: each.approval.budget),
        ),
        omop=OmopRules(
            tuple(sorted(allowed(lambda each: each.omop_access().domains))),
            tuple(sorted(barred - allowed(lambda each: barred - {*each.omop.barred_concepts}))),
        ),
    )
