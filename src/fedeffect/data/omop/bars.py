"""Finds all that a policy's barred concepts stand for in a site's vocabulary, or why that cannot be told."""

from fedeffect.data.omop import cdm
from fedeffect.data.omop.barred import Bars
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.manifest import Access
from fedeffect.data.omop.tables import Among, Tables


def apply_bars(engine: Engine, tables: Tables, access: Access) -> None:
    """From now on, the tables give out no barred record."""
    if not access.barred:
        return
    engine.put("bars", {"id": access.barred})
    lineage = tables.read(cdm.ANCESTOR, Among("ancestor", "FROM bars"))
    engine.run(
        f"CREATE TEMP TABLE barred AS SELECT descendant FROM {lineage} UNION FROM bars EXCEPT SELECT 0"
    )
    mapped = tables.read(cdm.RELATIONSHIP, Among("other", "FROM barred"))
    codes = f"SELECT concept FROM {mapped} WHERE withdrawn IS NULL AND concept <> 0"
    spared = engine.rows(
        f"""SELECT concept, other FROM {tables.read(cdm.RELATIONSHIP, Among("concept", codes))}
        WHERE withdrawn IS NULL AND concept NOT IN ({codes} AND kind = '{cdm.AS_VALUE}')"""
    )
    [standard], [concepts] = (
        engine.arrays(f"{query} ORDER BY 1").values()
        for query in ("FROM barred", f"FROM barred UNION {codes}")
    )
    engine.run("DROP TABLE bars; DROP TABLE barred")
    tables.bars = Bars(access.barred, standard, concepts, frozenset(spared))


def unenforceable(engine: Engine, tables: Tables, access: Access) -> dict[int, str]:
    """A sentence, for the hospital alone, on each barred concept whose descendants are not known.

    A standard concept is its own ancestor. One that has been retired has lost its descendants.
    """
    if not access.barred:
        return {}
    engine.put("bars", {"id": access.barred})
    standard = dict(
        engine.rows(
            f"SELECT concept, standard FROM {tables.read(cdm.CONCEPT, Among('concept', 'FROM bars'))}"
        )
    )
    placed = engine.rows(
        f"SELECT DISTINCT ancestor FROM {tables.read(cdm.ANCESTOR, Among('ancestor', 'FROM bars'))}"
    )
    engine.run("DROP TABLE bars")

    def fault(concept: int) -> str | None:
        if concept not in standard and (concept,) not in placed:
            return "is not in the vocabulary. Correct the id, or load the vocabulary"
        if standard.get(concept, "") is None and tables.has(cdm.CONCEPT, "standard"):
            return "is not a standard concept, and so has no descendants. Bar those that it maps to"
        return None if (concept,) in placed else "has no row in concept_ancestor. Load that table whole"

    return {
        concept: f"policy.toml bars {concept}, which {why}. Until then the site answers no new study."
        for concept in access.barred
        if (why := fault(concept))
    }
