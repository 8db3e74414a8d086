# Runs at commit a52c61a.
"""How much of the models' bias do pairs of similar patients reveal? Less than the product's probe does.

It needs release 0.2.0, which has `gauge`. Run it there as it stood at commit b7d131e.

    python journal/paths/cell_probes.py WORLD ROWS

Six sites of so many rows learn the models. A seventh gives the true errors a and b of the propensity and the
outcome model, in place of noisy residuals, so each figure is what that probe would measure on average.
"""

import sys
import tempfile
from contextlib import ExitStack
from dataclasses import replace
from itertools import combinations
from pathlib import Path

import numpy as np
from scipy.spatial import KDTree

from fedeffect import synth
from fedeffect.estimation.messages.nuisance.problem import BLANK
from fedeffect.estimation.messages.protocol import Limits
from fedeffect.estimation.messages.request import ScoreRequest, header_of
from fedeffect.estimation.site.cohort.encoded import encoded_cohort
from fedeffect.estimation.site.nuisance import bias, correction
from fedeffect.estimation.site.workspace import Workspace
from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

UNIT = 1e7  # the truths ride along as columns of whole numbers, which a table does not round


def table_of(world, site):
    drawn = synth.sample(world, site.name)
    columns = {name: drawn.table[name].to_numpy() for name in drawn.table.column_names}
    truths = {name: getattr(drawn.rows, name) for name in ("propensity", "control", "treated")}
    return MemoryTable.of(columns | {f"true_{k}": np.rint(v * UNIT).astype(int) for k, v in truths.items()})


def paired(cells, a, b):
    """The mean of a_i b_j over different patients i and j of one cell."""
    count, first, second, own = (np.bincount(cells, weights) for weights in (None, a, b, a * b))
    return np.sum((first * second - own) / np.maximum(count - 1, 1)) / len(cells)


def tree_cells(x, leaf):
    """Splits each cell at the median of its widest covariate."""
    cells, waiting, number = np.zeros(x.shape[1], int), [np.arange(x.shape[1])], 0
    while waiting:
        rows = waiting.pop()
        values = x[x[:, rows[:64]].std(axis=1).argmax(), rows]
        low = values <= np.median(values)
        if len(rows) < 2 * leaf or low.all():
            cells[rows], number = number, number + 1
        else:
            waiting += [rows[low], rows[~low]]
    return cells


def tables(x, order, bins, a, b):
    """Added over all tables of so many covariates. What several tables share is counted in each."""
    coarse = np.array([np.digitize(row, np.quantile(row, np.arange(1, bins) / bins)) for row in x])
    picks = combinations(range(len(x)), order)
    return sum(paired(np.ravel_multi_index(coarse[list(pick)], (bins,) * order), a, b) for pick in picks)


def neighbours(x, count, a, b):
    nearest = KDTree(x.T).query(x.T[:20_000], count + 1)[1][:, 1:]
    return np.mean(a[:20_000] * b[nearest].mean(axis=1))


def main(name, rows):
    world = synth.make_world(name)
    world = replace(world, sites=tuple(replace(site, rows=rows) for site in world.sites[:7]))
    question, table = parse_study(world.study.document()).question(), table_of(world, world.sites[0])
    message = run_study(question, {site.name: table_of(world, site) for site in world.sites[1:]}).request
    encoding = ScoreRequest.read(message).encoding
    with ExitStack() as stack:
        workspace = Workspace(Path(stack.enter_context(tempfile.TemporaryDirectory())))
        cohort = stack.enter_context(encoded_cohort(header_of(message), table, Limits(), workspace))
        predictor, every = correction.correct(message, cohort), cohort.read(0, rows)
        means = predictor.predict(every).means
        error = bias.gauge(cohort, predictor).remainder(every, means).error
    e, *arms = (table.read(f"true_{k}", 0, rows) / UNIT for k in ("propensity", "control", "treated"))
    control, treated = (np.array(arms) - encoding.outcome.centre) / encoding.outcome.scale - means["outcome"]
    fitted = means["treatment"]
    a, b = (e - fitted) / (fitted * (1 - fitted)), fitted * control + (1 - fitted) * treated
    numbers = [at for at, column in enumerate(encoding.columns) if not column.covariate().levels]
    x = np.where(every.codes == BLANK, 0.0, every.codes)[numbers][:12]
    seen = {f"tree, cells of {leaf}": paired(tree_cells(x, leaf), a, b) for leaf in (8, 64, 512)}
    seen |= {
        f"tables of {order}": tables(x, order, bins, a, b) for order, bins in ((1, 128), (2, 24), (3, 8))
    }
    seen |= {f"{count} neighbours": neighbours(x, count, a, b) for count in (1, 10)}
    for probe, value in (seen | {"the product's probe": np.mean(a * error)}).items():
        print(f"{probe:24}{value / np.mean(a * b):6.2f}")


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
