"""Which further outcomes are censored at the same times as the main one, or as each other."""

import numpy as np

from fedeffect.cohort.rows import Alike, Block, Ending, FollowUp, OtherOutcome, Places
from fedeffect.study.conditions import Mask

SAME_TIME = 0.002  # of the horizon, which allows for rounding
_FEW = 0.005  # of an arm: too few to bias an estimate
_LEAST_SEEN = 0.75  # of an outcome's losses, for another's model of loss to serve it
_ENDS_COMPARED = 4  # the latest, so that the work is linear in the outcomes


class End:
    """Where one outcome's follow-up ends, and the further outcomes that share that end."""

    def __init__(self, followed: FollowUp, comparable: Mask, at_risk: FollowUp) -> None:
        self.followed = followed
        self.places: list[int] = []
        self._comparable = comparable
        self._lost = at_risk.ending == Ending.CENSORED
        self._unlisted = self._disagreeing(at_risk, slice(None))

    @classmethod
    def of_main(cls, block: Block) -> "End":
        assert block.at_risk is not None
        comparable = block.known if block.excluded is None else block.known & ~block.excluded
        return cls(FollowUp(block.outcome, block.ending), comparable, block.at_risk)

    @classmethod
    def of_other(cls, other: OtherOutcome, at_risk: FollowUp) -> "End":
        followed = other.of_everyone(at_risk)
        followed.lived[other.missing] = np.nan  # which agrees with no time
        return cls(followed, np.ones(len(followed.lived), bool), at_risk)

    def apart(self, other: OtherOutcome) -> Mask:
        """The rows in which this outcome is censored at another time."""
        assert other.follow_up is not None
        apart = self._unlisted.copy()
        apart[other.rows] = self._disagreeing(other.follow_up, other.rows)
        apart[other.missing] = False
        return apart

    def suits(self, other: OtherOutcome, treated: Mask) -> bool:
        """Whether its model of loss can serve that outcome, in both arms."""
        assert other.follow_up is not None
        apart = self.apart(other)
        # An outcome that nearly everyone soon has can say little of who is lost later.
        lost = self._lost.copy()
        lost[other.rows] = other.follow_up.ending == Ending.CENSORED
        lost[other.missing] = False
        seen = lost & ((self.followed.ending == Ending.CENSORED) | ~self._comparable)
        rows, apart_in, lost_in, seen_in = (
            np.bincount(each, minlength=2) for each in (treated, treated[apart], treated[lost], treated[seen])
        )
        sees_enough = (seen_in >= _LEAST_SEEN * lost_in - 1) | (lost_in - seen_in <= _FEW * rows)
        return bool(((apart_in <= _FEW * rows) & sees_enough).all())

    def _disagreeing(self, other: FollowUp, rows: Places | slice) -> Mask:
        """Whether one is censored while the other is still followed, or `other` is censored at this event."""
        longer = other.lived - self.followed.lived[rows]
        is_censored = self.followed.ending[rows] == Ending.CENSORED
        other_is_censored = other.ending == Ending.CENSORED
        ends_first = (~is_censored & (longer > SAME_TIME)) | (~other_is_censored & (longer <= SAME_TIME))
        together = is_censored & (np.abs(longer) <= SAME_TIME)
        agrees = ends_first | together | ~(is_censored | other_is_censored)
        return np.asarray(~agrees & self._comparable[rows])


def censored_apart(block: Block) -> list[Alike]:
    """The outcomes whose follow-up often does not end with the main one's."""
    if block.at_risk is None:
        return []
    main = End.of_main(block)
    ends: list[End] = []
    for place, other in enumerate(block.others):
        if other.follow_up is None or main.suits(other, block.treated):
            continue
        end = next((each for each in ends[-_ENDS_COMPARED:] if each.suits(other, block.treated)), None)
        if end is None:
            end = End.of_other(other, block.at_risk)
            ends.append(end)
        end.places.append(place)
    return [tuple(end.places) for end in ends]
