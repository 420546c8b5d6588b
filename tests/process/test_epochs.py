"""Changes of validators on a running chain, through `furrow governance`."""

import http.server
import json
import signal
import threading
import time
import urllib.error
import urllib.request
from functools import partial

import pytest

import furrow
from fault_run import FOLLOWER_DIRECTORY_NAME, SMALL_STORAGE_ARGUMENTS, FaultRun
from follower_node import create_follower_key
from governance import Operators
from localnet import TIMEOUT_S, ExitCode, fetch_text, reserve_address, run_furrow, wait_until
from python_client_support import create_funded_keys, list_endpoints, make_trade


def make_rename(name):
    return {"update_validators": [{"index": 0, "name": name}]}


def post_change(validator, proposal_file):
    """Returns the HTTP status and the body, without the checks of `submit`."""
    proposal = json.loads(proposal_file.read_text())
    body = json.dumps({"change": proposal["change"], "signatures": proposal["signatures"]}).encode()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(validator.api_url + "/v1/changes", body, TIMEOUT_S) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def test_every_validator_is_replaced_under_load(start_localnet, tmp_path):
    localnet = start_localnet(*SMALL_STORAGE_ARGUMENTS, *create_follower_key(tmp_path / FOLLOWER_DIRECTORY_NAME))
    run, operators = FaultRun(localnet, seed=1, rate=1000), Operators(localnet)
    maker, taker = create_funded_keys(localnet, 2)
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, maker) as client:
        first_result = client.execute_actions(furrow.CancelAll())
        for index, validator in enumerate(localnet.validators):
            keeps_disk = index % 2 == 0
            retire_disk = partial(run.summarize_disks, "retired", [validator])
            operators.replace_validator(index, keeps_disk, (lambda: None) if keeps_disk else retire_disk)
            run.wait_for_progress(run.validators)
            client.execute_actions(furrow.CancelAll(), key=taker).raise_for_rejection()
        assert client.fetch_account().height > first_result.height
    assert [entry["name"] for entry in run.follower.fetch_json("/v1/epochs")["validators"]] == [
        f"successor-{index}" for index in range(4)
    ]
    verdicts = run.check_promises()
    exercised = ("valid_proofs", "committed_is_final", "common_prefix", "no_double_signing", "commit_rule")
    assert [name for name in exercised if not verdicts[name].startswith("holds")] == []
    report = json.loads((localnet.directory / "background-report.json").read_text())
    assert report["committed_count"] + report["refused_count"] == report["offered_count"] > 0
    localnet.assert_state_equals_replay(localnet.validators[1])


def test_invalid_changes_are_refused_and_change_nothing(localnet):
    operators, validator = Operators(localnet), localnet.validators[0]

    def expect_refusal(proposal_file, message):
        result = localnet.run_client(
            "governance", "submit", proposal_file, expected_exit_code=ExitCode.REQUEST_REJECTED
        )
        assert message in result.stderr
        status, body = post_change(validator, proposal_file)
        assert (status, message in body) == (400, True), body

    expiring_file = operators.propose_change(make_rename("late"), "--lifetime-s", 1)
    operators.sign_proposal(expiring_file, operators.key_files)
    proposal_file = operators.propose_change(make_rename("north"))
    assert '"name":"north"' in operators.sign_proposal(proposal_file, operators.key_files[:2])
    expect_refusal(proposal_file, "2 operator signatures; expected at least 3")
    operators.sign_proposal(proposal_file, operators.key_files[2:3])
    edited_file = operators.make_path(".proposal")
    edited_file.write_text(proposal_file.read_text().replace("north", "south"))
    assert run_furrow("governance", "show", edited_file).stdout.count("INVALID") == 3
    expect_refusal(edited_file, "is invalid for this change")
    deadline_ms = int(json.loads(expiring_file.read_text())["change"]["deadline_ms"])
    wait_until(lambda: time.time() * 1000 > deadline_ms + 1, "the proposal expires")
    expect_refusal(expiring_file, "has expired")
    assert validator.fetch_json("/v1/epochs")["epoch"] == 0

    assert "Epoch 1 has the id" in localnet.run_client("governance", "submit", proposal_file).stdout
    wait_until(lambda: validator.fetch_json("/v1/epochs")["epoch"] == 1, "the validator starts epoch 1")
    expect_refusal(proposal_file, "already applied")
    assert validator.fetch_json("/v1/epochs")["validators"][0]["name"] == "north"


