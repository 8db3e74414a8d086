"""Passes over a site's rows, on the site's threads and in bounded memory."""

import os
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import Future, wait
from contextlib import contextmanager
from contextvars import ContextVar, copy_context
from typing import Any, TypeVar

from fedeffect.cohort.workspace import Workspace
from fedeffect.support.threads import Threads

Result = TypeVar("Result")
Item = TypeVar("Item")
Span = tuple[int, int]

# Shorter blocks spend their time in Python, as journal/score-pass.md measures. The limit on values bounds
# memory.
BLOCK_ROWS = 32_768
BLOCK_VALUES = 1 << 22

_is_shared_out = ContextVar("is_shared_out", default=False)
_idle: defaultdict[int, list[Threads]] = defaultdict(list)
os.register_at_fork(after_in_child=_idle.clear)


def block_rows(columns: int) -> int:
    """Fewer rows at a time for a wide study, so that memory does not grow with its width."""
    return max(1, min(BLOCK_ROWS, BLOCK_VALUES // max(columns, 1)))


def each_block(
    work: Callable[[int, int], Result], spans: Iterable[Span], workspace: Workspace
) -> Iterator[Result]:
    """work(start, stop) for each span, in order, with only a few results held at a time.

    Work that has been given to a thread stays on it, as the other threads have their own.
    """
    spans = list(spans)
    if workspace.threads == 1 or len(spans) == 1 or _is_shared_out.get():
        for span in spans:
            workspace.checkpoint()
            yield work(*span)
        return
    running: deque[Future[Result]] = deque()
    with _borrowed(workspace.threads, running) as pool:
        for span in spans:
            workspace.checkpoint()
            if workspace.crowded():
                yield from (running.popleft().result() for _ in range(len(running)))
                yield work(*span)
                continue
            running.append(pool.submit(copy_context().run, _shared_out, work, span))
            if len(running) > workspace.threads:
                yield running.popleft().result()
        while running:
            yield running.popleft().result()


def _shared_out(work: Callable[[int, int], Result], span: Span) -> Result:
    _is_shared_out.set(True)
    return work(*span)


@contextmanager
def _borrowed(threads: int, running: Collection[Future[Result]]) -> Iterator[Threads]:
    """Threads outlive a pass, as starting them takes as long as a short one: journal/small-runs.md."""
    try:
        pool = _idle[threads].pop()
    except IndexError:
        pool = Threads(threads)
    try:
        yield pool
    finally:
        wait(running)
        _idle[threads].append(pool)


def each(work: Callable[[Item], Result], items: Sequence[Item], workspace: Workspace) -> Iterator[Result]:
    """`each_block` for any items, such as columns."""
    return each_block(lambda at, _: work(items[at]), ((at, at) for at in range(len(items))), workspace)


def both(
    first: Callable[[], Item], second: Callable[[], Result], workspace: Workspace
) -> tuple[Item, Result]:
    jobs: list[Callable[[], Any]] = [first, second]
    one, other = each(lambda job: job(), jobs, workspace)
    return one, other
