"""The copies of patients' rows in a site's `data` folder, and their removal."""

import fcntl
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fedeffect.site.home import SiteHome
from fedeffect.site.tables.snapshots import is_made_here
from fedeffect.support.disk import locked

_CHECK, _RANDOM_NAME = "check-", "[a-z0-9_]" * 8  # as `tempfile` makes one


def cohorts_folder(home: SiteHome) -> Path:
    return home.data / "cohorts"


def budget_folder(home: SiteHome) -> Path:
    return home.data / "budget"


@contextmanager
def check_folder(home: SiteHome) -> Iterator[Path]:
    """A scratch folder for `site check`. If that is killed, the lock goes, and the folder can be swept."""
    home.make_data_folder()
    sweep_checks(home)
    with (
        locked(home.data, fcntl.LOCK_SH),
        tempfile.TemporaryDirectory(prefix=_CHECK, dir=home.data) as scratch,
    ):
        yield Path(scratch)


def sweep_checks(home: SiteHome) -> None:
    """Removes what checks have left behind, unless one is running."""
    if folders := [path for path in home.data.glob(_CHECK + _RANDOM_NAME) if _is_left_by_check(path)]:
        with suppress(BlockingIOError, FileNotFoundError), locked(home.data, fcntl.LOCK_EX | fcntl.LOCK_NB):
            for folder in folders:
                shutil.rmtree(folder)


def _is_left_by_check(path: Path) -> bool:
    """A hospital's own `check-20240131` has such a name too, but holds other things."""
    with suppress(OSError):
        return not path.is_symlink() and all(is_made_here(each.name) for each in path.iterdir())
    return False


def drop_copies(home: SiteHome) -> None:
    """Removes every copy, but that of a check which is still running. The hospital's own files stay."""
    sweep_checks(home)
    home.in_hand_file.unlink(missing_ok=True)
    copies = home.snapshots_folder, home.stores_folder, cohorts_folder(home), budget_folder(home)
    for folder in (*copies, home.work_folder, home.pins_folder):
        for path in folder.glob("*"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        with suppress(OSError):  # a link to another disk, or a disk mounted there, stays
            folder.rmdir()
