"""All that the statistics may know of where a study's rows come from."""

from typing import NamedTuple


class Intake(NamedTuple):
    is_mapped: bool
    """Whether each hospital prepared and registered the columns, so it may lack one or code it otherwise."""
    has_provenance: bool
    """Whether a site's summaries say how it made the rows."""
    has_history: bool
    """Whether each row comes with the patient's coded records."""
    drops_prior_outcomes: bool


STORED = Intake(is_mapped=True, has_provenance=False, has_history=False, drops_prior_outcomes=False)
COMPILED = Intake(is_mapped=False, has_provenance=True, has_history=True, drops_prior_outcomes=True)
