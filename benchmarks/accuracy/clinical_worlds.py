"""Ten ordinary clinical worlds, as tables with a known effect."""

import zlib
from dataclasses import dataclass

import numpy as np
import pandas as pd
from scipy.special import expit, logit

NAMES = (
    *("additive", "curved", "habits", "sepsis-rule", "rare-outcome"),
    *("rare-flags", "stay", "stroke-score", "new-drug", "pressure"),
)
SUBGROUPS = {"old": "age >= 75", "diabetic": "diabetes > 0", "women": "female > 0"}
FLAGS = {"diabetes": 0.25, "hypertension": 0.5, "heart_failure": 0.14, "copd": 0.13, "cancer": 0.1,
         "stroke": 0.07, "dementia": 0.05, "liver": 0.03}  # fmt: skip


@dataclass
class Draw:
    tables: list  # the treatment is `t`, and the outcome `y`
    covariates: list
    binary: bool
    hidden: np.ndarray  # each row's true propensity, and its mean outcome in each arm

    @property
    def study(self):
        kind = "binary" if self.binary else "continuous"
        return {
            "treatment": "t",
            "outcome": "y",
            "outcome_type": kind,
            "covariates": self.covariates,
            "subgroups": SUBGROUPS,
        }

    def oracle(self, rows=slice(None)):
        """In these rows: the true effect, and the AIPW estimate and standard error with the true models."""
        e, m0, m1 = self.hidden[:, rows]
        t, y = (np.concatenate([table[name] for table in self.tables])[rows] for name in "ty")
        score = m1 - m0 + (y - np.where(t, m1, m0)) / np.where(t, e, e - 1)
        return float((m1 - m0).mean()), float(score.mean()), float(score.std() / len(score) ** 0.5)


def _patients(rng, n, rare):
    frail, acute, renal = rng.normal(0, 0.45, (3, 1)) + rng.normal(0, 0.9, (3, n))

    def z(mean):
        return mean + rng.normal(0, 0.75, n)

    x = {"age": (66 + 13 * z(0.7 * frail)).clip(18, 100).round(),
         "sbp": (128 + 22 * z(-0.5 * acute)).clip(60, 240).round(),
         "pulse": (85 + 17 * z(0.6 * acute)).clip(35, 190).round(),
         "breaths": (19 * np.exp(0.22 * z(0.6 * acute))).round(),
         "hb": (12.5 + 2 * z(-0.3 * frail - 0.3 * renal)).round(1),
         "bmi": (27 * np.exp(0.24 * z(-0.1 * frail))).round(1),
         "creatinine": (0.4 + 0.65 * np.exp(0.65 * z(0.6 * renal + 0.3 * frail))).round(2),
         "crp": (1 + 20 * np.exp(1.2 * z(0.6 * acute))).round(),
         "lactate": (0.3 + 1.3 * np.exp(0.6 * z(0.7 * acute))).round(1),
         "admissions": rng.poisson(np.exp(z(0.5 * frail) - 0.8)),
         "female": rng.binomial(1, 0.5, n),
         "confused": rng.binomial(1, expit(-1.9 + 0.7 * acute + 0.6 * frail))}  # fmt: skip
    x["crp"][rng.random(n) < expit(rng.normal(-1.3, 0.5) - 0.5 * acute)] = np.nan
    x["lactate"][rng.random(n) < expit(rng.normal(-0.4, 0.5) - 0.8 * acute)] = np.nan
    for name, share in (FLAGS | rare).items():
        x[name] = rng.binomial(1, expit(logit(share) + rng.normal(0, 0.25) + 0.6 * frail))
    x["route"] = np.array(["elective", "emergency", "transfer"])[np.digitize(z(0.6 * acute), [-0.6, 1.2])]
    return x


