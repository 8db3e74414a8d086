"""Other budgets, each of which held sound work or missed a campaign. Call one, and then run the tests.

journal/open-privacy-holes.md has the figures.
"""

from fedeffect.site.access import budget, exposure


def _moved(block, group):
    return block._influence(group.derived).over(group.reader, block._rows(group))[0] > 0


def few_patients_move_together():
    uncovered = exposure._uncovered

    def stricter(spent, blocks, min_cell):
        blocks = list(blocks)
        found = uncovered(spent, blocks, min_cell)
        for group, cost in spent.items():
            if group.reader and (few := sum(_moved(block, group).sum() for block in blocks)) < min_cell:
                found = max(found, few * few * cost)
        return found

    exposure._uncovered = stricter


def padding_is_no_variety():
    variety = exposure._Block.variety

    def stricter(block, group):
        holds = block._influence(group.derived).holds(group.reader)[_moved(block, group)]
        return min(holds.sum(), (~holds).sum()), variety(block, group)[1]

    exposure._Block.variety = stricter


def small_sums_are_charged():
    released = exposure._released
    exposure._released = lambda spent, blocks, min_cell: released(spent, blocks, 1)


def small_sums_count_against_their_own_analyst():
    released, measure = exposure._released, budget.exposure

    def stricter(*arguments, extrapolates, **options):
        least = 1 if extrapolates else arguments[3]
        exposure._released = lambda spent, blocks, min_cell: released(spent, blocks, least)
        return measure(*arguments, extrapolates=extrapolates, **options)

    budget.exposure = stricter


def the_verdict_reads_no_values():
    exposure._uncovered = lambda *arguments: 0.0
    exposure._Block._foregone = lambda block, sides: block._codes < 0
