"""Options and arguments that several commands share."""

from collections.abc import Callable
from pathlib import Path

import click
import msgspec

from fedeffect.identity.owner import hand_back

EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
EXISTING_FOLDER = click.Path(exists=True, file_okay=False, path_type=Path)
FOLDER = click.Path(file_okay=False, path_type=Path)


class _NewFile(click.Path):
    """A file to write, checked before the work that fills it."""

    def convert(self, value: object, param: click.Parameter | None, ctx: click.Context | None) -> Path:  # type: ignore[override, unused-ignore]
        path = Path(str(super().convert(str(value), param, ctx)))
        if not path.parent.is_dir():
            self.fail(f"Folder {str(path.parent)!r} does not exist.", param, ctx)
        return path


NEW_FILE = _NewFile(dir_okay=False, writable=True)


def hand_back_after(ctx: click.Context, _: click.Parameter, home: Path | None) -> Path | None:
    """For the `--home` of any command that may write in a node's."""
    if home:
        ctx.call_on_close(lambda: hand_back(home))
    return home


home = click.option(
    "--home",
    type=EXISTING_FOLDER,
    required=True,
    callback=hand_back_after,
    envvar="FEDEFFECT_HOME",
    show_envvar=True,
    help="The folder with your credentials, or the home of `fedeffect up`.",
)
as_json = click.option("--json", "as_json", is_flag=True, help="Print one JSON value and nothing else.")
full = click.option("--full", is_flag=True, help="Print all of a result's tables, after its answer.")
version = click.option("--version", type=click.IntRange(min=1), metavar="V", help="[default: the latest]")
out = click.option("--out", type=NEW_FILE, required=True, help="The file to write.")
study_file = click.argument("study", type=EXISTING_FILE)
study_id = click.argument("study", metavar="ID")
replicas = click.option("--replicas", type=click.Choice([1, 3, 5]), help="How many coordinators to run.")


node_home = click.option(
    "--home", type=EXISTING_FOLDER, required=True, callback=hand_back_after, help="The node's folder."
)


def node_command(run: Callable[[Path], None]) -> click.Group:
    """A command that runs a node when given `--home`, and is otherwise a group of commands about it."""

    @click.group(run.__name__, help=run.__doc__, invoke_without_command=True, no_args_is_help=True)
    @click.option("--home", type=EXISTING_FOLDER, callback=hand_back_after, help="The node's folder.")
    @click.pass_context
    def group(ctx: click.Context, home: Path | None) -> None:
        if ctx.invoked_subcommand:
            ctx.default_map = {ctx.invoked_subcommand: {"home": home} if home else {}}
        elif home:
            run(home)

    return group


def print_json(value: object) -> None:
    click.echo(msgspec.json.encode(value))


sites = click.option(
    "--sites",
    type=EXISTING_FOLDER,
    required=True,
    help="A folder with one table for each hospital, named after it.",
)
policy = click.option(
    "--policy",
    type=EXISTING_FILE,
    help="Every site's policy.toml. Without it: the default limits, and every column but patient_id.",
)
