"""Studies that are drawn or built to make the parsers work hard. Each fits within a submission.

`python -m tests.study.hostile FIRST LAST` tries those seeds, and prints each that passes a cap.
"""

import json
import random
import resource
import signal
import sys
import time
from contextlib import contextmanager, suppress
from copy import deepcopy

import psutil

from fedeffect.study.check import Offer, check_columns
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from fedeffect.study.roles import uses
from tests.data.omop import records as cdm
from tests.data.omop import test_atlas as atlas

MOST_BYTES = 256 << 10
MOST_S, MOST_MORE_BYTES = 15, 512 << 20
"""For one study, in the process's own time. The slowest takes about a sixth of that."""

FLAT = {
    "title": "A study",
    "treatment": "a = 1",
    "outcome": "y",
    "outcome_type": "survival",
    "follow_up": {"time": "days", "horizon": 365, "competing": "died", "on_treatment": {"stop": "stopped"}},
    "covariates": ["x", "z", "ratio"],
    "modifiers": ["x"],
    "cohort": "x BETWEEN 1 AND 5 AND (code LIKE 'i5%' OR code IN ('038.9', '04')) AND day > '2020-01-01'",
    "subgroups": {"old": "NOT age < 65"},
    "negative_controls": ["n IS NOT NULL"],
    "derived": {"ratio": "coalesce(u / sqrt(v), 0)", "frail": "ratio > 2"},
    "labels": {"treated": "A"},
    "sites": {"exclude": ["east"]},
}
DEFINITION = atlas.definition(
    atlas.event(CorrelatedCriteria=atlas.group(atlas.AT_STAY)),
    atlas.event(
        "Measurement", atlas.TEST, OccurrenceStartDate={"Op": "gt", "Value": "2000-1-1"}, **atlas.HIGH
    ),
    rules=[atlas.group(atlas.related(atlas.ULCERS, -10, 0), Groups=[atlas.group(atlas.AT_STAY, kind="ANY")])],
    EndStrategy=atlas.ON_ASPIRIN,
    CensoringCriteria=[atlas.ULCERS],
)
OMOP = cdm.study(
    concepts={
        "high": {"include": [cdm.CREATININE], "value": "between 1.5 and 9", "unit": cdm.MG_DL},
        "late": {"of": "bleed", "gap_days": 3, "with": [{"concepts": "ulcer", "days": [-9, 0]}]},
    },
    lookbacks={"bleeds": {"concepts": "bleed", "days": [-90, -1], "take": "count"}},
    covariates=["high", "bleeds"],
    secondary_outcomes=["late"],
    cohort="age > 40 AND NOT often",
    derived={"often": "bleeds > 2"},
)
OFFERS = {
    "code": Offer("text", ("038.9", "04", "i50")),
    "day": Offer("date"),
    "kind": Offer("text", tuple(f"kind {n}" for n in range(100))),
}
PIECES = [
    *"019.eE+-*/(),'\"_%?[]\\<>= \t\n\0aßİ٣",
    *(" AND ", " OR ", "NOT ", " BETWEEN ", " IN (", " LIKE ", " IS NULL", "abs(", "x", "''", "1e999", "0.0"),
]
FORMS = [
    *("({} AND {})", "({} OR {})", "(NOT {})", "({} BETWEEN {} AND {})", "({} > {})", "({} IN (1, 2))"),
    *("({} + {})", "({} / {})", "-{}", "ln({})", "least({}, {})", "({} IS NULL)", "({} LIKE '%a_')"),
]
ODD = [
    None,
    True,
    -1,
    0,
    1e308,
    -1e308,
    0.5,
    float("nan"),
    float("inf"),
    2**31,
    2**63,
    10**30,
    "",
    [],
    {},
    [[]],
    [{}],
]


def with_definition(definition):
    sets = {"defined": {"atlas": json.dumps(definition, separators=(",", ":"))}}
    return cdm.study(concepts=sets, secondary_outcomes=["defined"])


