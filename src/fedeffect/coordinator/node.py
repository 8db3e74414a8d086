"""One coordinator process: its ledger, its workers and its port, started and stopped in order."""

import asyncio
import gc
import logging
import os
import resource
import secrets
import shutil
import signal
import sys
import time
from contextlib import AsyncExitStack, ExitStack, closing, suppress
from functools import partial
from pathlib import Path

import uvloop

from fedeffect import ledger
from fedeffect.coordinator.cluster.address_book import AddressBook, check_certificate, ledger_config
from fedeffect.coordinator.cluster.announcing import listen_first
from fedeffect.coordinator.cluster.envelope_key import keep_fresh, key_pair_of
from fedeffect.coordinator.cluster.home_record import HomeRecord, ledger_folder, network_name
from fedeffect.coordinator.cluster.kept_decisions import HomeDecisions
from fedeffect.coordinator.cluster.machine_memory import MachineMemory
from fedeffect.coordinator.cluster.renewer import Renewer
from fedeffect.coordinator.cluster.salvage import salvage
from fedeffect.coordinator.cluster.seats import KeptSeat
from fedeffect.coordinator.compute.pool import ProcessPool
from fedeffect.coordinator.compute.workers import Workers
from fedeffect.coordinator.replica import Coordinator
from fedeffect.coordinator.services.results import Results
from fedeffect.coordinator.settings import Settings, read_settings
from fedeffect.coordinator.state.answer_log import FileAnswerLog
from fedeffect.coordinator.web.acceptor import ConnectionAcceptor
from fedeffect.coordinator.web.authorisation import Authoriser
from fedeffect.coordinator.web.call import SILENCE_S
from fedeffect.coordinator.web.handlers import Handlers
from fedeffect.coordinator.web.metrics import Metrics
from fedeffect.coordinator.web.pages import Pages
from fedeffect.identity.addresses import HomeError, Replica
from fedeffect.identity.full_disk import run_despite_full_disk
from fedeffect.identity.home import Home
from fedeffect.ledger.shortages import RETRY_S, despite_shortages, is_memory_shortage
from fedeffect.support import heap
from fedeffect.support.disk import is_disposable
from fedeffect.support.logs import log_as_json
from fedeffect.support.threads import Threads, bound_starts
from fedeffect.wire import routes
from fedeffect.wire.draining import draining_runner

log = logging.getLogger(__name__)

MAX_WORKERS = 7  # by default: the cores of an 8-core machine, less one for the event loop
LOOP_THREADS = 12  # for what the event loop hands off; Python's own number for eight cores
TRIM_EVERY_S = 10.0  # a judgement
MAX_URL_BYTES = 256 << 10
"""A large summary's envelopes are in its URL: up to 8 KiB with seven coordinators, and more with more."""
DRAIN_S = 0.1
"""How long a stop waits for calls in hand. It is short, since long polls would not end, and any call that is
cut off is made again."""


def serve(path: Path) -> None:
    home = Home(path)
    identity = home.coordinator()
    check_certificate(home)
    settings = read_settings(home)
    log_as_json(identity.role, identity.name, settings.log_level)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    _keep_pauses_short()
    heap.keep_between_blocks()
    bound_starts()
    me = home.network().coordinator(identity.name)
    run_despite_full_disk(home, lambda: uvloop.run(_until_signalled(home, me, settings)))


def _keep_pauses_short() -> None:
    """Every reader waits while the collector walks the heap, or while a thread holds the GIL.

    So young objects are walked often and few at a time (journal/reads-and-stalls.md, journal/overload.md).
    """
    gc.freeze()
    gc.set_threshold(1_000, 5, 500)
    sys.setswitchinterval(0.0002)


async def _until_signalled(home: Home, me: Replica, settings: Settings) -> None:
    asyncio.get_running_loop().set_default_executor(Threads(LOOP_THREADS, "loop"))
    stop = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    while not stop.is_set():
        try:
            try:
                await _run(home, me, settings, stop)
            except* ledger.HistoryChanged:
                log.error("it had served a history that the network does not share; starting afresh")
        except Exception as error:
            if not is_memory_shortage(error):
                raise
            log.error("the machine is short of memory; starting afresh")
            await asyncio.sleep(RETRY_S)
    log.info("stopped")


