"""Submit studies and read estimates from Python. docs/analysts.md is the guide.

>>> with Client("~/fedeffect") as client:  # doctest: +SKIP
...     result = client.run("study.toml")
>>> result.estimate.effect  # doctest: +SKIP
Interval(estimate=-0.009, low=-0.014, high=-0.004)
"""

from fedeffect.client.client import Client, StudyFailed
from fedeffect.client.result import Result, as_frame
from fedeffect.client.series import SeriesResult
from fedeffect.study.model import StudyError
from fedeffect.wire.dial import Unreachable
from fedeffect.wire.endpoint import Rejected
from fedeffect.wire.shown import NotPublished

__all__ = [
    "Client",
    "NotPublished",
    "Rejected",
    "Result",
    "SeriesResult",
    "StudyError",
    "StudyFailed",
    "Unreachable",
    "as_frame",
]
