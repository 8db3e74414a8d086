"""An estimate in its study's own terms: the question, the answer, and what must be read with them."""

import re
from collections.abc import Iterator
from dataclasses import dataclass

from fedeffect.combining.estimate.types import Estimate, SecondaryOutcome
from fedeffect.console import wording
from fedeffect.console.paper.limits import row_limit
from fedeffect.console.wording import CONTRIBUTED, POPULATIONS, RATIOS, Scale, plural
from fedeffect.study.model import Study
from fedeffect.wire.shown import Publication, Shown
from fedeffect.wire.study_api import Status


@dataclass
class Paper:
    status: Status
    study: Study | None
    estimate: Estimate
    publication: Publication

    @classmethod
    def of(cls, shown: Shown, study: Study | None = None) -> "Paper":
        return cls(shown.status, study, shown.estimate, shown.publication)

    def __post_init__(self) -> None:
        terms = self.publication.terms
        self.treated = _spoken(terms.treated or "treatment")
        self.control = _spoken(terms.control or "control")
        self.arms = [name[0].upper() + name[1:] for name in (self.treated, self.control)]
        self.outcome = _spoken(terms.outcome or "the outcome")
        self.time_unit = terms.time_unit or "units of time"
        self.row = "patient" if self.estimate.omop else "record"  # a flat table may repeat a patient
        if self.estimate.labels and self.estimate.labels.row:
            self.row = self.estimate.labels.row
        self.is_risk = self.estimate.outcome_type != "continuous"
        self.level = wording.RISK if self.is_risk else Scale("Mean", terms.outcome_unit)
        self.difference = self.level._replace(name=f"{self.level.name} difference")
        self.ratio = "hazard_ratio" if self.estimate.estimands.hazard_ratio else "risk_ratio"
        self.contributed = sum(site.status in CONTRIBUTED for site in self.estimate.sites)

    @property
    def main(self) -> SecondaryOutcome:
        """The main outcome's figures, in the same form as the others'."""
        estimate = self.estimate
        fields = dict.fromkeys(SecondaryOutcome.__struct_fields__)
        for part in (estimate, estimate.estimands, estimate.sensitivity):
            fields |= {name: getattr(part, name) or None for name in fields if hasattr(part, name)}
        return SecondaryOutcome(**fields)

    @property
    def setting(self) -> str:
        hospitals = plural(len(self.estimate.sites), "hospital")
        if self.contributed < len(self.estimate.sites):
            hospitals = f"{self.contributed:,} of {hospitals}"
        return f"{plural(self.estimate.rows, self.row)} at {hospitals}"

    @property
    def endpoint(self) -> str:
        if bounds := self.estimate.outcome_bounds:
            return f"{self.outcome} ({wording.bounds(bounds.low, bounds.high)})"
        if not self.estimate.survival:
            return self.outcome
        return f"{self.outcome} within {self.estimate.survival.curve[-1].time:g} {self.time_unit}"

    def question(self) -> str:
        whom = POPULATIONS[self.estimate.estimand or "ate"]
        trimmed = ", after trimming" if self.estimate.trimming else ""
        if any(each.step == "unmatched" for each in self.estimate.attrition):
            trimmed = f"{trimmed} and matching" if trimmed else ", after matching"
        rows = row_limit(self.estimate)
        effect = f"The effect of {self.treated} versus {self.control} on {self.endpoint}"
        return f"{effect}, {whom}{trimmed}{rows and f', counting {rows}'}"

    @property
    def is_risk_unknown(self) -> bool:
        """Whether follow-up stops so far short of the horizon that the estimate only bounds the risk."""
        checks = self.estimate.diagnostics
        return any(check.name == "follow_up" and "is unknown" in check.sentence for check in checks)

    def answer(self) -> str:
        if self.is_risk_unknown:
            return self._answer_without_risks()
        effect = self.estimate.effect
        arms = (self.estimate.arms.treated.outcome, self.estimate.arms.control.outcome)
        treated, control = (self.level.text(arm).partition(" (")[0] for arm in arms)
        unit = f" {self.level.unit}".rstrip()
        difference = self.difference.text(effect).replace(" (", f"{unit} (95% CI ")
        if ratio := getattr(self.main, self.ratio):
            difference += f" and a {RATIOS[self.ratio].name.lower()} of {wording.ratio(ratio)}"
        doubt = " The difference's interval includes zero." if effect.low <= 0 <= effect.high else ""
        return (
            f"In {self.setting}, the adjusted {'risk of' if self.is_risk else 'mean'} {self.endpoint} was "
            f"{treated}{unit} with {self.treated} and {control} with {self.control}, "
            f"a difference of {difference}.{doubt}"
        )

    def _answer_without_risks(self) -> str:
        answer = (
            f"In {self.setting}, the risk of {self.endpoint} is unknown, since too few were followed so long."
        )
        if ratio := self.main.hazard_ratio:
            answer += (
                f" While they were followed, the hazard ratio of {self.treated} to {self.control} was "
                f"{wording.ratio(ratio)}."
            )
        return answer

    def key_figures(self) -> Iterator[tuple[str, str]]:
        """Those beside the headline. Face value and the like appear only where they differ from it."""
        estimate = self.estimate
        for name, arm in ((self.treated, estimate.arms.treated), (self.control, estimate.arms.control)):
            yield (
                f"{self.level.heading}, {name}",
                "unknown" if self.is_risk_unknown else self.level.text(arm.outcome),
            )
        for field in ("risk_ratio", "hazard_ratio", f"calibrated_{self.ratio}"):
            if value := getattr(self.main, field):
                yield RATIOS[field].name, wording.ratio(value)
        if any(site.status == "discordant" for site in estimate.sites):
            yield "Every site at face value", self.difference.text(estimate.face_value)
            yield "Discordant sites replaced", self.difference.text(estimate.consensus)
        if self.contributed < len(estimate.sites):
            yield "Allowing for missing sites", self.difference.text(estimate.whole_network)

    def alerts(self) -> list[str]:
        """The estimate's warnings, and any failed check that they leave out."""
        warnings = self.estimate.warnings
        found = [wording.without_field_names(warning) for warning in warnings]
        for check in self.estimate.diagnostics:
            if check.verdict == "fail" and not any(check.sentence in warning for warning in warnings):
                found.append(check.sentence)
        if self.publication.version < self.status.versions:
            found.insert(0, "This is not the latest version: late sites have added to it since.")
        return [*map(self.named, found)]

    def named(self, text: str) -> str:
        """With the names of the arms and of each measurement, in place of the stored words."""
        if labels := self.estimate.labels:
            text = re.sub(r"\w+", lambda word: labels.covariates.get(word[0], word[0]), text)
        arms = {"treated": self.treated, "control": self.control}
        return re.sub(r"(?<=\bthe )(treated|control)(?= arm\b)", lambda word: arms[word[0]], text)


def _spoken(name: str) -> str:
    """A column's name as words. A condition stays as it was written."""
    return name.replace("_", " ") if re.fullmatch(r"[\w ]+", name) else name
