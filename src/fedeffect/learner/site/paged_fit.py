"""A site's models of every row. Each page is scored by its own fit, while its rows are still in memory.

Weights that were fitted on other rows would carry those rows' chance imbalance to these.
journal/pages-score-themselves.md has the trials.
"""

import threading
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Hashable, Iterator, Sequence
from itertools import chain, groupby, pairwise

from fedeffect.cohort import blocks
from fedeffect.cohort.blocks import Span
from fedeffect.cohort.model_rows import Cohort
from fedeffect.learner.interface import Fitted, Result
from fedeffect.learner.site.pages import pages
from fedeffect.learner.site.passes import Sample
from fedeffect.learner.site.site_fit import SiteModels, fit_site
from fedeffect.learner.site.stages import side_by_side
from fedeffect.messages.learner.models import SharedModels


class PagedFit:
    """A `SiteFit`. It holds the first page's predictions, and those of each thread's latest page."""

    def __init__(self, shared: SharedModels, cohort: Cohort, key: Hashable) -> None:
        """`key` names the models and the cohort, so that another round or study need not fit them again."""
        self._problem, self._cohort = shared.problem, cohort
        self._pages = pages(cohort, shared.problem, cohort.rows)
        self._starts = [page.start for page in self._pages]
        sample, self._key = Sample.of(self._pages[0], shared.problem), key
        self._first = self._recall(0, lambda: fit_site(shared, cohort, sample))
        self._leading = self._first.fitted(sample)
        self._latest = threading.local()

    @property
    def freedom(self) -> float:
        return self._first.freedom + (len(self._pages) - 1) * self._first.effects.shape[1]

    def of_rows(self, start: int, stop: int) -> Fitted:
        numbers = range(bisect_right(self._starts, start) - 1, bisect_left(self._starts, stop))
        return Fitted.joined(
            [
                (self._page(at), slice(max(start - self._starts[at], 0), stop - self._starts[at]))
                for at in numbers
            ]
        )

    def each(self, work: Callable[[int, int, Fitted], Result], spans: Sequence[Span]) -> Iterator[Result]:
        """A thread takes a block of the first page, or the whole of a later one."""
        cuts = pairwise(sorted({*(start for start in self._starts if start < spans[-1][1]), *chain(*spans)}))
        runs = [list(run) for _, run in groupby(cuts, self._run_of)]
        workspace = side_by_side(self._pages[0], self._problem)

        def of_run(run: list[Span]) -> list[Result]:
            return [work(*span, self.of_rows(*span)) for span in run]

        return chain.from_iterable(blocks.each(of_run, runs, workspace))

    def _run_of(self, span: Span) -> Span | int:
        return bisect_right(self._starts, span[0]) - 1 or span

    def _page(self, at: int) -> Fitted:
        if not at:
            return self._leading
        latest: dict[int, Fitted] = vars(self._latest).setdefault("page", {})
        if at not in latest:
            latest.clear()
            sample = Sample.of(self._pages[at], self._problem)
            latest[at] = self._recall(at, lambda: self._first.refitted(sample)).fitted(sample)
        return latest[at]

    def _recall(self, page: int, fit: Callable[[], SiteModels]) -> SiteModels:
        return self._cohort.workspace.store.recall(("site fit", self._key, page), fit)
