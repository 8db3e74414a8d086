"""Which queued studies may start.

Running everything at once would make every study as slow as the last, and fill the sites' disks with
working files. A study gives its place up once it only waits (for an offline site, a straggler or `wait_s`),
so it keeps no other out. It can end without a place, but queues for one again before it opens another round.
"""

from collections import Counter, deque
from collections.abc import Iterable, Iterator

from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.state.roster import Roster

USUAL_PLACES, FEWEST_PLACES, TASKS_A_COORDINATOR = 12, 2, 1500
"""Studies that share full links all finish last, so a large network runs fewer (journal/overload.md)."""


def places_among(sites: int, coordinators: int) -> int:
    tasks = TASKS_A_COORDINATOR * max(coordinators, 2)
    return max(min(tasks // max(sites, 1), USUAL_PLACES), FEWEST_PLACES)


def can_begin(active: ActiveStudy, roster: Roster) -> bool:
    """Most of its sites must have standing profiles, or a few would set the units for all."""
    unprofiled = len(active.participants.keys() & roster.unprofiled)
    return active.submitted.dry_run or 2 * unprofiled < len(active.participants)


def far_back(studies: Iterable[ActiveStudy], places: int) -> Iterator[tuple[ActiveStudy, bool]]:
    """Each study, and whether an answer could only make it queue behind a full set of its owner's others.

    An outage lets the whole queue open its first round. The sites would otherwise answer all of those
    before they finished any study.
    """
    ahead = Counter[str]()
    for active in sorted(studies, key=lambda active: active.submitted.place):
        round, owner = active.stage.round, active.submitted.owner
        if round is None or round.final or active.has_place or active.is_late or active.submitted.dry_run:
            yield active, False
        else:
            yield active, ahead[owner] >= places
            ahead[owner] += active.wants_place or active.need == "blocking"


def admit(queued: Iterable[tuple[str, str]], running: Iterable[str], places: int) -> list[str]:
    """The ids to start, from (id, owner) pairs, oldest first, and the owner of each running study.

    A free place goes to the analyst who has the fewest running. One who has none running may also take
    one of `places` extra places, so that a single study never queues behind somebody's hundred.
    """
    held = Counter(running)
    lines: dict[str, deque[tuple[int, str]]] = {}
    for position, (study, owner) in enumerate(queued):
        lines.setdefault(owner, deque()).append((position, study))
    admitted = []
    while lines:
        owner = min(lines, key=lambda name: (held[name], lines[name][0]))
        if held.total() >= (places if held[owner] else 2 * places):
            break
        admitted.append(lines[owner].popleft()[1])
        held[owner] += 1
        if not lines[owner]:
            del lines[owner]
    return admitted
