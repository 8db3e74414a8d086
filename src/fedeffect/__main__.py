"""``python -m fedeffect`` is the ``fedeffect`` command."""

from fedeffect.cli import main

if __name__ == "__main__":
    main(prog_name="fedeffect")
