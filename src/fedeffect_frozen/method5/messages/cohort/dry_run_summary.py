"""What a dry run's summary holds beyond a Profile's: sums that add up to the network's counts."""

import numpy as np

from ...messages.cohort.criteria import STEPS, criteria
from ...messages.score.sealed import part
from ...messages.sums import Layout
from ...study.model import Question

NOISE = 4.0  # patients


def dry_run_layout(question: Question) -> Layout:
    """The events are of both arms together, so that a dry run says nothing of the effect.

    An arm's further rows are those beyond its count of patients with an outcome.
    """
    shapes = {
        "further rows": (2,),
        "lost": (len(STEPS),),
        "excluded": (len(criteria(question)), 2),
        "events": (int(question.outcome_type != "continuous"),),
    }
    return Layout(tuple(part(name, np.full(shape, NOISE)) for name, shape in shapes.items()))
