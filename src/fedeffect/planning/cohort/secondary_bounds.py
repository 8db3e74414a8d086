"""Gives each continuous secondary outcome its bounds and scale."""

from collections.abc import Mapping, Sequence

from fedeffect.messages.cohort.encoding import Number, Outcome
from fedeffect.messages.cohort.profile_summary import Profile
from fedeffect.messages.request import Header
from fedeffect.planning.cohort.consensus import AgreedColumn
from fedeffect.planning.cohort.outcome_bounds import agree_outcome
from fedeffect.study.outcomes import continuous_outcomes


def agree_secondary(
    header: Header, profiles: Sequence[Profile], in_tables: Mapping[str, Number]
) -> tuple[Outcome, ...]:
    """`in_tables` are the columns as the sites registered them, even those that have not answered."""
    profiles = sorted(profiles, key=lambda profile: -profile.rows)
    agreed = []
    for place, name in enumerate(continuous_outcomes(header.question)[1:], 1):
        column = AgreedColumn.of(name, [each.outcomes[place] for each in profiles], measured=True).column
        assert isinstance(column, Number)
        declared = header.dictionary.entry(name)
        agreed.append(agree_outcome(header.question, column, declared, profiles, place, in_tables.get(name)))
    return tuple(agreed)
