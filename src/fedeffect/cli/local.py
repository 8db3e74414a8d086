"""`up`, and the work of `run`: a whole network on this machine."""

import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from pathlib import Path
from types import FrameType

import click

from fedeffect.cli import options
from fedeffect.cli.exits import BAD_INPUT, FAILED, Failure
from fedeffect.cli.results import finish
from fedeffect.cli.series import finish_series, holds_series
from fedeffect.cli.terminal import note
from fedeffect.client import Result, SeriesResult, Unreachable
from fedeffect.client.progress import Steps
from fedeffect.client.series_table import names_a_table
from fedeffect.console.wording import plural
from fedeffect.local.head_start import HeadStart
from fedeffect.local.network import LocalNetwork, NodeDied, local_network
from fedeffect.local.processes import STOP_SIGNALS
from fedeffect.local.scratch import scratch_home
from fedeffect.study.model import Study
from fedeffect.study.parse import read_document, read_study
from fedeffect.study.series import check_series
from fedeffect.study.spelling import some_of
from fedeffect.wire.study_api import Series, Status


def run_file(
    study: Path,
    sites: Path,
    replicas: int | None,
    policy: Path | None,
    bundle: Path | None,
    report: Path | None,
    table: Path | None,
    full: bool,
    as_json: bool,
    ahead: HeadStart | None,
) -> None:
    if table and not (holds_series(study) and names_a_table(table)):
        raise click.UsageError("--table needs a series, and a name that ends in .csv or .parquet.")
    if holds_series(study):
        finish_series(
            _run_series(study, sites, replicas, policy, bundle, report, table, ahead, as_json), as_json
        )
        return
    checked = read_study(study)
    with stoppable(), Steps() as steps:
        result = run_once(
            checked, sites, steps, replicas=replicas, policy=policy, bundle=bundle, report=report, ahead=ahead
        )
    finish(result, as_json, full=full)


@click.command()
@options.sites
@click.option("--home", type=options.FOLDER, required=True, help="Where the network keeps its state.")
@options.replicas
@options.policy
def up(sites: Path, home: Path, replicas: int | None, policy: Path | None) -> None:
    """Start, or restart, a local network. Prints `ready`, and stays until Ctrl-C or SIGTERM.

    HOME/processes.json lists the nodes. One that dies is not restarted.
    """
    with suppress(KeyboardInterrupt), stoppable(), ExitStack() as stack:
        with Steps() as steps:
            network = stack.enter_context(local_network(sites, home, steps, replicas=replicas, policy=policy))
        _introduce(network, home)
        click.echo("ready")
        while True:
            time.sleep(0.05)
            for death in network.processes.reap():
                note(f"The {death}. Its `argv` in processes.json starts it again.")


def run_once(
    study: Study,
    sites: Path,
    steps: Steps,
    *,
    replicas: int | None,
    policy: Path | None = None,
    bundle: Path | None = None,
    report: Path | None = None,
    ahead: HeadStart | None = None,
) -> Result:
    with _temporary_network(sites, steps, replicas, policy, ahead) as network:

        def watch(status: Status) -> None:
            network.require_quorum_and_sites()
            steps.follow(status)

        result = network.client.wait(network.client.submit(study), progress=watch)
        if bundle and result.has_estimate:
            network.client.export(result, bundle)
        if report and result.has_estimate:
            network.client.report(result, report)
        return result


def _run_series(
    study: Path,
    sites: Path,
    replicas: int | None,
    policy: Path | None,
    bundle: Path | None,
    report: Path | None,
    table: Path | None,
    ahead: HeadStart | None,
    in_full: bool,
) -> SeriesResult:
    check_series(document := read_document(study))
    with stoppable(), Steps() as steps, _temporary_network(sites, steps, replicas, policy, ahead) as network:

        def watch(series: Series) -> None:
            network.require_quorum_and_sites()
            steps.follow_series(series)

        calls = network.client.series
        result = calls.wait(calls.submit(document), progress=watch)
        if bundle and result.has_estimate:
            calls.export(result, bundle)
        if report and result.has_estimate:
            calls.report(result, report)
        if table and result.has_estimate:
            calls.export(result, table)
        return SeriesResult(result.status, dict(result.results)) if in_full else result


@contextmanager
def _temporary_network(
    sites: Path, steps: Steps, replicas: int | None, policy: Path | None, ahead: HeadStart | None
) -> Iterator[LocalNetwork]:
    with (
        nullcontext(ahead.home) if ahead else scratch_home() as home,
        # The home is about to be deleted, so its nodes have nothing to finish.
        local_network(
            sites, home, steps, replicas=replicas, policy=policy, grace_s=0, ahead=ahead
        ) as network,
    ):
        try:
            yield network
        except Unreachable:
            if deaths := network.processes.reap():
                note(str(NodeDied(deaths)))
            raise


@contextmanager
def stoppable() -> Iterator[None]:
    """Unwind on SIGTERM as on Ctrl-C, once: a second signal must not cut the cleaning up short."""

    def stop(number: int, frame: FrameType | None) -> None:
        for each in STOP_SIGNALS:
            signal.signal(each, signal.SIG_IGN)
        raise KeyboardInterrupt

    for number in STOP_SIGNALS:
        if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:  # respect nohup
            signal.signal(number, stop)
    try:
        yield
    except NodeDied as error:
        raise Failure(error, BAD_INPUT if error.bad_input else FAILED) from error


def _introduce(network: LocalNetwork, home: Path) -> None:
    started = {node.name for node in network.nodes if node.role == "site"}
    if gone := [s.site for s in network.client.sites() if s.site not in started and s.state == "offline"]:
        note(
            f"Studies will wait for {some_of(gone, 5)}, which joined earlier but now have no table. "
            f"To drop one: fedeffect network remove NAME --home {home / 'operator'}"
        )
    note(
        f"{plural(len(started), 'site')} and {plural(network.replicas, 'coordinator')} are running. "
        f"In another terminal:\n  fedeffect submit STUDY --home {home} --wait\n"
        f"  fedeffect console --home {home}"
    )
