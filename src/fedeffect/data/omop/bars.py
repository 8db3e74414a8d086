"""Whether a policy's barred concepts can be kept out, with their descendants."""

from fedeffect.data.omop import cdm
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.manifest import Access
from fedeffect.data.omop.tables import Among, Tables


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