def drawn(seed):
    draw = random.Random(seed)
    kind = draw.choice(["flat", "omop", "atlas", "translated", "condition"])
    if kind == "condition":
        text = drawn_formula(draw, draw.randint(1, 9))[:20_000]
        return FLAT | {"cohort": pumped(draw, text) if draw.random() < 0.3 else text}
    if kind == "atlas":
        return with_definition(mutated(draw, DEFINITION))
    if kind == "translated":
        translated = json.loads(parse_study(with_definition(DEFINITION)).concepts["defined"].translated)
        sets = {"defined": {"translated": json.dumps(mutated(draw, translated))}}
        return cdm.study(concepts=sets, secondary_outcomes=["defined"])
    return mutated(draw, FLAT if kind == "flat" else OMOP)


def drawn_formula(draw, depth):
    if not depth:
        return draw.choice(["x", "x", "frail", "ratio", "1", "0", "1e308", "'a'", '"q r"', "true"])
    form = draw.choice(FORMS)
    return form.format(drawn_formula(draw, depth - 1), *(drawn_formula(draw, depth // 3) for _ in range(2)))


def pumped(draw, text):
    for _ in range(draw.randint(1, 3)):
        at = draw.randint(0, len(text))
        piece = text[at : at + draw.randint(1, 12)] if draw.random() < 0.5 else draw.choice(PIECES)
        text = text[:at] + piece * (draw.choice([1, 30, 6000]) // max(len(piece), 1) or 1) + text[at:]
    return text


def mutated(draw, document):
    document = deepcopy(document)
    for _ in range(draw.randint(1, 2)):
        places = [*places_in(document)]
        holder, key = draw.choice(places)
        value, chance = holder[key], draw.random()
        most = MOST_BYTES // 3 // (len(json.dumps(value)) + 10)
        copies = min(draw.choice([2, 90, most]), most)
        if chance < 0.25:
            holder[key] = deepcopy(draw.choice(ODD))
        elif chance < 0.35:
            other, its_key = draw.choice(places)
            holder[key] = deepcopy(other[its_key])
        elif chance < 0.4 and isinstance(holder, dict):
            holder[pumped(draw, key)] = holder.pop(key)
        elif isinstance(value, str):
            holder[key] = pumped(draw, value)
        elif isinstance(value, list):
            holder[key] = value * copies
        elif isinstance(value, dict):
            holder[key] = value | {f"{name}{at}": value[name] for at in range(copies) for name in value}
        else:
            holder[key] = draw.choice([-1, 1]) * 10 ** draw.randint(0, 20)
    return document


def places_in(value):
    keys = value if isinstance(value, dict) else range(len(value)) if isinstance(value, list) else ()
    for key in keys:
        yield value, key
        yield from places_in(value[key])


def diamonds(count):
    return {"d0": "age", "d1": "age"} | {f"d{n}": f"d{n - 1} + d{n - 2}" for n in range(2, count)}


def nested_ranges(name):
    text = f"least({','.join([name] * 9000)})"
    for _ in range(8):
        text = f"({text} BETWEEN 0 AND 1)"
    return text


def many_ways(readers, width):
    """`wide` reads a set in 1,640 ways, and each of the readers reads `wide`."""

    def near(name, step, count):
        return [{"concepts": name, "days": [-step * n, 0]} for n in range(1, count + 1)]

    sets = {"near": {"of": "bleed", "with": near("ulcer", 1, 40)}}
    sets["wide"] = {"of": "bleed", "with": near("near", 50, 40)}
    for at in range(readers):
        sets[f"s{at}"] = {"of": "bleed", "with": near("wide", at + 1, 1) * width}
    return cdm.study(concepts=sets, covariates=["s0"])


def many_next_episodes():
    document = cdm.study(concepts={f"s{n}": {"next": "ulcer"} for n in range(9000)})
    del document["new_users"]
    return document | {"entry": {"event": "ulcer", "treatment": "target", "landmark_days": 1}}


def long_when_written_out(key):
    """Each of its conditions has 19,200 tests once the derived ones that it names are written out."""
    derived = {f"d{n}": " OR ".join(f"x>{n + k}" for k in range(480)) for n in range(20)}
    texts = [" OR ".join([f"d{n % 20}" for n in range(39)] + [f"z>{at}"]) for at in range(500)]
    subgroups = {f"s{at}": text.replace("z", "w") for at, text in enumerate(texts[:32])}
    study = {"outcome": "y OR d0", "covariates": ["age"], "modifiers": [], "cohort": "age > 1"}
    return FLAT | study | {"derived": derived, "subgroups": subgroups, "negative_controls": [], key: texts}


def long_list():
    values = ",".join(f"'value {n}'" for n in range(1400))
    return FLAT | {"subgroups": {f"s{at}": f"kind IN ('kind {at}', {values})" for at in range(3)}}


def with_a_long_set():
    definition = atlas.definition(*[atlas.event()] * 2000)
    definition["ConceptSets"][atlas.BLEED]["expression"]["items"] = [
        {"concept": {"CONCEPT_ID": at + 1}} for at in range(3500)
    ]
    return with_definition(definition)


BRIEF = {
    "Criteria": {"Death": {}},
    "StartWindow": atlas.window(None, None),
    "Occurrence": {"Type": 2, "Count": 1},
}
BUILT = {
    "derived diamonds": lambda: FLAT | {"derived": diamonds(99), "cohort": "d98 > 0", "covariates": ["d97"]},
    "derived diamonds of a design": lambda: cdm.study(derived=diamonds(99), cohort="d98 > 0"),
    "a long chain": lambda: cdm.study(derived=diamonds(5000), cohort="d4999 > 0"),
    "nested ranges": lambda: FLAT | {"subgroups": {name: nested_ranges(name) for name in "abcdefghijkl"}},
    "long conditions": lambda: (
        FLAT | {"negative_controls": [" OR ".join(f"c{n}>{k}" for k in range(38)) for n in range(500)]}
    ),
    "controls written out": lambda: long_when_written_out("negative_controls"),
    "outcomes written out": lambda: long_when_written_out("secondary_outcomes"),
    "long lists": long_list,
    "many covariates": lambda: FLAT | {"covariates": [f"c{n}" for n in range(25_000)]},
    "many sets": lambda: cdm.study(
        concepts={f"s{n}": [n + 1] for n in range(1190)},
        covariates=[f"s{n}" for n in range(1190)],
        secondary_outcomes=[f"s{n}" for n in range(500)],
    ),
    "too many sets": lambda: cdm.study(concepts={f"s{n}": [1] for n in range(15_000)}),
    "too many sets that rest on one": lambda: cdm.study(
        concepts={f"s{n}": {"of": "bleed"} for n in range(9000)}
    ),
    "many next episodes": many_next_episodes,
    "many readers": lambda: many_ways(1150, 1),
    "many readings": lambda: many_ways(60, 40),
    "many rules": lambda: with_definition(
        atlas.definition(rules=[{"Type": "ALL", "CriteriaList": [BRIEF]}] * 1000)
    ),
    "a wide rule": lambda: with_definition(atlas.definition(rules=[atlas.group(*[BRIEF] * 1600)])),
    "a long set": with_a_long_set,
    "long numbers": lambda: cdm.study(
        concepts={
            "high": {"include": [1], "value": f"between {'1' * 99_000} and {'1' * 99_000} mg", "unit": 0}
        }
    ),
}


@contextmanager
def capped():
    """Only in a process that may be spoilt."""

    def stop(*_):
        raise TimeoutError(f"over {MOST_S} s")

    signal.signal(signal.SIGPROF, stop)
    signal.setitimer(signal.ITIMER_PROF, MOST_S)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)


def main(names):
    """A study may be accepted or refused. Anything else is a fault."""
    most = psutil.Process().memory_info().vms + MOST_MORE_BYTES
    resource.setrlimit(resource.RLIMIT_AS, (most, most))
    accepted = 0
    for name in names:
        document, began = BUILT[name]() if name in BUILT else drawn(name), time.process_time()
        if len(json.dumps(document, separators=(",", ":"))) > MOST_BYTES:
            assert name not in BUILT, name
            continue
        try:
            with capped(), suppress(StudyError):
                study = parse_study(document)
                accepted += 1
                offers = {column: [OFFERS.get(column, Offer("number"))] for _, column in uses(study)}
                check_columns(study, offers)
        except Exception as error:
            print(f"fault in {name}: {error!r:.200}", flush=True)
        if (seconds := time.process_time() - began) > MOST_S / 10:
            print(f"{name} took {seconds:.1f} s", flush=True)
    print(f"{accepted} accepted")


if __name__ == "__main__":
    main(range(*map(int, sys.argv[1:])) if sys.argv[1:] else BUILT)
