"""OMOP hospitals whose patients have many faint codes, written a kind of record at a time."""

import numpy as np

from benchmarks.accuracy.designs import tables
from benchmarks.accuracy.designs.worlds import compiled
from fedeffect.local.inprocess import run_study
from fedeffect.site.omop.permitted import PermittedCohort
from fedeffect.study.parse import parse_study

BLEED, STROKE, NEVER = tables.EVENT, tables.SHOCK, 10**6
CONCEPTS = {"new": [tables.TARGET], "old": [tables.COMPARATOR], "bleed": [BLEED], "stroke": [STROKE]}
NEW_USERS = {"target": "new", "comparator": "old"}


class Patients:
    """Days count from each one's day 0. Nothing is recorded after a death, or once she is lost."""

    def __init__(self, rng, count, death=NEVER, lost=NEVER):
        self.rng, self.count, self.tables = rng, count, tables.Hospital(rng, count)
        self.age = rng.integers(40, 90, count)
        death = np.minimum(death, np.where(self.chance(0.02), 700, 900))
        self._last = np.minimum(death, lost)
        self.tables.people(self.age, self._last, (death < 900) & (death <= lost))
        self.add(299, self.days(-700, 900))

    def chance(self, share):
        return self.rng.random(self.count) < share

    def days(self, first, last):
        return self.rng.integers(first, last + 1, self.count)

    def add(self, concept, day, who=True, *further):
        self.tables.records(concept, who & (day <= self._last), day, *further)

    def score(self, first, codes=10):
        """So many conditions in the year before, and how many of them each patient has, standardised."""
        flags = self.rng.random((codes, self.count)) < 0.2
        for concept, has in enumerate(flags, first):
            self.add(concept, self.days(-360, -31), has)
        return (flags.sum(axis=0) - 0.2 * codes) / np.sqrt(0.16 * codes)

    def start(self, treated, last=400):
        for drug, who in (tables.TARGET, treated), (tables.COMPARATOR, ~treated):
            self.add(drug, 0, who, np.minimum(last, self._last))


def study(outcome, *secondary, horizon=100, **design):
    outcomes = {"outcome": outcome, "secondary_outcomes": [*secondary], "follow_up": {"horizon": horizon}}
    return outcomes | {"concepts": CONCEPTS, "new_users": NEW_USERS | design}


def estimate_of(document, hospitals, folder, **options):
    """Several studies of the same hospitals may share a folder."""
    for at, each in enumerate(hospitals):
        if not (own := folder / "sites" / f"site_{at}").exists():
            each.tables.write(own)
    sites = compiled(document, folder / "sites", folder / f"cohorts-{len([*folder.iterdir()])}")
    question = parse_study(document).question()
    permitted = {site: PermittedCohort(table, question) for site, table in sites.items()}
    return run_study(question, permitted, **options).estimate
