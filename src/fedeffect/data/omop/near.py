"""The kinds of visit and the results that a concept set omits, but that may mean what it lists."""

import re
from collections.abc import Iterable, Mapping
from typing import Literal

from fedeffect.data.omop import cdm
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.standard import maps_to
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.data.omop.vocabulary import Resolved, names_of
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.sections import folded
from fedeffect.study.omop.sets import ConceptSet

INPATIENT, EMERGENCY, EMERGENCY_AND_INPATIENT = 9201, 9203, 262
_ELSEWHERE = "VALUES (42898160), (581476), (581458)"
"""Visits that may last, but not in a hospital: to another institution, at home, and to a pharmacy."""

_NO = re.compile(r"\b(negative|no|not|non\w*|absent|normal|undetect\w*|never)\b")
_YES = re.compile(r"\b(positive|detect\w*|present|reactive|abnormal|yes|confirmed|isolated)\b")
_UNDECIDED = re.compile(
    r"\b(indeterminate|inconclusive|equivocal|invalid|borderline|unknown|pending|cancel\w*|unsatisfactory|"
    r"insufficient|not (done|tested|performed|applicable))\b"
)

_MEANINGS = dict.fromkeys((9191, 4126681, 4181412, 45877985, 45879438, 45884084), "yes")
_MEANINGS |= dict.fromkeys((9189, 9190, 4132135, 45878583, 45880296), "no")
"""The usual results of SNOMED and LOINC, for a site whose vocabulary does not name them."""
IS_LONG = "last_day > day + 1 AND NOT is_never(last_day)"
"""A visit of no known kind may be an admission if it lasts two nights."""

Answer = Literal["listed", "other results", "unlisted results", "blank results", "ignored"]


def other_visits(engine: Engine, tables: Tables, design: Design, resolved: Resolved) -> None:
    """Fills `near (place, concept, is_unmapped)`. A kind that mostly lasts a night may be an admission."""
    engine.put("near", {"place": (), "concept": (), "is_unmapped": ()})
    admissions, emergencies = (
        design.places(name for name, ids in resolved.members.items() if kind in ids)
        for kind in (INPATIENT, EMERGENCY)
    )
    if "visit" not in resolved.filled or not (admissions or emergencies):
        return
    elsewhere = tables.read(cdm.ANCESTOR, Among("ancestor", _ELSEWHERE))
    unmapped = "SELECT 0 UNION FROM unplaced"
    engine.put("kinds", dict(zip(("concept", "lasts"), tables.store.arrays("visits"), strict=True)))
    engine.run(
        f"""INSERT INTO near SELECT unnest($admissions::BIGINT[]), concept, concept IN ({unmapped}) FROM (
            SELECT concept FROM kinds WHERE lasts = 1 OR concept IN ({unmapped})
            EXCEPT SELECT descendant FROM {elsewhere} EXCEPT ({_ELSEWHERE})
        ) WHERE concept <> {EMERGENCY_AND_INPATIENT}
        UNION SELECT unnest($either::BIGINT[]), {EMERGENCY_AND_INPATIENT}, false""",
        admissions=admissions,
        either=[*admissions, *emergencies],
    )
    engine.run(
        """DELETE FROM near WHERE (place, concept) IN (
            SELECT place, concept FROM members UNION ALL SELECT place, concept FROM excluded
        )"""
    )


def answers(engine: Engine, tables: Tables, concepts: ConceptSet, found: Iterable[int]) -> dict[int, Answer]:
    """What each of the results that were `found` is to a set that lists some.

    One that has a listed one's name, or that the vocabulary maps to the same concept, is listed too. A test
    that is answered yes or no may have no other word for the listed answer.
    """
    ids = sorted({*found, *concepts.results})
    engine.put("results", {"concept": ids})
    standard = dict(engine.rows(f"FROM {maps_to(tables, 'FROM results')} ORDER BY standard"))
    engine.run("DROP TABLE results")
    names = {each: folded(name) for each, name in names_of(engine, tables, ids).items()}
    listed = {key for each in concepts.results for key in (standard.get(each, each), names.get(each) or each)}
    meant = {_meaning(each, names) for each in concepts.results} - {None}
    told: dict[int, Answer] = {0: "blank results"}
    for each in filter(None, ids):
        if each in concepts.results:
            told[each] = "listed"
        elif each in concepts.ignored_results:
            told[each] = "ignored"
        elif listed.intersection((standard.get(each, each), names.get(each))):
            told[each] = "listed"
        else:
            is_doubt = _meaning(each, names) in (*(meant or ["yes"]), None)
            told[each] = ("other results" if meant else "unlisted results") if is_doubt else "ignored"
    return _with_two_answers(told, names)


def _with_two_answers(told: dict[int, Answer], names: Mapping[int, str]) -> dict[int, Answer]:
    """Where a test has only one other result, and its name says nothing, that is the other answer."""
    others = [each for each, answer in told.items() if each and answer != "listed"]
    if len(others) == 1 and _meaning(others[0], names) is None:
        return told | {others[0]: "ignored"}
    return told


def _meaning(result: int, names: Mapping[int, str]) -> str | None:
    patterns = {"undecided": _UNDECIDED, "no": _NO, "yes": _YES}
    said = (meaning for meaning, pattern in patterns.items() if pattern.search(names.get(result, "")))
    return next(said, _MEANINGS.get(result))
