"""Which coordinator holds which of a site's seeds."""

from collections import Counter
from functools import cache
from itertools import combinations

from fedeffect.messages.sealed import SEEDS

Seats = tuple[int, ...]
_USUAL = 5  # the most seats for whose every pair there is a seed
_ORDERS = "02341", "10432", "21034", "34120", "40312", "03124", "13204", "41320", "23041", "24310"
"""Each pair of seats begins one, and any three seats get six or seven seeds each."""


def majority(members: int) -> int:
    return members // 2 + 1


@cache
def deal(seats: Seats) -> dict[int, tuple[int, ...]]:
    """The seeds that each seat holds.

    Each seed is withheld from one largest minority, so every majority has them all. Up to five seats, every
    minority lacks one. Ten seeds cannot do that for more, and there any two coordinators lack one.

    A repeated study has the same seeds, perhaps under other coordinators. So among three or more, seat N
    never holds seed N, and a coordinator that keeps its seat does not complete its set as others come and go.
    """
    size = majority(len(seats)) - 1
    withheld = _in_fixed_orders(seats, size) if max(seats, default=0) < _USUAL else _spread(seats, size)
    return {seat: tuple(seed for seed in range(SEEDS) if seat not in withheld[seed]) for seat in seats}


def _in_fixed_orders(seats: Seats, size: int) -> dict[int, Seats]:
    """Each seed has an order of the first five seats, and is withheld from the first that are filled.

    So two lists that share a majority of each have a common holder of every seed: the last of its order that
    they share. Sites that sealed before and after a change need one, to share a total.
    """
    return {
        seed: tuple(seat for seat in map(int, order) if seat in seats)[:size]
        for seed, order in enumerate(_ORDERS)
    }


def _spread(seats: Seats, size: int) -> dict[int, Seats]:
    minorities = list(combinations(sorted(seats), size))
    lacking: Counter[Seats] = Counter()
    withheld = {}

    def coalitions(minority: Seats) -> list[Seats]:
        return list(combinations(minority, min(size, 2)))

    def need(minority: Seats) -> tuple[int, int]:
        lacked = [lacking[coalition] for coalition in coalitions(minority)]
        return lacked.count(0), -sum(lacked)

    for seed in sorted(range(SEEDS), key=lambda seed: seed not in seats):
        with_its_seat = [minority for minority in minorities if seed in minority]
        withheld[seed] = max(with_its_seat or minorities, key=need)
        lacking.update(coalitions(withheld[seed]))
    return withheld
