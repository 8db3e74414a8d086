"""Who asks what, and when. Drugs, outcomes and analysts are Zipf-skewed, and each study has 80 outcomes."""

import random
from dataclasses import dataclass, replace
from itertools import combinations
from typing import Any, Literal

from benchmarks.speed.omop import brands
from benchmarks.speed.traffic import zipf
from fedeffect.synth import omop

ANALYSTS = [f"analyst-{number:03}" for number in range(20)]
RULES = [
    (20, None),
    (55, {"min_site_share": 0.7, "min_patient_share": 0.7, "wait_s": 120}),
    (25, {"min_site_share": 0.8, "min_patient_share": 0.9, "wait_s": 120}),
]
"""Percent of studies, and their rule. None waits for every site."""
DRY_RULE = {"min_site_share": 0.7, "min_patient_share": 0.7, "wait_s": 1}
DRY_SHARE = 0.25  # of the studies, that are first tried by a dry run
THINKING_S = 60


@dataclass(frozen=True)
class Arrival:
    at_s: float
    analyst: int
    kind: Literal["study", "dry run", "screen"]
    question: omop.Question
    coverage: dict[str, Any] | None
    arms: int = 0
    """A screen of so many brands, in place of the drugs."""

    def questions(self) -> list[omop.Question] | list[brands.Pair]:
        if self.arms:
            return [brands.Pair(*pair) for pair in combinations(brands.commonest(self.arms), 2)]
        if self.kind != "screen":
            return [self.question]
        pairs = combinations(omop.DIABETES_DRUGS, 2)
        return [replace(self.question, target=target, comparator=other) for target, other in pairs]

    def document(self) -> dict[str, Any]:
        document = self.question.document()
        if self.arms:
            document = brands.document(self.arms)
        elif self.kind == "screen":
            document |= {"title": "Screen", "new_users": {"arms": list(omop.DIABETES_DRUGS)}}
            for question in self.questions():
                document["concepts"] |= question.document()["concepts"]
        return document | {"coverage": self.coverage} if self.coverage else document


def week(studies: int, an_hour: float, seed: int, analysts: int = len(ANALYSTS)) -> list[Arrival]:
    """No question comes twice, so none can reuse another's answers."""
    draws = random.Random(seed)
    questions: dict[omop.Question, None] = {}
    while len(questions) < studies:
        questions[_question(draws)] = None
    plan = []
    shares, rules = zip(*RULES, strict=True)
    for question in questions:
        at_s = draws.uniform(0, 3600 * studies / an_hour)
        study = Arrival(at_s, zipf(draws, analysts), "study", question, draws.choices(rules, shares)[0])
        plan.append(study)
        if draws.random() < DRY_SHARE and at_s > THINKING_S:
            plan.append(replace(study, at_s=at_s - THINKING_S, kind="dry run", coverage=DRY_RULE))
    return sorted(plan, key=lambda arrival: arrival.at_s)


def _question(draws: random.Random) -> omop.Question:
    pairs = sorted(combinations(omop.DIABETES_DRUGS, 2), key=lambda pair: pair[::-1])
    on_treatment = draws.random() < 0.25
    usual = omop.Question(*pairs[zipf(draws, len(pairs))], on_treatment=on_treatment)
    small = replace(omop.QUESTIONS["arthritis"], on_treatment=on_treatment)
    (design,) = draws.choices([usual, small, omop.QUESTIONS["admissions"]], [7, 2, 1])
    outcome = omop.OUTCOMES[zipf(draws, len(omop.OUTCOMES))]
    others = tuple(each for each in omop.OUTCOMES if each != outcome)
    estimand = draws.choice(["ate", "ate", "att", "overlap"])
    return replace(design, outcome=outcome, secondary_outcomes=others, estimand=estimand)


def screen() -> list[Arrival]:
    """A dry run of cold sites, the screen, and a dry run of other drugs while it runs."""
    question = omop.Question(secondary_outcomes=omop.OUTCOMES[1:])
    other = replace(question, target="golfoxib", comparator="hotelofen")
    return [
        Arrival(0, 0, "dry run", question, DRY_RULE),
        Arrival(THINKING_S / 2, 0, "screen", question, RULES[1][1]),
        Arrival(2 * THINKING_S, 1, "dry run", other, DRY_RULE),
    ]


def legend(arms: int) -> list[Arrival]:
    """The screen, and two studies of other drugs while it runs."""
    other = omop.Question("golfoxib", "hotelofen", secondary_outcomes=omop.OUTCOMES[1:])
    return [
        Arrival(0, 0, "screen", brands.QUESTION, RULES[1][1], arms),
        Arrival(THINKING_S, 1, "study", other, RULES[1][1]),
        Arrival(3 * THINKING_S, 2, "study", replace(other, on_treatment=True), RULES[1][1]),
    ]
