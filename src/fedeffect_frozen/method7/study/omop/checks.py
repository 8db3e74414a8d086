"""Checks the columns that a lowered study reads. Its design decides them, so no site need be asked."""

from ...study.model import Question
from ...study.omop.design import design_of
from ...study.roles import uses


def unused_sets(question: Question) -> list[str]:
    """The concept sets from which the study reads nothing."""
    design = design_of(question)
    read = {column for _, column in uses(question)}
    named = (name for name in design.named if read.intersection(design.columns_of(name)))
    used = design.with_settings([*named, *design.arms, *design.outcomes, *design.censoring])
    used |= design.with_settings(design.index.excluded_covariates or ())
    return [name for name in design.named if name not in used]
