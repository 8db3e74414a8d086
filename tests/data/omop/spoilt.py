"""A sound OMOP hospital as data frames, a study that reads all of it, and many ways to spoil its records.

Days count from 1970. Each way spoils some patients, and is listed under the cause that a site should name.
"""

from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

TARGET, COMPARATOR, BLEED, RASH, DIABETES, SWAB, CREATININE = range(1100, 1800, 100)
"""Each has two descendants, whose ids are one and two higher. Records use the descendants."""
COLDS = [4000, 4001, 4002]
INPATIENT, OUTPATIENT, THROUGH_EMERGENCY, OBSERVATION_ROOM, CARE_HOME = 9201, 9202, 262, 581385, 42898160
POSITIVE, NEGATIVE, DETECTED, NOT_DETECTED, POSITIVE_IN_LOINC = 9191, 9189, 45877985, 9190, 45884084
MG_DL, UMOL_L, FEMALE, MALE = 8840, 8749, 8532, 8507
OLD = 50_000  # added to an id, for a concept that is not standard and maps to it
FIRST, LAST, NEVER = 16_436, 19_722, 2_932_896

STUDY = {
    "outcome": "bleed",
    "secondary_outcomes": ["rash", "infection", "any_death"],
    "cohort": "age >= 18 AND sex = 'female' AND codes >= 2 AND (creatinine < 1.5 OR creatinine IS NULL)",
    "concepts": {
        "target": [TARGET],
        "comparator": [COMPARATOR],
        "stay": [INPATIENT],
        "bleed": {"include": [BLEED], "during": "stay"},
        "rash": [RASH],
        "infection": {"include": [SWAB], "results": [POSITIVE]},
        "any_death": {"death": True},
        "diabetes": [DIABETES],
        "test": [CREATININE],
    },
    "lookbacks": {
        "codes": {"concepts": "diabetes", "days": [-365, 0], "take": "count"},
        "creatinine": {"concepts": "test", "days": [-180, 0], "take": "latest", "unit": MG_DL},
    },
    "new_users": {"target": "target", "comparator": "comparator", "on_treatment": {}},
    "follow_up": {"horizon": 365},
}
NAMES = {
    "condition_occurrence": ("condition", "condition_start_date", None),
    "drug_exposure": ("drug", "drug_exposure_start_date", "drug_exposure_end_date"),
    "measurement": ("measurement", "measurement_date", None),
    "visit_occurrence": ("visit", "visit_start_date", "visit_end_date"),
    "observation_period": (None, "observation_period_start_date", "observation_period_end_date"),
    "death": (None, "death_date", None),
}
CONDITIONS, DRUGS, TESTS, VISITS, PERIODS, DEATHS = NAMES


def vocabulary():
    roots = dict.fromkeys((TARGET, COMPARATOR), "Drug") | dict.fromkeys((BLEED, RASH, DIABETES), "Condition")
    roots |= dict.fromkeys((SWAB, CREATININE), "Measurement")
    domains = {root + step: domain for root, domain in roots.items() for step in range(3)}
    domains |= dict.fromkeys(COLDS, "Condition") | dict.fromkeys((FEMALE, MALE), "Gender")
    domains |= dict.fromkeys((INPATIENT, OUTPATIENT, THROUGH_EMERGENCY, OBSERVATION_ROOM, CARE_HOME), "Visit")
    names = {POSITIVE: "Positive", NEGATIVE: "Negative", DETECTED: "Detected", NOT_DETECTED: "Not detected"}
    names |= {POSITIVE_IN_LOINC: "POSITIVE", MG_DL: "milligram per deciliter", UMOL_L: "micromole per liter"}
    rows = [(each, f"Concept {each}", domain, "S") for each, domain in domains.items()]
    rows += [(each, name, "Meas Value", "S") for each, name in names.items()]
    rows += [(each + OLD, "Retired", domain, None) for each, domain in domains.items()]
    pairs = [(each, each) for each in domains] + [(root, root + step) for root in roots for step in (1, 2)]
    maps = [(each + OLD, each, "Maps to") for each in domains] + [(each, each, "Maps to") for each in domains]
    return {
        "concept": pd.DataFrame(
            rows, columns=["concept_id", "concept_name", "domain_id", "standard_concept"]
        ),
        "concept_ancestor": pd.DataFrame(pairs, columns=["ancestor_concept_id", "descendant_concept_id"]),
        "concept_relationship": pd.DataFrame(
            maps, columns=["concept_id_1", "concept_id_2", "relationship_id"]
        ),
    }