def _laws(name, x, rng, rare):
    """One site's log odds of treatment, and the outcome's predictor and what treatment adds to it."""
    age, sbp, pulse = (x["age"] - 66) / 13, (x["sbp"] - 128) / 20, (x["pulse"] - 85) / 16
    hb, bmi, kidney = (
        (x["hb"] - 12.5) / 1.7,
        np.log(x["bmi"] / 27) / 0.18,
        np.log(x["creatinine"] / 1.1) / 0.42,
    )
    crp, lactate = np.nan_to_num(np.log(x["crp"] / 22)), np.nan_to_num(x["lactate"] - 1.8)
    urgent, tested = x["route"] != "elective", ~np.isnan(x["lactate"])
    harms = 0.2, 0.05, 0.5, 0.3, 0.6, 0.3, 0.4, 0.6
    burden = sum(harm * x[flag] for flag, harm in zip(FLAGS, harms, strict=True)) - 0.3
    risk = 0.4 * age + 0.25 * kidney - 0.15 * sbp + 0.15 * pulse - 0.15 * hb + 0.12 * crp + burden
    risk += 0.3 * urgent + 0.3 * np.log1p(x["admissions"]) - 0.35
    want = 0.3 * age + 0.2 * kidney + 0.2 * pulse + 0.15 * crp + 0.1 * bmi + 0.6 * burden + 0.4 * urgent - 0.8
    quality, keen = rng.normal(size=2)
    risk, want = risk + 0.25 * quality, want + 0.45 * keen + 0.2 * quality - 0.15 * x["female"]
    base, gain = -1.7, -0.3
    if name == "curved":
        bends = 0.2 * np.minimum(sbp**2, 6) + 0.12 * np.minimum(bmi**2, 6) + 0.5 * tested - 0.7
        want += bends + 0.7 * (lactate > 0.7) + 0.6 * (x["hb"] < 10)
        risk += bends + 0.25 * np.minimum(lactate, 6) + 0.4 * np.maximum(-hb - 0.8, 0) + 0.08 * age**2
    elif name == "habits":
        causes = np.stack([age, kidney, pulse, hb, 2.0 * x["diabetes"], 2.0 * x["heart_failure"]])
        habit = rng.normal(size=6)
        want += 0.3 * habit @ causes + 0.8 * (x["age"] > rng.choice([65, 70, 75, 80])) - 0.3
        risk += (0.04 * habit + 0.07 * rng.normal(size=6)) @ causes
        gain += rng.normal(0, 0.15)
    elif name == "sepsis-rule":
        rule = 1 * (x["sbp"] <= 100) + (x["breaths"] >= 22) + x["confused"] >= 2
        want, risk = want + 1.5 * rule - 0.1, risk + 0.9 * rule + 0.3 * x["confused"] - 0.2
    elif name == "rare-outcome":
        base = -4.3
    elif name == "rare-flags":
        codes = np.stack([x[f] for f in rare])
        harm, other = np.random.default_rng(7).normal(size=(2, len(rare)))
        want, risk = (
            want + (0.4 + 0.4 * harm + 0.3 * other) @ codes - 0.2,
            risk + (0.5 + 0.5 * harm) @ codes - 0.3,
        )
    elif name == "stay":
        return want + 0.2 * np.minimum(lactate, 5), 1.5 + 0.35 * risk + 0.06 * np.minimum(lactate, 5), -0.1
    elif name == "stroke-score":
        points = x["heart_failure"] + x["hypertension"] + x["diabetes"] + 2 * x["stroke"] + x["female"]
        points = points + (x["age"] >= 65) + (x["age"] >= 75)
        clearance = (140 - x["age"]) * (1 - 0.15 * x["female"]) / x["creatinine"]
        want = 0.6 * want + 1.3 * (points >= 3) - 1.2 * (clearance < 30) - 0.9 * (x["hb"] < 10) - 0.2
        risk, base = 0.7 * risk + 0.25 * points + 0.4 * (clearance < 30), -2.8
    elif name == "new-drug":
        want += 0.4 * keen - 0.7 * age - 1.6 + 0.7 * x["diabetes"] * (x["bmi"] > 30)
        risk, gain = risk + 0.2 * x["diabetes"] * bmi, -0.35 + 0.2 * age - 0.3 * x["heart_failure"]
    elif name == "pressure":
        want += 1.4 * (x["sbp"] >= np.where(x["diabetes"], 130, 140)) + 0.3 * sbp - 0.4
        level = 130 + 11 * sbp + 1.2 * np.maximum(sbp, 0) ** 2 + 2.5 * age + 1.5 * bmi + 1.2 * age * sbp
        return want, level + 2 * x["diabetes"] * np.maximum(kidney, 0) + 2 * quality, -6 - 2.5 * sbp
    return want, base + risk, gain


def _clinical(name, sizes, seed):
    rare = {f"code_{i}": p for i, p in enumerate(np.geomspace(0.002, 0.02, 40)) if name == "rare-flags"}
    tables, hidden = [], []
    for site, n in enumerate(sizes):
        rng = np.random.default_rng([zlib.crc32(name.encode()), seed, site, n])
        x = _patients(rng, n, rare)
        want, level, gain = _laws(name, x, rng, rare)
        link = {"stay": np.exp, "pressure": np.asarray}.get(name, expit)
        e, m0, m1 = 0.01 + 0.98 * expit(want), link(level), link(level + gain)
        t = rng.binomial(1, e)
        mean = np.where(t, m1, m0)
        if link is expit:
            y = rng.binomial(1, mean)
        else:
            y = (mean * rng.gamma(2, 0.5, n) if name == "stay" else rng.normal(mean, 11)).round(2)
        tables.append(pd.DataFrame(x | {"t": t, "y": y}))
        hidden.append([e, m0, m1])
    return Draw(tables, list(x), link is expit, np.hstack(hidden))


def draw(name, rows, sites, seed):
    """Sites are equal under 20,000 rows. Above that, the largest is 27 times the smallest."""
    shares = np.ones(sites) if rows < 20_000 else np.geomspace(27, 1, sites)
    sizes = np.rint(rows * shares / shares.sum()).astype(int).tolist()
    return _clinical(name, sizes, seed)