def test_submit_reports_an_expiry_only_once_a_later_block_has_committed(localnet):
    operators = Operators(localnet)
    for validator in localnet.validators[2:]:
        validator.kill_process(signal.SIGTERM)
    proposal_file = operators.propose_change(make_rename("north"), "--lifetime-s", 1)
    operators.sign_proposal(proposal_file, operators.key_files)
    deadline_ms = int(json.loads(proposal_file.read_text())["change"]["deadline_ms"])
    wait_until(lambda: time.time() * 1000 > deadline_ms + 1, "the deadline passes")
    submit = partial(localnet.run_client, "governance", "submit", proposal_file)
    assert "may still commit" in submit("--timeout-s", 1, expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE).stderr
    for validator in localnet.validators[2:]:
        validator.restart_process()
    assert "has expired" in submit(expected_exit_code=ExitCode.REQUEST_REJECTED).stderr


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({}, "0 operations"),
        ({"update_validator": []}, "update_validator"),
        ({"update_validators": [{"index": 4, "name": "x"}]}, "validator index is 4"),
        ({"update_validators": [{"index": 0, "address": "north"}]}, "expected host:port"),
        ({"sole_operator": 1, "update_validators": [{"index": 0, "address": "a:1"}]}, "only its keys and address"),
        ({"update_validators": [{"index": index, "address": "a:1"} for index in (0, 1)]}, "both have the address"),
        ({"update_validators": [{"index": 0, "address": "http://north:1"}]}, "is not host:port"),
        ({"update_validators": [{"index": 0, "address": "0.0.0.0:1"}]}, "to which peers can connect"),
        ({"add_markets": [{"symbol": "2"}]}, "is a number"),
        ('{"update_validators": [{"index": 0, "name": "a", "name": "b"}]}', 'the member "name" twice'),
        ({"rules_version": 60}, "expected the next version"),
        ({"min_signal_count": 3}, "needs rules_version"),
    ],
)
def test_propose_names_the_cause_of_an_invalid_change(shared_localnet, tmp_path, change, message):
    (change_file := tmp_path / "change.json").write_text(change if isinstance(change, str) else json.dumps(change))
    arguments = ("governance", "propose", "--change", change_file, "--output", tmp_path / "proposal.json")
    assert message in shared_localnet.run_client(*arguments, expected_exit_code=ExitCode.CONFIGURATION_ERROR).stderr
    assert not (tmp_path / "proposal.json").exists()


def test_submit_omits_the_signature_of_a_key_without_authority(localnet):
    operators = Operators(localnet)
    key_file, public_key = operators.create_key()
    proposal_file = operators.propose_change(make_rename("north"))
    operators.sign_proposal(proposal_file, [key_file, *operators.key_files[: operators.quorum]])
    assert f"omitted the signature of {public_key}" in localnet.run_client("governance", "submit", proposal_file).stderr


def test_wrong_addresses_do_not_halt_the_chain_and_a_replaced_node_names_its_successor(localnet):
    operators = Operators(localnet)
    updates = [{"index": index, "address": reserve_address(localnet.resources)} for index in range(3)]
    operators.apply_change({"update_validators": updates})
    for validator in localnet.validators:
        validator.restart_process()
    localnet.wait_until_ready()

    key_file, public_key = operators.create_key()
    operators.apply_change({"update_validators": [{"index": 3, "public_key": public_key}]}, key_file)

    def fetch_readiness():
        try:
            return fetch_text(localnet.validators[3].admin_url + "/readyz")
        except urllib.error.HTTPError as error:
            return error.read().decode()

    wait_until(lambda: f"validator 3 has the key {public_key}" in fetch_readiness(), "/readyz names the new key")


def test_propose_refuses_an_unbounded_market_except_on_a_test_network(start_localnet, tmp_path):
    (parameters_file := tmp_path / "parameters.json").write_text('{"exchange": {"is_initial_price_tradable": false}}')
    localnet = start_localnet("--parameters", parameters_file)
    change_file = tmp_path / "change.json"
    arguments = ("governance", "propose", "--change", change_file, "--output", tmp_path / "proposal.json")
    for change, expected in (
        ('{"add_markets": [{"symbol": "NEW-PERP"}]}', "no max_open_interest"),
        ('{"update_markets": [{"symbol": "M0-PERP", "max_open_interest": 0}]}', "which removes the limit"),
    ):
        change_file.write_text(change)
        assert expected in localnet.run_client(*arguments, expected_exit_code=ExitCode.CONFIGURATION_ERROR).stderr
    Operators(localnet).propose_change({"add_markets": [{"symbol": "NEW-PERP", "max_open_interest": 1000}]})


def test_clients_follow_epochs_and_honor_a_trusted_epoch(localnet):
    operators = Operators(localnet)
    maker, taker = create_funded_keys(localnet, 2)
    key_file = localnet.create_funded_key("trader")

    def open_client(**settings):
        return furrow.BlockingClient(
            list_endpoints(localnet), localnet.genesis_file, maker, furrow.Settings(**settings)
        )

    with open_client() as client:
        first_height = make_trade(client, taker, 0).height
        trades = client.stream_trades(0, cursor=furrow.Cursor())
        operators.apply_change(make_rename("first"))
        operators.replace_validator(2, keeps_disk=True)
        last_height = make_trade(client, taker, 0).height
        heights = (update.height for update in trades if update.events)
        assert [next(heights), next(heights)] == [first_height, last_height]
    epoch_id = localnet.validators[2].fetch_json("/v1/epochs")["epoch_id"]
    with open_client(trusted_epoch_id=epoch_id) as client:
        assert client.fetch_account().height >= last_height
    with open_client(trusted_epoch_id="ab" * 32, query_timeout_s=1) as client, pytest.raises(furrow.UnavailableError):
        client.fetch_account()
    localnet.run_client("account", "--key", key_file, "--trusted-epoch", epoch_id)
    arguments = ("account", "--key", key_file, "--trusted-epoch", "ab" * 32)
    assert "trusted epoch" in localnet.run_client(*arguments, expected_exit_code=ExitCode.VERIFICATION_FAILURE).stderr


