"""What the clients ask."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from benchmarks.promises.fleet import REGISTRIES
from benchmarks.promises.record import Posed
from fedeffect import synth

OLDER = ("age", ">=", 45)


@dataclass(frozen=True)
class Question:
    """`study` gives the true counts. `keys` go into its file on top, and select the same rows."""

    study: synth.Study
    keys: dict[str, Any] = field(default_factory=dict)
    variant: dict[str, Any] | None = None
    """How a series asks it, beside the first question. It is owed the same digest either way."""

    @property
    def left_out(self) -> list[str]:
        return self.keys.get("sites", {}).get("exclude", [])

    def document(self) -> dict[str, Any]:
        return self.study.document() | self.keys


def questions(world: synth.World) -> list[Question]:
    return [*own(world), *near(world), *further(world), alone(world)]


def document_of(among: Sequence[Question], posed: Posed) -> dict[str, Any]:
    study = among[posed.question].document() | {"title": posed.title, "seed": posed.seed}
    if posed.coverage:
        study["coverage"] = posed.coverage
    if posed.probe:
        study |= {"covariates": among[0].study.covariates[:1], "modifiers": [], "subgroups": {}}
    return study


def own(world: synth.World) -> list[Question]:
    return [Question(study) for study in (world.study, *world.other_studies)]


def near(world: synth.World) -> list[Question]:
    """Near-repeats of the first question, for which sites reuse their work."""
    first = world.study
    return [
        Question(replace(first, subgroups=dict([*first.subgroups.items()][:1]))),
        Question(replace(first, modifiers=first.modifiers[:1], profiles=())),
        Question(replace(first, cohort=(*first.cohort, OLDER))),
    ]


def alone(world: synth.World) -> Question:
    """The first question, of one site. No round can close without it, whatever befalls it."""
    return Question(world.study, {"sites": {"exclude": [site.name for site in world.sites[1:]]}})


def further(world: synth.World) -> list[Question]:
    """A narrower cohort, chosen sites, derived columns, and a cohort that half the sites have nobody in."""
    first = world.study
    older = replace(first, cohort=(*first.cohort, OLDER))
    chosen = {"sites": {"exclude": [world.sites[1].name]}}
    cohort = first.document().get("cohort", "")
    derived = {
        "derived": {"months": "age * 12", "decade": "FLOOR(age / 10)"},
        "cohort": " AND ".join(filter(None, (cohort, "months >= 540"))),
        "covariates": [*first.covariates, "decade"],
    }
    return [
        Question(older, {}, {"restrict": "age >= 45"}),
        Question(first, chosen, chosen),
        Question(older, derived, derived),
        Question(replace(first, cohort=(*first.cohort, (min(REGISTRIES), "=", 1)), subgroups={})),
    ]
