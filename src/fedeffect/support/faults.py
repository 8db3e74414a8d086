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
    is_of_machine = isinstance(error, OSError) or _is_of_machine(cause) or follows_a_shortage(error)
    return isinstance(error, _OF_THE_INPUTS) and not is_of_machine


def follows_a_shortage(error: BaseException) -> bool:
    """Whether it was raised in cleaning up after a MemoryError, as `zipfile`'s ValueError is."""
    earlier = None if error.__suppress_context__ else error.__context__
    return earlier is not None and (isinstance(earlier, MemoryError) or follows_a_shortage(earlier))


def _is_of_machine(cause: BaseException | None) -> bool:
    return cause is not None and (isinstance(cause, OSError | MemoryError) or _is_of_machine(cause.__cause__))