def hospital(seed, size=3000):
    random = np.random.default_rng(seed)

    def waited(yearly):
        return np.ceil(random.exponential(365 / yearly, size)).astype(int)

    def records(who, root, day, **others):
        concept = root + random.integers(1, 3, len(who)) * (np.min(root) < COLDS[0])
        return pd.DataFrame({"person": who, "concept": concept, "source": 0, "day": day, **others})

    person, day0 = np.arange(size), random.integers(FIRST + 730, LAST - 100, size)
    death = np.where(random.random(size) < 0.08, random.integers(1, 15, size), waited(0.15))
    start, end = (
        day0 - random.integers(400, 730, size),
        np.minimum(day0 + np.minimum(death, waited(0.1)), LAST),
    )
    bleed, rash, infection = (day0 + waited(0.6) for _ in range(3))
    bled, itched, infected = (person[day <= end] for day in (bleed, rash, infection))
    seen, twice = np.repeat(person, 12), person[random.random(size) < 0.7]
    filled, fill = np.nonzero(
        day0[:, None] + 30 * np.arange(13) <= np.minimum(day0 + waited(0.7), end)[:, None]
    )
    drug = np.where(random.random(size) < 0.5, TARGET, COMPARATOR)
    admitted = np.maximum(bleed[bled] - random.integers(0, 4, len(bled)), day0[bled] + 1)

    def sometime(who):
        return random.integers(start[who], end[who] + 1)

    clinic = sometime(seen[::4])
    level = np.round(random.lognormal(0.15, 0.4, size), 2)
    is_dead = day0 + death == end
    return vocabulary() | {
        "person": pd.DataFrame(
            {
                "person": person,
                "gender_concept_id": np.where(random.random(size) < 0.8, FEMALE, MALE),
                "year_of_birth": random.integers(1935, 1985, size),
            }
        ),
        PERIODS: pd.DataFrame({"person": person, "day": start, "end": end}),
        DEATHS: pd.DataFrame({"person": person[is_dead], "day": end[is_dead]}),
        DRUGS: records(
            filled, drug[filled], (day := day0[filled] + 30 * fill), end=day + 29, days_supply=30.0
        ),
        CONDITIONS: _joined(
            records(bled, BLEED, bleed[bled]),
            records(itched, RASH, rash[itched]),
            records(person, DIABETES, day0 - 200),
            records(twice, DIABETES, day0[twice] - 90),
            records(seen, random.choice(COLDS, len(seen)), sometime(seen)),
        ),
        VISITS: _joined(
            records(bled, INPATIENT, admitted, end=bleed[bled] + 2),
            records(seen[::4], OUTPATIENT, clinic, end=clinic),
        ),
        TESTS: _joined(
            records(infected, SWAB, infection[infected], result=POSITIVE),
            records(seen[::6], SWAB, sometime(seen[::6]), result=NEGATIVE),
            records(person, CREATININE, day0 - random.integers(1, 150, size), value=level, unit=MG_DL),
        ),
    }


def _joined(*frames):
    return pd.concat(frames, ignore_index=True)


