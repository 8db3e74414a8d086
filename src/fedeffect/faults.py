"""Tells an error that follows from a computation's inputs from one that belongs to the machine."""

_OF_THE_INPUTS = (
    ArithmeticError,
    AssertionError,
    AttributeError,
    LookupError,
    NameError,
    NotImplementedError,
    RecursionError,
    StopIteration,
    TypeError,
    ValueError,
)


def is_inherent(error: BaseException) -> bool:
    """Whether the same inputs would give this error anywhere. No other error may end a study or refuse one.

    Ask it only of an error from a pure computation. Any kind that is not known is put down to the machine.
    """
    cause = error.__cause__
    return isinstance(error, _OF_THE_INPUTS) and not isinstance(error, OSError) and not _is_of_machine(cause)


def _is_of_machine(cause: BaseException | None) -> bool:
    return cause is not None and (isinstance(cause, OSError | MemoryError) or _is_of_machine(cause.__cause__))
