"""What a site does in every stage of the learner: it adds up what the stage makes of each page.

A stage gives only that function of a page. The pages, the threads and the memory are looked after here.
"""

from collections.abc import Callable
from dataclasses import replace

from fedeffect.cohort import blocks
from fedeffect.cohort.model_rows import Cohort
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.maths import Floats, floats
from fedeffect.learner.site.pages import Page, pages
from fedeffect.learner.site.passes import Sample
from fedeffect.messages.learner.regressions import Problem
from fedeffect.messages.sums import Layout, Vector
from fedeffect.support import checkpoints

Sums = dict[str, Floats]
Stage = Callable[[Page, Sample], Sums]

_BYTES_EACH_CODE, _BYTES_EACH_MODEL = 6, 400  # of a row, at the height of its page's work
_SHARE_OF_ROOM = 0.75


def page_sums(stage: Stage, cohort: Cohort, problem: Problem, most_rows: int) -> Sums:
    """Over the leading rows, with the patients in the "arms" and the number of "pages"."""

    def of_page(page: Page) -> Sums:
        sample = Sample.of(page, problem)
        return stage(page, sample) | {"arms": floats(sample.patients), "pages": floats(1)}

    every = pages(cohort, problem, most_rows)
    workspace = side_by_side(every[0], problem)
    # With few pages, the threads do better to share the work of each.
    found = blocks.each(of_page, every, workspace) if len(every) >= workspace.threads else map(of_page, every)
    sums = next(found)
    for page in found:
        sums = {name: sums[name] + page[name] for name in page}
    return sums


def packed(layout: Layout, sums: Sums) -> Vector:
    """They are exact, and still need the floor and the noise."""
    return layout.pack(sums["arms"], sums)


def side_by_side(page: Page, problem: Problem) -> Workspace:
    """With no more threads than the site's memory has room for such pages."""
    row_bytes = _BYTES_EACH_CODE * len(problem.covariates) + _BYTES_EACH_MODEL * len(problem.models)
    room = _SHARE_OF_ROOM * checkpoints.room_bytes() / (row_bytes * page.rows)
    return replace(page.workspace, threads=int(max(min(page.workspace.threads, room), 1)))
