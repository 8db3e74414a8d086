"""``python -m fedeffect`` is the ``fedeffect`` command."""

from fedeffect.cli import main

main(prog_name="fedeffect")
