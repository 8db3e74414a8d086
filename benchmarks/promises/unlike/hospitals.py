"""Hospitals that differ in blanks, levels, units and missing outcomes, but not in the effect."""

import datetime
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from scipy.special import expit

EFFECT = -0.1
QUIRKS = ("plain", "blanks", "levels", "units", "outcomes", "grades")
"""Each names a hospital. Every other extract of its table has the quirk."""
COHORTS = ("age >= 18", "weight >= 82", "creatinine < 1.2")
FIRST_DATE = datetime.date(2020, 1, 1)


@dataclass(frozen=True)
class Extract:
    """One version of a hospital's table. Its date tells it from the others."""

    site: str
    number: int
    seed: int

    @classmethod
    def dated(cls, site: str, date: str, seed: int) -> "Extract":
        return cls(site, (datetime.date.fromisoformat(date) - FIRST_DATE).days, seed)

    def cohort_rows(self, cohort: str) -> int:
        return len(self._patients().query(cohort.replace("AND", "and")))

    def write(self, folder: Path) -> None:
        table, staged = self._patients(), folder.parent / f"{folder.name}-{self.site}.staged"
        if self._has("units"):
            table["creatinine"] = (table.creatinine * 88.4).round()
        if self._has("grades"):
            table["grade"] *= 10
        table.to_parquet(staged, index=False)
        noon = datetime.datetime.combine(FIRST_DATE + datetime.timedelta(self.number), datetime.time(12))
        os.utime(staged, (noon.timestamp(), noon.timestamp()))
        staged.replace(folder / f"{self.site}.parquet")

    def _has(self, quirk: str) -> bool:
        return self.site == quirk and self.number % 2 == 0

    def _patients(self) -> pd.DataFrame:
        """In the network's units."""
        draw = np.random.default_rng([self.seed, QUIRKS.index(self.site), self.number])
        rows = int(draw.integers(20_000, 40_000))

        def flags(chance: Any) -> Any:
            return draw.random(rows) < chance

        age, creatinine = draw.normal(65, 12, rows).round(), draw.lognormal(0, 0.35, rows).round(2)
        grade, payer = draw.integers(1, 5, rows), draw.choice(["public", "private"], rows)
        sick = flags(0.15 * (self._has("blanks") or self._has("levels")))
        severity = (age - 65) / 20 + np.log(creatinine) + 0.5 * (grade - 2.5)
        treated = flags(expit(0.7 * severity - 0.5 + 2 * sick))
        died = flags(0.12 + 0.4 * expit(severity) + 0.4 * sick + EFFECT * treated)
        own_payer = np.where(sick, "charity", np.where(flags(0.2), "veterans", payer))
        return pd.DataFrame(
            {
                "age": age,
                "weight": draw.normal(78, 13, rows).round(),
                "creatinine": creatinine,
                "grade": grade,
                "smoker": np.where(sick & self._has("blanks"), np.nan, flags(0.3)),
                "payer": own_payer if self._has("levels") else payer,
                "treated": treated.astype(int),
                "died": np.where(flags(expit(severity - 1) * self._has("outcomes")), np.nan, died),
            }
        )


def near_repeats(cohort: str, seed: int) -> list[dict[str, Any]]:
    """Studies between which sites reuse their work."""
    covariates = ["age", "creatinine", "grade", "smoker", "payer"]
    main: dict[str, Any] = {"treatment": "treated", "outcome": "died", "outcome_type": "binary"}
    main |= {"covariates": covariates, "cohort": cohort, "seed": seed}
    older = main | {"cohort": f"{cohort} AND age >= 50"}
    return [main, main | {"subgroups": {"renal": "creatinine > 1"}}, older, older | {"modifiers": ["payer"]}]
