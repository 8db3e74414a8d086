"""The kinds of record that studies read, and their tables."""

from typing import Literal, get_args

Domain = Literal["condition", "drug", "procedure", "measurement", "observation", "device", "visit"]
DOMAINS: tuple[Domain, ...] = get_args(Domain)
CORE_DOMAINS, OPTIONAL_DOMAINS = DOMAINS[:4], DOMAINS[4:]
"""Many sound databases have no records of the second kind."""
Particular = Literal["race", "ethnicity", "care_site", "discharge_destination", "cause_of_death"]
TABLES: dict[Domain, str] = {
    "condition": "condition_occurrence",
    "drug": "drug_exposure",
    "procedure": "procedure_occurrence",
    "measurement": "measurement",
    "observation": "observation",
    "device": "device_exposure",
    "visit": "visit_occurrence",
}
