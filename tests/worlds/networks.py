"""Small networks for the estimator's tests."""

import numpy as np
import pyarrow as pa

from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study
from fedeffect.synth import make_world, sample


def memory_table(table):
    def values(column):
        if pa.types.is_dictionary(column.type) or pa.types.is_string(column.type):
            return np.array(column.to_pylist(), object)
        return column.cast(pa.float64()).to_numpy()

    return MemoryTable.of({name: values(table[name]) for name in table.column_names})


def synthetic(scenario, scale=1.0, seed=0):
    """A scenario's study, tables and truth."""
    world = make_world(scenario, scale, seed)
    samples = {site.name: sample(world, site.name) for site in world.sites}
    first, *others = (each.truth for each in samples.values())
    for other in others:
        first |= other
    tables = {name: memory_table(each.table) for name, each in samples.items()}
    return parse_study(world.study.document()), tables, first
