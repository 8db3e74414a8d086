"""Adds the other outcomes of a compiled cohort to a block. Each costs only its events and its prior cases."""

from dataclasses import replace

import numpy as np

from fedeffect.cohort.rows import Block, Ending, FollowUp, OtherOutcome, Places, Unread
from fedeffect.exact.maths import Floats
from fedeffect.study.model import Question
from fedeffect.study.omop.events import CohortTable
from fedeffect.study.other_outcomes import other_outcomes

_NOBODY = np.zeros(0, np.intp)


def with_deaths(block: Block, rows: Places, table: CohortTable) -> Block:
    """For a study whose outcomes have no times. `rows` are the block's rows in the table."""
    _, died = table.at_risk(int(rows[0]), int(rows[-1]) + 1)
    ending = np.where(died[rows - rows[0]], Ending.COMPETING, Ending.HORIZON)
    return replace(block, ending=ending.astype(np.uint8))


def with_events(block: Block, rows: Places, question: Question, table: CohortTable) -> Block:
    """`rows` are the block's rows in the table. An outcome that the site cannot resolve is missing."""
    assert question.follow_up is not None
    horizon = question.follow_up.horizon
    origin = question.follow_up.landmark or 0.0
    start, stop = int(rows[0]), int(rows[-1]) + 1
    places = np.full(stop - start, -1)
    places[rows - start] = np.arange(len(rows))

    def lived(days: Floats) -> Floats:
        return (days - origin) / (horizon - origin)

    def in_block(listed: Places) -> Places:
        found = places[listed]
        return found[found >= 0]

    days, died = table.at_risk(start, stop)
    ending = np.where(days == horizon, Ending.HORIZON, Ending.CENSORED).astype(np.uint8)
    ending[died] = Ending.COMPETING
    at_risk = FollowUp(lived(days[rows - start]), ending[rows - start])

    def listed(outcome: str) -> OtherOutcome:
        events = table.events(outcome, start, stop)
        if events is None:
            nothing = FollowUp(np.zeros(0), np.zeros(0, np.uint8))
            return OtherOutcome(_NOBODY, np.zeros(0), nothing, np.arange(len(rows)), _NOBODY)
        struck = in_block(events.rows)
        follow_up = FollowUp(
            lived(events.days[places[events.rows] >= 0]), np.full(len(struck), Ending.EVENT, np.uint8)
        )
        return OtherOutcome(struck, np.ones(len(struck)), follow_up, _NOBODY, in_block(events.excluded))

    others = Unread(lambda: [listed(other.text) for other in other_outcomes(question)])
    main = table.events(question.outcome, start, stop)
    assert main is not None
    excluded = np.zeros(len(rows), bool)
    excluded[in_block(main.excluded)] = True
    return replace(block, others=others, at_risk=at_risk, excluded=excluded)
