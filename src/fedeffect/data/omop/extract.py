"""Tells one extract of a hospital's tables from another, by what no study and no bar can change."""

from fedeffect.data.omop import cdm
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.exact.message import sha256

_SAMPLE = 4096  # people, whose dates nobody outside could guess even if ids count up


def mark_of_extract(engine: Engine, tables: Tables) -> str:
    """A hash of its people's ids, and of when some of them were first observed."""
    [people] = tables.store.arrays("people")
    engine.put("marked", {"person": people[:: len(people) // _SAMPLE + 1]})
    periods = tables.read(cdm.PERIOD, Among("person", "FROM marked"))
    starts = engine.rows(f"SELECT min(first_day) FROM {periods} GROUP BY person ORDER BY person")
    engine.run(f"DROP TABLE marked; DROP TABLE {periods}")
    return sha256(people.tobytes() + repr(starts).encode())
