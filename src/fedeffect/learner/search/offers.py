"""The candidates that one stage of a search offers."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from fedeffect.learner.search.cuts import sharpen
from fedeffect.learner.search.directions import Space
from fedeffect.learner.search.screen import candidates, functions_of, variants
from fedeffect.learner.search.state import State
from fedeffect.messages.learner.terms import MOST_ATOMS, Source, Term, column, directions_of

# These were set by hand, between time and fit. In journal/quick-planning.md, half the candidates lost
# accuracy, and in journal/term-search.md twice as many gained none.
_LEAST_POOL, _MOST_POOL = 250, 350  # products offered at a stage
_LEADS = 60  # pairs offered at the last stage, which may grow into triples at this one
_ALWAYS_CURVED = 8  # other numbers are offered every curve only where their residuals jump


@dataclass(frozen=True)
class Scope:
    """Where a search looks. Sources map to their centres, and columns come in order of relevance."""

    relevant: Sequence[int]
    numbers: Mapping[Source, int]
    flags: Sequence[int]
    space: Space
    pool: int  # products offered at a stage
    longest: int  # atoms in a term
    scores: Mapping[Source, int] = field(default_factory=dict)

    @classmethod
    def of(cls, state: State, relevant: Sequence[int], rows: int, longest: int = MOST_ATOMS) -> "Scope":
        columns = state.columns
        return cls(
            relevant,
            {column(index): 0 for index in relevant if index < columns.numbers},
            [index for index in relevant if index >= columns.numbers],
            Space.of(state, sorted(relevant[: columns.mixable])),
            min(max(rows // 100, _LEAST_POOL), _MOST_POOL),
            longest,
        )

    def offers(self, state: State, earlier: Sequence[Term], *, mixed: bool) -> tuple[State, list[Term]]:
        """The state with its cuts moved, and candidates. Only if `mixed` may a product have a direction."""
        directions = {
            source: self.scores[source] if source in self.scores else self.space.centre(source)
            for source in directions_of(state.learned)
        }
        state, jumps = sharpen(state, {**self.numbers, **directions})
        leads = [term for term in earlier if len(term) == 2 and not directions_of([term])][:_LEADS]
        sources = {**self.numbers, **directions} if mixed else self.numbers
        curved = [*list(self.numbers)[:_ALWAYS_CURVED], *(term[0].source for term in jumps if len(term) == 1)]
        offered = [
            *candidates(state, sources, self.flags, leads, self.pool, self.longest),
            *jumps,
            *variants(state.learned)[: self.pool],
            *functions_of(dict.fromkeys(curved, 0) | directions),
        ]
        return state, [term for term in offered if mixed or len(term) == 1 or not directions_of([term])]