def write(tables, folder: Path):
    folder.mkdir(parents=True)
    for name, frame in tables.items():
        stem, day, end = NAMES.get(name, (None, None, None))
        names = {
            "person": "person_id",
            "concept": f"{stem}_concept_id",
            "source": f"{stem}_source_concept_id",
        }
        names |= {"day": day, "end": end, "value": "value_as_number", "unit": "unit_concept_id"}
        names["result"] = "value_as_concept_id"
        columns = {column: pa.array(frame[column], from_pandas=True) for column in frame}
        for column in columns.keys() & {"concept", "unit", "result", "year_of_birth"}:
            columns[column] = columns[column].cast(pa.int64())
        for column in columns.keys() & {"day", "end"}:
            columns[column] = columns[column].cast(pa.int32()).cast(pa.date32())
        renamed = {names.get(column, column): cells for column, cells in columns.items()}
        pq.write_table(pa.table(renamed), folder / f"{name}.parquet")
    return folder


def change(table, where="person >= 0", **values):
    """A way to spoil: in the rows that meet `where`, each column takes its number or formula."""

    def spoil(tables, people):
        frame = tables[table]
        rows = frame.eval(where) & frame.person.isin(people)
        new = {name: frame.eval(value) if isinstance(value, str) else value for name, value in values.items()}
        tables[table] = frame.assign(**{name: frame[name].mask(rows, value) for name, value in new.items()})

    return spoil


def of(root):
    return f"{root} <= concept <= {root + 2}"


def _repeated(tables, people):
    for name in (CONDITIONS, DRUGS, TESTS, VISITS):
        tables[name] = _joined(tables[name], tables[name][tables[name].person.isin(people)])


def _with_more(table, concept, **others):
    """Records that are none of the study's business, on the days of the patient's colds."""

    def add(tables, people):
        colds = tables[CONDITIONS].query(f"concept == {COLDS[0]}")
        more = colds[colds.person.isin(people)].assign(concept=concept, **others)
        tables[table] = _joined(tables[table], more)

    return add


