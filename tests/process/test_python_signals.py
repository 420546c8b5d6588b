"""Calls from signal handlers, callbacks, event loops and forks. Each case is a program, because a failure hangs it."""

import subprocess
import sys

import pytest

from localnet import TIMEOUT_S
from python_client_support import EXAMPLE_ENVIRONMENT, list_endpoints

PROLOGUE = """
import concurrent.futures, logging, os, signal, sys
import furrow

client = furrow.BlockingClient(sys.argv[1], sys.argv[2], furrow.load_key(sys.argv[3]))
results = [client.execute_actions(furrow.CancelAll())]
signal.signal(signal.SIGUSR1, lambda *_arguments: results.append(client.execute_actions(furrow.CancelAll())))
"""

SIGNAL_AT_EACH_LINE = """
visited_lines = set()

def raise_signal_once(frame, _event, _argument):
    line = (frame.f_code, frame.f_lineno)
    is_traced = any(name in frame.f_code.co_filename for name in ("blocking", "thread", "futures"))
    if is_traced and line not in visited_lines:
        visited_lines.add(line)
        signal.raise_signal(signal.SIGUSR1)
    return raise_signal_once

sys.settrace(raise_signal_once)
for _ in range(20):
    client.submit_request(client.sign_actions(furrow.CancelAll())).exception()
    concurrent.futures.wait([client.submit_request(client.sign_actions(furrow.CancelAll()))])
    client.fetch_status()
sys.settrace(None)
assert len(results) > 50
"""

SIGNAL_DURING_LOGGING = """
class InterruptedHandler(logging.Handler):
    def emit(self, record):
        if record.name == "root":
            signal.raise_signal(signal.SIGUSR2)

signal.signal(signal.SIGUSR2, lambda *_arguments: results.append(client.fetch_open_orders(bytes(32))))
logging.getLogger().addHandler(InterruptedHandler())
logging.warning("the client logs a warning for an unknown account while this handler is locked")
assert results[1] == []
"""

WAIT_DURING_LOGGING = (
    SIGNAL_DURING_LOGGING
    + """
def wait_for_cancel(*_arguments):
    client.fetch_open_orders(bytes(32))
    future = client.submit_request(client.sign_actions(furrow.CancelAll()))
    assert concurrent.futures.wait([future], timeout=60).done

signal.signal(signal.SIGUSR2, wait_for_cancel)
logging.warning("the client's own warning waits for this handler")
"""
)

FORK = """
if os.fork() == 0:
    signal.alarm(60)
    error_count = 0
    books = client.stream_book(0)
    for call in (client.fetch_account, lambda: client.execute_actions(furrow.CancelAll()), books.read_update):
        try:
            call()
        except furrow.InvalidInputError as error:
            error_count += "fork" in str(error)
    client.close()
    os._exit(error_count)
assert os.waitstatus_to_exitcode(os.wait()[1]) == 3
client.execute_actions(furrow.CancelAll())
"""

CALL_IN_UPDATE_CALLBACK = """
import queue
outputs = queue.SimpleQueue()

def cancel_orders(_update):
    client.execute_actions(furrow.CancelAll(), on_update=results.append)
    outputs.put(client.fetch_open_orders())

client.execute_actions(furrow.PlaceOrder(0, "buy", 99_000, 100, 1), on_update=cancel_orders)
assert outputs.get(timeout=60) == []
"""

CALL_IN_DONE_CALLBACK = """
import queue
outputs = queue.SimpleQueue()

def withdraw_and_close(_future):
    result = client.execute_actions(furrow.Withdraw(7))
    client.close()
    outputs.put(result)

client.submit_request(client.sign_actions(furrow.CancelAll())).add_done_callback(withdraw_and_close)
assert outputs.get(timeout=60).events[0].amount == 7
"""

CALL_ON_OWN_EVENT_LOOP = """
async def count_errors():
    error_count = 0
    for call in (client.fetch_account, lambda: client.execute_actions(furrow.CancelAll())):
        try:
            call()
        except furrow.InvalidInputError as error:
            error_count += "own event loop" in str(error)
    return error_count

assert client._thread.run_coroutine(count_errors()) == 2
"""

CALL_ON_SECOND_EVENT_LOOP = """
import asyncio
other, first_loop = furrow.Client(sys.argv[1], sys.argv[2], furrow.load_key(sys.argv[3])), asyncio.new_event_loop()
first_loop.run_until_complete(other.execute_actions(furrow.CancelAll()))

async def run_calls():
    client.execute_actions(furrow.CancelAll())
    calls = [other.execute_actions(furrow.CancelAll()), other.fetch_account(), other.fetch_status(), other.close()]
    calls += [other.fetch_book(0), anext(other.stream_book(0)), anext(other.iterate_fills())]
    return await asyncio.gather(*calls, return_exceptions=True)

for error in asyncio.run(run_calls()):
    assert isinstance(error, furrow.InvalidInputError) and "another event loop" in str(error), error
first_loop.run_until_complete(other.execute_actions(furrow.CancelAll()))
first_loop.run_until_complete(other.close())
"""

PROGRAMS = {
    "signal": SIGNAL_AT_EACH_LINE,
    "log": SIGNAL_DURING_LOGGING,
    "wait": WAIT_DURING_LOGGING,
    "fork": FORK,
    "update_callback": CALL_IN_UPDATE_CALLBACK,
    "done_callback": CALL_IN_DONE_CALLBACK,
    "own_event_loop": CALL_ON_OWN_EVENT_LOOP,
    "second_event_loop": CALL_ON_SECOND_EVENT_LOOP,
}


@pytest.mark.parametrize("program", PROGRAMS.values(), ids=PROGRAMS)
def test_call_ends(shared_localnet, key, tmp_path, program):
    key.save_file(tmp_path / "trader.key")
    arguments = [",".join(list_endpoints(shared_localnet)), shared_localnet.genesis_file, tmp_path / "trader.key"]
    command = [sys.executable, "-c", PROLOGUE + program + "client.close()", *arguments]
    subprocess.run(command, env=EXAMPLE_ENVIRONMENT, check=True, timeout=2 * TIMEOUT_S)
