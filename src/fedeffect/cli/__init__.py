"""The `fedeffect` command. docs/commands.md is the reference.

A command's module is imported only when it runs, so `--help` loads nothing but click.
"""

import json
import os
import sys
from typing import Any, NamedTuple

import click

from fedeffect.support import importing


class Entry(NamedTuple):
    module: str
    summary: str


SECTIONS = {
    "Try it on one machine": {
        "demo": Entry("demo", "Run a study on synthetic hospitals, and compare with the truth."),
        "synth": Entry("synth", "Write synthetic hospitals, a study and the true effects."),
        "run": Entry("run", "Run one study on a folder of tables."),
        "up": Entry("local", "Keep a local network running."),
    },
    "Analysts": {
        "columns": Entry("studies", "List the columns that the hospitals offer."),
        "dry-run": Entry("studies", "Check a study and count its cohort, without fitting."),
        "submit": Entry("studies", "Queue a study."),
        "show": Entry("studies", "Print a study's estimate, or its pending state."),
        "list": Entry("studies", "List studies, newest first."),
        "cancel": Entry("studies", "Stop a pending study."),
        "close": Entry("studies", "Let no more late sites add to a study."),
        "console": Entry("console", "Open the web console in a browser."),
        "report": Entry("studies", "Write a result as one HTML file."),
        "export": Entry("studies", "Write an estimate with all that is needed to recompute it."),
        "audit": Entry("bundles", "Recompute an exported estimate, offline."),
        "predict": Entry("bundles", "Give the effect for each row of a file of patient profiles."),
    },
    "Hospitals and operators": {
        "site": Entry("site", "Run a hospital's node; check its table; see and approve releases."),
        "coordinator": Entry("coordinator", "Run a coordinator; back it up and restore it."),
        "network": Entry("network", "Create a network, and admit or revoke its members."),
        "concepts": Entry("studies", "Find the ids of OMOP concepts by name."),
        "episodes": Entry("episodes", "List what an ATLAS cohort definition finds in a hospital's tables."),
        "dictionary": Entry("dictionary", "Draft, publish and read what the columns mean."),
        "enrol": Entry("enrol", "Get or renew this machine's certificate."),
        "status": Entry("studies", "Show the health of the coordinators and the sites."),
    },
}
COMMANDS = {name: entry for section in SECTIONS.values() for name, entry in section.items()}


class _Commands(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMANDS)

    def get_command(self, ctx: click.Context, name: str) -> click.Command | None:
        if name not in COMMANDS:
            from fedeffect.study.spelling import unknown

            ctx.fail(unknown("command", name, COMMANDS))
        module = importing.load(f"fedeffect.cli.{COMMANDS[name].module}")
        commands = (value for value in vars(module).values() if isinstance(value, click.Command))
        return next(command for command in commands if command.name == name)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        for title, section in SECTIONS.items():
            with formatter.section(title):
                formatter.write_dl([(f"{name:<11}", entry.summary) for name, entry in section.items()])

    def invoke(self, ctx: click.Context) -> Any:
        # Nodes bring their own threads. OpenBLAS would start one for each core in every process, to spin.
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
        wants_json = "--json" in ctx.args
        try:
            return super().invoke(ctx)
        except (click.exceptions.Exit, BrokenPipeError):
            raise
        except KeyboardInterrupt:
            click.echo("Interrupted.", err=True)
            sys.exit(130)
        except Exception as error:
            from fedeffect.cli.exits import explain

            failure = explain(error)
            if wants_json:
                click.echo(json.dumps({"error": failure.format_message()}))
            raise failure from None


@click.group(
    cls=_Commands, context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100}
)
@click.version_option(package_name="fedeffect", message="fedeffect %(version)s")
def main() -> None:
    """Treatment effects estimated across hospitals, while no record leaves its hospital.

    Start with `fedeffect demo`. Exit codes: 0 success, 1 a failed study or audit, 2 bad input or an
    unknown id, 3 no majority of coordinators answers.
    """
