"""The names of a compiled cohort's columns."""

import re

AGE = "age"
SEX = "sex"
INDEX_YEAR = "index_year"
DEMOGRAPHICS = (AGE, SEX, INDEX_YEAR)
SEXES = ("female", "male")
STUDY_DAY = "study_day"
"""The days from the first date of the study period to day 0, if there is such a period."""

CARE_SITE = "care_site"
GROUPS = {
    "race": {"american_indian": 8657, "asian": 8515, "black": 8516, "pacific_islander": 8557, "white": 8527},
    "ethnicity": {"hispanic": 38003563, "not_hispanic": 38003564},
}
"""Each level of these columns, in sorted order, and the concept whose descendants it takes in."""
LABELLED = (*GROUPS, CARE_SITE)
"""The columns of text that a cohort has only if its study reads them."""

TREATED = "treated"
DAYS_TO_TREATMENT = "days_to_treatment"
DAYS_AT_RISK = "days_at_risk"
"""The follow-up if no outcome ends it."""
DIED = "died"
AFTER_DAY_0 = (TREATED, DAYS_TO_TREATMENT, DAYS_AT_RISK, DIED)
CHOICES = ("last choice", "discharge day", "ending in grace")
"""Of a grace period, as `events.Choices` has them. No study can name them."""
DAY_0 = "date of day 0"
"""It orders a patient's rows, where every episode is one. No study can name it."""

ONE_DRUG = "one_drug_on_day_0"
OBSERVED = "prior_observation"
IN_PERIOD = "in_study_period"
UNTREATED = "not_already_treated"
STAYED = "in_hospital_after_landmark"
FOLLOWED = "followed_past_landmark"
NO_PRIOR_OUTCOME = "no_prior_outcome"
RULES = (ONE_DRUG, OBSERVED, IN_PERIOD, UNTREATED, STAYED, FOLLOWED, NO_PRIOR_OUTCOME)
"""The design's rules are flags. They begin the study's `cohort`, so attrition is counted as for any other."""
NO_OUTCOME_BY_DAY_0 = "no_outcome_by_day_0"
"""With a landmark, the part of `NO_PRIOR_OUTCOME` that treatment cannot have caused."""

LARGEST_ID = 10**15 - 1
_MEASUREMENT = re.compile(r"measurement_(\d{1,15})_unit_(\d{1,15})")


def prior(outcome: str) -> str:
    """An outcome's own name is its event, so this is its flag for "recorded before day 0"."""
    return f"prior_{outcome}"


def days_to(outcome: str) -> str:
    return f"days_to_{outcome}"


def first_day_of(name: str) -> str:
    """The day of the first record that a measure counts, or of an outcome in a grace period.

    No study can name it.
    """
    return f"first day of {name}"


def measurement(concept: int, unit: int) -> str:
    """A measurement's latest value in the covariates' windows. Each unit has a column of its own."""
    return f"measurement_{concept}_unit_{unit}"


def measured(column: str) -> tuple[int, int] | None:
    """The concept and the unit, if the column is a `measurement`."""
    found = _MEASUREMENT.fullmatch(column)
    return (int(found[1]), int(found[2])) if found else None