def test_evidence_and_participation_reach_every_operator(localnet, tmp_path):
    liar, witness, _, absent = localnet.validators
    version = run_furrow("--version").stdout.split()[1]
    wait_until(
        lambda: all(entry["version"] == version for entry in witness.fetch_json("/v1/pipeline")["validators"]),
        "each validator reports its version",
    )
    signed_series = 'furrow_validator_signed_certificates_total{validator="3",name="validator-3"}'
    wait_until(lambda: witness.fetch_metrics()[signed_series], "validator 3 signs a certificate")
    absent.kill_process()
    wait_until(lambda: not witness.fetch_json("/v1/pipeline")["validators"][3]["is_voting"], "it stops voting")
    liar.restart_as_liar("--behaviors", "equivocating_votes")
    wait_until(lambda: witness.fetch_json("/v1/equivocations")["equivocations"], "the witness has evidence")
    liar.kill_process()
    absent.restart_process()
    evidence = wait_until(
        lambda: (absent.try_fetch_json("/v1/equivocations") or {}).get("equivocations"), "a peer passes it on"
    )
    flags = [value for series, value in absent.fetch_metrics().items() if "has_equivocated" in series]
    assert flags == [1, 0, 0, 0]
    assert 'Validator 0 "validator-0" signed two votes' in localnet.run_client("governance", "evidence").stdout
    (forged_file := tmp_path / "forged.json").write_text(
        json.dumps({"equivocations": [evidence[0] | {"validator": 1}]})
    )
    localnet.run_client(
        "governance", "evidence", "--file", forged_file, expected_exit_code=ExitCode.VERIFICATION_FAILURE
    )


def test_evidence_reaches_a_node_that_was_epochs_behind_and_one_endpoint_cannot_hide_it(localnet):
    liar, witness, _, absent = localnet.validators
    operators = Operators(localnet)
    absent.kill_process()
    for name in ("north", "south"):
        operators.apply_change(make_rename(name))
    liar.restart_as_liar("--behaviors", "equivocating_votes")
    wait_until(lambda: witness.fetch_json("/v1/equivocations")["equivocations"], "the witness has evidence")
    liar.kill_process()

    class EmptyEvidenceHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            is_hidden = self.path == "/v1/equivocations"
            body = '{"equivocations": []}' if is_hidden else fetch_text(witness.api_url + self.path)
            self.send_response(200)
            self.send_header("Content-Length", str(len(body.encode())))
            self.end_headers()
            self.wfile.write(body.encode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), EmptyEvidenceHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        endpoints = f"http://127.0.0.1:{server.server_port},{witness.api_url}"
        result = run_furrow("governance", "evidence", "--endpoints", endpoints, "--genesis", localnet.genesis_file)
        server.shutdown()
    assert "signed two votes" in result.stdout

    absent.restart_process()
    wait_until(lambda: (absent.try_fetch_json("/v1/equivocations") or {}).get("equivocations"), "a peer passes it on")


def test_an_operator_that_adopts_a_retired_key_does_not_take_its_address(localnet):
    operators, (honest, restarted, *_) = Operators(localnet), localnet.validators
    retired_key_file = honest.data_directory.parent / "validator.key"
    retired_key = json.loads(retired_key_file.read_text())["public_key"]
    key_file, public_key = operators.create_key()
    operators.apply_change({"update_validators": [{"index": 0, "public_key": public_key}]}, key_file)
    wait_until(lambda: honest.fetch_json("/v1/status")["connected_peer_count"] == 0, "its links close")
    honest.command = [*honest.command, f"--set=key_file={key_file}", "--set=validator_index=0"]
    honest.restart_process()
    wait_until(lambda: (honest.try_fetch_json("/v1/status") or {}).get("voting"), "the new key votes")
    change = {"sole_operator": 3, "update_validators": [{"index": 3, "public_key": retired_key}]}
    operators.apply_change(change, retired_key_file)
    wait_until(lambda: restarted.fetch_json("/v1/epochs")["epoch"] == 2, "validator 1 has stored the change")
    restarted.restart_process()
    wait_until(lambda: (restarted.try_fetch_json("/v1/status") or {}).get("voting"), "it reaches validators 0 and 2")


def test_a_node_starts_with_an_epochs_file_of_over_16_mib(localnet):
    operators, validator = Operators(localnet), localnet.validators[0]
    operators.apply_change(make_rename("north"))
    epochs_file = operators.make_path(".epochs")
    localnet.run_client("governance", "epochs", "--output", epochs_file)
    epochs_file.write_text(epochs_file.read_text() + " " * 2**24)
    validator.command = [*validator.command, f"--set=epochs_file={epochs_file}"]
    validator.restart_process()
    wait_until(lambda: (validator.try_fetch_json("/v1/status") or {}).get("voting"), "it votes")