def _shifted(tables, people):
    """Each patient's dates move on by 100 to 200 years, as MIMIC's do."""

    def years(rows):
        return 100 + 4 * (rows.person % 25)

    for name in NAMES:
        rows = tables[name]
        moved = {each: rows[each] + years(rows) * 1461 // 4 for each in ("day", "end") if each in rows}
        tables[name] = rows.assign(**moved)
    tables["person"] = tables["person"].assign(year_of_birth=lambda rows: rows.year_of_birth + years(rows))


def _retired_with_no_map(tables, people):
    change(CONDITIONS, of(RASH), concept=RASH + 1 + OLD)(tables, people)
    tables.pop("concept_relationship", None)


def _with_older_ancestry(tables, people):
    newer = pd.DataFrame([(778, "Newer", "Condition", "S")], columns=tables["concept"].columns)
    tables["concept"] = _joined(tables["concept"], newer)
    change(CONDITIONS, of(RASH), concept=778)(tables, people)


def _coded_after_death(tables, people):
    deaths = tables[DEATHS].set_index("person").day
    rows = tables[CONDITIONS]
    is_fatal = rows.eval(of(RASH)) & rows.person.isin(deaths.index.intersection(people))
    tables[CONDITIONS] = rows.assign(day=rows.day.mask(is_fatal, rows.person.map(deaths) + 3))


def _dated_by(unit):
    def spoil(tables, people):
        rows = tables[CONDITIONS]
        rough = rows.day.to_numpy().astype("M8[D]").astype(f"M8[{unit}]").astype("M8[D]").astype(int)
        tables[CONDITIONS] = rows.assign(
            day=rows.day.mask(rows.eval(of(RASH)) & rows.person.isin(people), rough)
        )

    return spoil


def _born_at_first_contact(tables, people):
    first = tables[DRUGS].groupby("person").day.min()
    rows = tables["person"]
    born = rows.year_of_birth.mask(rows.person.isin(people), 1970 + rows.person.map(first) * 4 // 1461)
    tables["person"] = rows.assign(year_of_birth=born)


SETTLED = {
    "retired outcomes": change(CONDITIONS, of(BLEED), concept=f"concept + {OLD}"),
    "retired drugs": change(DRUGS, concept=f"concept + {OLD}"),
    "retired stays": change(VISITS, concept=f"concept + {OLD}"),
    "retired sexes": change("person", gender_concept_id=f"gender_concept_id + {OLD}"),
    "source conditions": change(CONDITIONS, concept=0, source=f"concept + {OLD}"),
    "source drugs": change(DRUGS, concept=np.nan, source=f"concept + {OLD}"),
    "standard source tests": change(TESTS, concept=0, source="concept"),
    "source of an unknown concept": change(CONDITIONS, concept="concept + 900000", source=f"concept + {OLD}"),
    "positive in another vocabulary": change(TESTS, f"result == {POSITIVE}", result=POSITIVE_IN_LOINC),
    "negative in another word": change(TESTS, f"result == {NEGATIVE}", result=NOT_DETECTED),
    "ends from the supply": change(DRUGS, end=np.nan),
    "clinics with no end": change(VISITS, f"concept == {OUTPATIENT}", end=np.nan),
    "unmapped colds": change(CONDITIONS, f"concept == {COLDS[1]}", concept=0),
    "a new feed that is unmapped": _with_more(CONDITIONS, 0, day=lambda rows: rows.day.clip(18_900)),
    "care homes": _with_more(VISITS, CARE_HOME, end=lambda rows: rows.day + 60),
    "repeated rows": _repeated,
    "shifted dates": _shifted,
}
"""A site must give the sound tables' answer."""

DOUBTED = {
    "undated records": [
        change(CONDITIONS, of(RASH), day=np.nan),
        change(CONDITIONS, of(BLEED), day=-1),
        change(CONDITIONS, of(RASH), day=10_957),
        change(CONDITIONS, of(BLEED), day=-24_107),
        change(TESTS, of(SWAB), day=NEVER),
    ],
    "records of nobody": [change(CONDITIONS, of(RASH), person="person + 1000000")],
    "posthumous records": [_coded_after_death],
    "rough dates": [_dated_by("M"), _dated_by("Y")],
    "blank ends": [
        change(VISITS, end=np.nan),
        change(DRUGS, end=np.nan, days_supply=np.nan),
        change(DRUGS, end=np.nan, days_supply=9999),
    ],
    "unmapped visits|outage": [change(VISITS, concept=0)],
    "one-day records|blank ends": [change(VISITS, end="day - 1")],
    "unended records": [change(VISITS, f"concept == {INPATIENT}", end=NEVER)],
    "blank results|results that may be lost": [change(TESTS, f"result == {POSITIVE}", result=0)],
    "blank values": [change(TESTS, of(CREATININE), value=np.nan)],
    "codes for unknown": [change(TESTS, "value > 1.2", value=code) for code in (9_999_999, -1, 0)],
    "other results": [change(TESTS, f"result == {POSITIVE}", result=DETECTED)],
    "other units": [
        change(TESTS, of(CREATININE), unit=UMOL_L, value="value * 88.4"),
        change(TESTS, of(CREATININE), unit=0),
    ],
    "other visits": [
        change(VISITS, f"concept == {INPATIENT}", concept=kind)
        for kind in (THROUGH_EMERGENCY, OBSERVATION_ROOM)
    ],
    "retired concepts|unplaced concepts": [_retired_with_no_map],
    "unplaced concepts": [change(CONDITIONS, of(RASH), concept=777), _with_older_ancestry],
    "unmapped periods|unmapped records|outage": [
        change(CONDITIONS, "day > 18700", concept=0),
        change(CONDITIONS, "day < 18200", concept=0),
    ],
    "early deaths": [change(DEATHS, day="day - day % 30")],
    "undated deaths": [change(DEATHS, day=np.nan), change(DEATHS, day=29_220)],
    "undated periods": [change(PERIODS, day=day) for day in (-25_567, -25_202, 0)],
    "faulty periods": [change(PERIODS, day=np.nan)],
    "late births": [_born_at_first_contact],
    "unknown ages": [change("person", year_of_birth=year) for year in (0, 1900)],
    "unknown sexes": [change("person", gender_concept_id=123_456)],
}
"""A site must give nearly that answer, or else name one of those causes."""