async def _run(home: Home, me: Replica, settings: Settings, stop: asyncio.Event) -> None:
    async with AsyncExitStack() as stack:
        config = ledger_config(home, settings)
        is_held = len(config.wanted) == 1 and not is_disposable(home.path)
        outlasting = stack.enter_context(ExitStack())  # peers' segments arrive until the ledger has closed
        store = await stack.enter_async_context(ledger.open_ledger(config, held=is_held))
        answer_log = outlasting.enter_context(closing(FileAnswerLog(home.data / "answers")))
        coordinator, record, book, renewer = await _start(stack, home, me, settings, store, answer_log)
        log.info("started", extra={"port": me.port, "replicas": len(coordinator.gossip.others) + 1})
        async with asyncio.TaskGroup() as group:
            running = [
                group.create_task(_after_restating(record, coordinator)),
                group.create_task(record.run()),
                group.create_task(book.run()),
                group.create_task(book.shut_out_predecessor(coordinator.components.seats)),
                group.create_task(despite_shortages(renewer.run)),
                group.create_task(despite_shortages(renewer.review_sites)),
                group.create_task(despite_shortages(lambda: keep_fresh(home, coordinator.components))),
                group.create_task(despite_shortages(_give_memory_back)),
                group.create_task(salvage(ledger_folder(home), coordinator)),
            ]
            if is_held:
                await listen_first()
                store.membership.held = False
            await stop.wait()
            for task in running:
                task.cancel()
        await store.membership.finish_joining()
        await store.membership.take_leave()


async def _give_memory_back() -> None:
    """A burst of connections or of answers leaves hundreds of MiB free in the middle of the heap."""
    while True:
        await asyncio.sleep(TRIM_EVERY_S)
        await asyncio.to_thread(heap.give_back)


async def _after_restating(record: HomeRecord, coordinator: Coordinator) -> None:
    """So a coordinator that says it is ready has put its home's revocations and its key in the ledger."""
    await record.restated.wait()
    await coordinator.components.seats.take()
    await coordinator.run()


async def _start(
    stack: AsyncExitStack,
    home: Home,
    me: Replica,
    settings: Settings,
    store: ledger.LedgerNode,
    answer_log: FileAnswerLog,
) -> tuple[Coordinator, HomeRecord, AddressBook, Renewer]:
    statistics = ProcessPool(settings.workers or min(max(len(os.sched_getaffinity(0)) - 1, 1), MAX_WORKERS))
    documents = ProcessPool(1)
    stack.callback(statistics.close)
    stack.callback(documents.close)
    statistics.warm()
    book = AddressBook(home, settings, store)
    coordinator = Coordinator(
        store,
        Workers(store, statistics),
        answer_log,
        HomeDecisions(home),
        MachineMemory(network_name(home), me.name, home.path, lambda: book.network.revision),
        run=secrets.token_hex(8),
        settings=settings,
        calendar=time.time,
        key_pair=key_pair_of(home),
        kept_seat=KeptSeat(home),
    )
    record = HomeRecord(home, coordinator.components)
    renewer, address = Renewer(home, coordinator), (settings.listen or me.host, me.port)
    await _listen(stack, home, address, coordinator, record, book, renewer, documents)
    return coordinator, record, book, renewer


async def _listen(
    stack: AsyncExitStack,
    home: Home,
    address: tuple[str, int],
    coordinator: Coordinator,
    record: HomeRecord,
    book: AddressBook,
    renewer: Renewer,
    documents: ProcessPool,
) -> None:
    scratch = home.data / "scratch"
    shutil.rmtree(scratch, ignore_errors=True)
    scratch.mkdir(mode=0o700)
    metrics, results = Metrics(coordinator, lambda: renewer.held.expires), Results(coordinator, documents)
    handlers = Handlers(coordinator, record, book, renewer, results, metrics, scratch)
    authoriser = Authoriser(home, coordinator, record, book, renewer, metrics)
    authoriser.add(handlers.changes(), sync_first=True)
    authoriser.add(handlers.reads(), sync_first=False)
    authoriser.add({routes.STREAM: partial(handlers.stream, authoriser)}, sync_first=False)
    authoriser.add(Pages(coordinator, results, documents).handlers(), sync_first=False)
    runner = draining_runner(
        authoriser.finish(),
        DRAIN_S,
        auto_decompress=False,
        keepalive_timeout=SILENCE_S,
        max_line_size=MAX_URL_BYTES,
    )
    await runner.setup()
    stack.push_async_callback(runner.cleanup)
    server = runner.server
    assert server is not None
    coordinator.components.ledger_cache.roster.on_revocation.append(lambda: authoriser.expel(server))
    acceptor = ConnectionAcceptor(server, home.server_context())
    coordinator.components.presence.own_lag_s = acceptor.lag_s
    try:
        await stack.enter_async_context(acceptor.listening(*address))
    except OSError as error:
        raise HomeError(f"cannot listen on {address[0]}:{address[1]}: {error.strerror}") from error
