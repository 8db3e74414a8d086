"""The widest study whose models can be fitted: journal/wide-studies.md."""

import math
from collections import Counter

from fedeffect.messages.cohort.encoding import Encoding, Outcome
from fedeffect.messages.learner.regressions import Problem, problem_of
from fedeffect.messages.learner.terms import DesignColumns
from fedeffect.planning.cohort.consensus import AgreedColumns
from fedeffect.study.model import Question, StudyError
from fedeffect.study.other_outcomes import modelled
from fedeffect.study.spelling import some_of

_MOST_COLUMNS = 2500
_MOST_CURVATURE = 25_000_000  # models times columns squared. It admits 2,000 flags with a competing event
_MOST_NAMED = 5


def check_least_width(question: Question, columns: AgreedColumns) -> None:
    """What the standing profiles alone show. The Profile round can only add columns and models."""
    count = len(question.covariates)
    encoding = Encoding(
        columns.described[:count], Outcome(), columns.described[count:], crowded=columns.crowded
    )
    check_width(problem_of(modelled(question), encoding, question.resolved_estimand), encoding)


def check_width(problem: Problem, encoding: Encoding) -> None:
    """Raises StudyError if a Fit round's curvature would be too large to hold and to open."""
    columns = DesignColumns(problem.covariates)
    most = min(math.isqrt(_MOST_CURVATURE // len(problem.models)), _MOST_COLUMNS)
    if columns.treatment <= most:
        return
    counts = Counter(at for at in columns.covariate.tolist() if at < len(encoding.columns))
    widest = [f"{encoding.columns[at].name!r} ({count})" for at, count in counts.most_common() if count > 2]
    reason = (
        f"The covariates make {columns.treatment:,} columns, one for each number, flag, level and blank, but "
        f"a study with {len(problem.models)} models can have at most {most:,}. Use fewer covariates"
    )
    if widest:
        reason += f", or merge levels in those with the most: {some_of(widest, _MOST_NAMED)}"
    raise StudyError(f"{reason}.")
