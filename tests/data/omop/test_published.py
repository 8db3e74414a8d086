"""Each study file of docs/protocols.md runs to an estimate, on made-up patients whom no treatment affects."""

import datetime
import random
import re
from collections import defaultdict
from pathlib import Path

import pytest

from fedeffect.local.inprocess import run_study
from fedeffect.study.omop.design import design_of
from fedeffect.study.parse import parse_study, read_document
from tests.data.omop import records as cdm

ROOT = Path(__file__).parents[3]
FILES = sorted(ROOT.glob("examples/protocols/published/*.toml"))
DOMAINS = {1: "Drug", 2: "Condition", 3: "Measurement", 4: "Procedure", 5: "Visit", 9: "Meas Value"}
"""By a placeholder's third digit from the end."""
POSITIVE, HOSPICE, PRIMARY = 2100000901, 2100000902, 32902


class Hospital:
    """A patient has what the study asks for, and seldom what rules her out."""

    def __init__(self, study):
        self.design = design = design_of(study)
        self.draw, self.rows = random.Random(0), defaultdict(list)
        self.units = [
            unit for each in (*design.lookbacks.values(), *design.concepts.values()) if (unit := each.unit)
        ]
        unwanted = re.findall(r"NOT (\w+)|(\w+) = 0", study.cohort)
        names = [
            design.lookbacks[name].concepts if name in design.lookbacks else name
            for name in map(max, unwanted)
        ]
        causes = (self.ids(each.cause) for each in design.concepts.values() if each.cause)
        self.causes = [POSITIVE, *sorted(set().union(*causes))]
        self.arms = [self.needs(arm) for arm in design.arms]
        self.later = {concept for name in design.outcomes for concept in self.ids(name)}
        everything = {concept for each in design.concepts.values() for concept in each.included}
        looked_at = {concept for each in design.lookbacks.values() for concept in self.ids(each.concepts)}
        looked_at |= {concept for name in design.named if name in study.cohort for concept in self.ids(name)}
        rare = {concept for name in (*names, *design.censoring) for concept in self.ids(name)}
        self.usual = looked_at - rare - self.arms[0] - self.arms[1]
        self.rare = everything - self.usual - self.arms[0] - self.arms[1]
        self.stays = {concept for concept in everything - rare if domain_of(concept) == "Visit"}
        self.stays |= {
            each for name in design.outcomes for each in self.needs(name) if domain_of(each) == "Visit"
        }
        for concept in (*everything, POSITIVE, HOSPICE):
            self.rows["concept"].append((concept, "A placeholder", domain_of(concept), "S"))
            self.rows["concept_ancestor"].append((concept, concept))
        for person in range(
            3000 if study.matching and study.matching.ratio == 100 else 1500
        ):  # for its noise
            self.patient(person)

    def ids(self, name):
        return {
            each
            for read in self.design.definitions.origins(name)
            if read.concepts
            for each in self.design.concepts[read.concepts].included
        }

    def needs(self, name):
        """Its own concepts, and those that it must be with or during."""
        given = self.design.concepts[name]
        others = [given.of, given.during, *(each.concepts for each in given.with_)]
        return {*given.included}.union(*(self.needs(other) for other in others if other))

    def patient(self, person):
        draw, design = self.draw, self.design
        first, last = design.index.study_period or (datetime.date(2015, 1, 1), datetime.date(2019, 1, 1))
        zero = (first - cdm.date(0)).days + draw.randint(0, min((last - first).days, 900))
        third = 56 if "course" in design.arms[0] else 0  # the injection that is day 0
        end = (
            draw.choice([2500] * 4 + [draw.randint(design.landmark + 1, design.landmark + design.horizon)])
            + third
        )
        self.rows["person"].append(
            (person, draw.choice([cdm.FEMALE, cdm.MALE]), first.year - draw.randint(50, 60))
        )
        self.rows["observation_period"].append((person, zero - 1000, zero + end))
        self.rows["death"] += [(person, zero + end, self.causes[person % len(self.causes)])] * (end < 2500)
        is_first = draw.random() < 0.5
        chosen = (
            self.arms[0] | (self.arms[1] if is_first else set()) if design.entry else self.arms[not is_first]
        )
        records = [
            (each, day) for each in chosen for day in range(0, 2500 if domain_of(each) == "Drug" else 1, 28)
        ]
        records += [(each, day) for each in self.usual for day in (-200, -170, -140, -3)]
        records += [(each, draw.randint(-900, 1900)) for each in self.rare if draw.random() < 0.05]
        for concept in (
            each for each in sorted(self.later) if draw.random() < (0.9 if design.measures else 0.25)
        ):
            day = third + draw.randint(design.landmark + 1, min(design.horizon, design.landmark + 380))
            records += [(concept, day), (concept, day + 90), *((stay, day) for stay in self.stays)]
        for concept, day in sorted(each for each in records if each[1] <= end):
            self.record(person, concept, zero + day)

    def record(self, person, concept, day):
        rest = {
            "Drug": (day + 29,),
            "Condition": (PRIMARY,),
            "Measurement": (round(self.draw.uniform(10, 14), 2), [*self.units, 0][0], POSITIVE),
            "Visit": (day + 5, HOSPICE if person % 4 == 0 else 0),
        }
        table = next(name for name in cdm.COLUMNS if name.startswith(domain_of(concept).lower()))
        self.rows[table].append((person, concept, day, *rest.get(domain_of(concept), ())))


def domain_of(concept):
    return DOMAINS[concept // 100 % 10]


@pytest.mark.parametrize("path", FILES, ids=lambda path: path.stem)
def test_a_published_protocol_runs(path, tmp_path):
    document = read_document(path)
    study, database = parse_study(document), cdm.Database()
    database.rows = Hospital(study).rows
    estimate = run_study(study, {"site": cdm.compiled(database, tmp_path, document)}).estimate
    effect = estimate.effect
    assert estimate.rows > 500 and abs(effect.estimate) < effect.high - effect.low < 0.3
    assert f"({path.relative_to(ROOT)})".replace("(", "(../") in (ROOT / "docs/protocols.md").read_text()
