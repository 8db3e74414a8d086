"""`audit` and `predict`, which work offline on an exported bundle."""

from pathlib import Path

import click

from fedeffect.cli import options
from fedeffect.cli.exits import BAD_INPUT, FAILED, Failure
from fedeffect.cli.terminal import show, table
from fedeffect.combining import bundle as bundles
from fedeffect.combining.combine import intervals_of
from fedeffect.console.wording import decimals, interval, level, plural
from fedeffect.study.dates import AS_OFFSETS

_bundle = click.argument("file", type=options.EXISTING_FILE)


@click.command()
@_bundle
@click.option(
    "--digest", metavar="SHA256", help="Also fail unless this, the published digest, is the bundle's."
)
@options.as_json
def audit(file: Path, digest: str | None, as_json: bool) -> None:
    """Check every hash in the bundle FILE, recompute its estimate, and fail unless the bytes match."""
    try:
        bundle = bundles.audit(file)
    except bundles.AuditError as error:
        raise Failure(f"The audit failed. {error}", FAILED) from error
    if digest is not None and digest.lower() != bundle.digest:
        raise Failure(f"The audit failed. The bundle's digest is {bundle.digest}, not {digest}.", FAILED)
    if as_json:
        return options.print_json({"study": bundle.study, "version": bundle.version, "digest": bundle.digest})
    return show(
        f"The audit passed: the summaries of {plural(len(bundle.summaries), 'site')} give the same bytes.",
        f"Study {bundle.study}, version {bundle.version}: {interval(bundle.estimate.effect)}",
        f"Digest {bundle.digest}",
    )


@click.command()
@_bundle
@click.argument("profiles", metavar="PROFILES.csv", type=options.EXISTING_FILE)
@click.option("--site", metavar="S", help="The effect at this site, not across the network.")
@options.as_json
def predict(file: Path, profiles: Path, site: str | None, as_json: bool) -> None:
    """Give the effect for each row of PROFILES.csv, which has a column for each of the study's modifiers."""
    from fedeffect.client.profiles import answers, causes, read_profiles  # `audit` has no use for Arrow
    from fedeffect.console.paper import limits

    try:
        bundle = bundles.read_bundle(file)
    except bundles.AuditError as error:
        raise Failure(error, BAD_INPUT) from error
    patients = read_profiles(profiles, bundle)
    found = answers(bundle, patients, site)
    for cause in (*causes(found), *limits.notes(bundle.estimate)):
        click.echo(cause, err=True)
    intervals = intervals_of(found)
    if as_json:
        return options.print_json(intervals)
    places = decimals(*intervals)
    patients = patients.select([name for name in patients.column_names if not name.startswith(AS_OFFSETS)])
    rows = (
        [*("" if cell is None else level(cell) for cell in row.values()), interval(effect, places)]
        for row, effect in zip(patients.to_pylist(), intervals, strict=True)
    )
    return show(table([*patients.column_names, ">Effect (95% interval)"], rows))
