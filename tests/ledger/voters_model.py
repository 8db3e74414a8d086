"""Every way in which three replicas can grow from one voter, with crashes and one old disk.

`epochs.pml` interleaves the steps of an epoch, with fixed voters. This takes each epoch as one step, in
which any members seal, any of those witness and any install. It chooses by the production rules themselves.

    python -m tests.ledger.voters_model EPOCHS
"""

import sys
from itertools import combinations
from typing import NamedTuple

from msgspec.structs import replace

from fedeffect.ledger import epoch as rules

ALL = ("a", "b", "c")


class State(NamedTuple):
    stores: tuple
    holders: frozenset = frozenset()
    """Those that have the acknowledged record."""
    is_written: bool = False
    copy: tuple | None = None
    """A replica's name, its store at some moment, and whether that had the record."""
    damaged: str | None = None
    is_grown: bool = False
    """Most have installed an epoch of three voters, so one old disk is tolerated."""
    epochs: int = 0


def subsets(names, least=1):
    return [each for size in range(least, len(names) + 1) for each in combinations(names, size)]


def with_stores(state, changed, **more):
    return state._replace(
        stores=tuple(changed.get(n, s) for n, s in zip(ALL, state.stores, strict=True)), **more
    )


def in_one_epoch(stores, like):
    place = like.installed, like.timeline
    return [
        n
        for n, s in stores.items()
        if s.trusted and s.sealed == s.installed and (s.installed, s.timeline) == place
    ]


def faults_and_writes(state):
    stores = dict(zip(ALL, state.stores, strict=True))
    for name, store in stores.items():
        stopped = replace(store, trusted=False)
        yield with_stores(state, {name: stopped})
        if state.copy is None and state.damaged is None and not state.is_grown:
            yield state._replace(copy=(name, stopped, name in state.holders))
        serving = [each for each in in_one_epoch(stores, store) if each in store.voters]
        if not state.is_written and len(store.voters) == len(ALL):
            for holders in subsets(serving, rules.majority(len(ALL))):
                yield state._replace(holders=frozenset(holders), is_written=True)
    if state.copy and state.is_grown:
        name, store, holds = state.copy
        holders = state.holders | {name} if holds else state.holders - {name}
        yield with_stores(state, {name: store}, holders=holders, copy=None, damaged=name)


def epochs(state):
    stores, nonce = dict(zip(ALL, state.stores, strict=True)), f"e{state.epochs}"
    for members in subsets(ALL):
        number = max(stores[name].sealed for name in members) + 1
        sealed = {n: replace(stores[n], sealed=number, seals=(*stores[n].seals, nonce)) for n in members}
        outcomes = set()
        for names in subsets(members):
            witnesses = {name: sealed[name] for name in names}
            if sources := rules.sources(witnesses, (), {name: stores[name] for name in members}, ALL):
                agreed = rules.agree(rules.Epoch(number, nonce, {}), witnesses, sources)
                outcomes.add((agreed.timeline, agreed.voters, not state.holders.isdisjoint(sources)))
        for timeline, voters, holds in sorted(outcomes):
            may_grow = len(voters) < len(ALL) == len(members) == len(in_one_epoch(stores, stores["a"]))
            for following in [voters, *[ALL[: len(voters) + 1]] * may_grow]:
                new = rules.Standing("", number, number, True, timeline, False, following, ())
                for installers in subsets(members, 0):
                    if state.is_written and not holds and installers:
                        assert len(following) == 1, f"{following} serve without the record, after {state}"
                        assert state.holders.isdisjoint(installers), (
                            f"a holder drops the record, after {state}"
                        )
                    yield with_stores(
                        state,
                        sealed | dict.fromkeys(installers, new),
                        holders=state.holders | {*installers} if holds else state.holders,
                        is_grown=state.is_grown or (len(following) == len(ALL) and len(installers) > 1),
                        epochs=state.epochs + 1,
                    )


def search(most_epochs):
    """Counts the states, or raises `AssertionError`. It begins once the newcomers have caught up."""
    first = rules.Standing("", 5, 5, True, ("ours",), False, ("a",), ())
    alone = replace(first, sealed=2, installed=2, trusted=False)
    pending = [State((first,) * 3), State((first,) * 3, copy=("a", alone, False))]
    seen = set(pending)
    while pending:
        state = pending.pop()
        # Growing takes two epochs, and the others are kept for what comes after it.
        has_time = state.epochs < (most_epochs if state.is_grown else most_epochs - 2)
        for following in (*faults_and_writes(state), *(epochs(state) if has_time else ())):
            if following not in seen:
                seen.add(following)
                pending.append(following)
    return len(seen)


if __name__ == "__main__":
    print(f"{search(int(sys.argv[1])):,} states, and no loss")
