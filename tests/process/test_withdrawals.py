"""Withdrawals with a destination, their stream, and the example bridge."""

import random
import sqlite3
import subprocess
import time
from collections import Counter
from contextlib import closing

import furrow
from furrow import frames
from localnet import ExitCode, wait_until
from python_client_support import EXAMPLE_ENVIRONMENT, Proxy, create_funded_keys, list_endpoints, make_example_command
from test_python_pruning import SETTINGS, is_pruned, restart_validators


def read_withdrawals(stream, last_id):
    withdrawals = []
    while not withdrawals or withdrawals[-1].withdrawal_id < last_id:
        withdrawals += stream.read_update(30).events
    return withdrawals


def test_ledger_and_stream_give_each_withdrawal_its_id_and_destination(shared_localnet, client, key_file):
    owner = furrow.load_key(key_file).public_key
    withdraw = ("order", "withdraw", "--key", key_file, "--amount", "1")
    for options in ((), ("--destination", "0xAB01"), ("--destination-text", "addr1")):
        shared_localnet.run_client(*withdraw, *options)
    for destination in ("", "abc", "00" * 65):
        output = shared_localnet.run_client(
            *withdraw, "--destination", destination, expected_exit_code=ExitCode.USAGE_ERROR
        )
        assert "--destination" in output.stderr
    shared_localnet.run_client("order", "deposit", "--key", key_file, "--amount", "5", "--deposit-id", "41")
    assert client.execute_actions(furrow.WithdrawTo(1, bytes(65))).events[0].reason == "invalid_destination"

    deposit, *entries, _ = client.iterate_ledger(account_key=owner)
    assert (deposit.deposit_id, [entry.destination for entry in entries]) == (41, [b"addr1", b"\xab\x01", owner])
    withdrawals = read_withdrawals(client.stream_withdrawals(), entries[0].withdrawal_id)
    assert [(row.withdrawal_id, row.owner, row.destination, -row.amount) for row in withdrawals[-3:]] == [
        (entry.withdrawal_id, owner, entry.destination, entry.amount) for entry in reversed(entries)
    ]
    assert "ab01" in shared_localnet.run_client("history", "ledger", "--key", key_file).stdout


def test_stream_leaves_a_validator_that_omits_a_withdrawal(shared_localnet, client, start_proxy):
    heights = [client.execute_actions(furrow.WithdrawTo(amount, b"a")).height for amount in (1, 2, 3)]
    last_id = next(client.iterate_ledger()).withdrawal_id
    for omitted_height in heights[1:]:
        proxy = Proxy(
            lambda frame, height=omitted_height: (
                None if isinstance(frame, frames.StreamFrame) and frame.height == height else frame
            )
        )
        endpoints = [start_proxy(proxy), *list_endpoints(shared_localnet)[1:]]
        with furrow.BlockingClient(endpoints, shared_localnet.genesis_file) as reader:
            withdrawals = read_withdrawals(reader.stream_withdrawals(), last_id)
        assert [row.withdrawal_id for row in withdrawals] == list(range(1, last_id + 1))


def test_bridge_pays_each_withdrawal_once_across_kills_and_a_lost_cursor(shared_localnet, client, tmp_path):
    cursor_file, payments_file = tmp_path / "cursor.json", tmp_path / "payments.db"
    command = make_example_command("bridge.py", shared_localnet, cursor_file, str(payments_file))
    expected_balances, generator = Counter(), random.Random(1)

    def submit_withdrawals():
        actions = [
            furrow.WithdrawTo(generator.randint(1, 10**6), b"bridge %d" % generator.randrange(5)) for _ in range(60)
        ]
        client.execute_actions(*actions).raise_for_rejection()
        for action in actions:
            expected_balances[action.destination] += action.amount

    def read_balances():
        with closing(sqlite3.connect(payments_file)) as database:
            return {
                key: amount for key, amount in database.execute("SELECT * FROM balances") if key.startswith(b"bridge")
            }

    for round_index in range(6):
        submit_withdrawals()
        if round_index == 3:
            cursor_file.unlink(missing_ok=True)
        with subprocess.Popen(command, env=EXAMPLE_ENVIRONMENT, stdout=subprocess.PIPE) as bridge:
            try:
                assert bridge.stdout.readline().startswith(b"paid withdrawal")
                time.sleep(generator.choice((0, 0.002, 0.02)))
                if round_index == 5:
                    submit_withdrawals()
                    wait_until(lambda: read_balances() == expected_balances, "each withdrawal is paid once")
            finally:
                bridge.kill()


def test_bridge_without_its_cursor_resumes_after_a_pruned_payment(start_localnet, tmp_path):
    localnet = start_localnet(*(f"--set={setting}" for setting in SETTINGS))
    (key,) = create_funded_keys(localnet, 1)
    command = make_example_command("bridge.py", localnet, tmp_path / "cursor.json", str(tmp_path / "payments.db"))

    def withdraw_and_pay(withdrawal_id):
        with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, key) as client:
            height = client.execute_actions(furrow.Withdraw(1)).raise_for_rejection().height
        with subprocess.Popen(command, env=EXAMPLE_ENVIRONMENT, stdout=subprocess.PIPE) as bridge:
            try:
                assert bridge.stdout.readline().startswith(b"paid withdrawal %d:" % withdrawal_id)
            finally:
                bridge.kill()
        return height

    height = withdraw_and_pay(1)
    for validator in localnet.validators:
        validator.command.append("--set=storage.retention_age_s=1")
    restart_validators(localnet)
    wait_until(lambda: all(is_pruned(node, height) for node in localnet.validators), f"height {height} is pruned")
    for validator in localnet.validators:
        validator.command.pop()
    restart_validators(localnet)
    (tmp_path / "cursor.json").unlink(missing_ok=True)
    withdraw_and_pay(2)
