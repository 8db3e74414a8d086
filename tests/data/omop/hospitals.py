"""Hospitals whose target drug raises the hazard of bleeding, and is given more to those who bleed more."""

import math
import random

from tests.data.omop import records as cdm

HAZARD_RATIO = 1.5
STUDY = cdm.study(
    cohort="age >= 45 AND NOT ulcer",
    covariates=["diabetes"],
    modifiers=["sex"],
    negative_controls=["nail"],
    subgroups={"diabetic": "diabetes"},
    concepts={"diabetes": [cdm.DIABETES], "nail": [cdm.NAIL]},
)


def hospital(seed, patients=2500):
    """The database, and the true risk difference at a year of each patient in `STUDY`."""
    draw, database, effects = random.Random(seed), cdm.Database(), []
    for person in range(patients):
        day0, age = draw.randrange(700), draw.randint(40, 90)
        is_diabetic, has_ulcer, creatinine = draw.random() < 0.3, draw.random() < 0.1, draw.gauss(1.1, 0.25)
        frailty = (age - 65) / 40 + 0.7 * is_diabetic + 1.5 * (creatinine - 1.1)
        is_treated = draw.random() < 1 / (1 + math.exp(-1.5 * frailty))
        hazard = 0.15 * math.exp(frailty) / 365
        found = [
            (cdm.TARGET_PILL if is_treated else cdm.COMPARATOR_PILL, day0, None, 90),
            (cdm.CREATININE, day0 - draw.randint(1, 300), round(creatinine, 2), cdm.MG_DL),
            (cdm.GUT_BLEED, day0 + math.ceil(draw.expovariate(hazard * HAZARD_RATIO**is_treated))),
            (cdm.NAIL, day0 + draw.randint(-100, 3000)),
            (cdm.ASPIRIN, day0 + draw.randint(-700, 700)),
            (cdm.ADMISSION, day0 - draw.randrange(5)),
        ]
        found += [(cdm.DIABETES, day0 - 200)] * is_diabetic + [(cdm.ULCER, day0 - 500)] * has_ulcer
        found += [(cdm.AIDS, day0 - 20)] * (draw.random() < 0.05)
        period = day0 - draw.randint(200, 2000), day0 + draw.randint(100, 2000)
        sex, born = draw.choice([cdm.FEMALE, cdm.MALE]), cdm.date(day0).year - age
        database.patient(person, *found, periods=[period], sex=sex, born=born)
        if age >= 45 and not has_ulcer and period[0] <= day0 - 365:
            effects.append(math.exp(-365 * hazard) - math.exp(-365 * hazard * HAZARD_RATIO))
    return database, effects
