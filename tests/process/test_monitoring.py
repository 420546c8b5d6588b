"""The alert rules, /metrics and the health checks."""

import json
import re
import shutil
import signal
import urllib.error

from localnet import REPOSITORY_DIRECTORY, Localnet, Validator, fetch_text, run_command, wait_until

PROMTOOL_BINARY = REPOSITORY_DIRECTORY / "build/tools/promtool"
RULES_FILE = REPOSITORY_DIRECTORY / "packaging/alerts.yml"
METRIC_NAME_PATTERN = r"\bfurrow_[a-z_]+"


def run_promtool(*arguments: object, input_text: str = "") -> None:
    assert PROMTOOL_BINARY.exists(), f"{PROMTOOL_BINARY} is missing; run `make build/tools/promtool`"
    run_command(PROMTOOL_BINARY, *arguments, input_text=input_text)


def fetch_readiness_reason(validator: Validator) -> str | None:
    try:
        fetch_text(validator.admin_url + "/readyz")
    except urllib.error.HTTPError as error:
        assert error.code == 503
        return str(json.load(error)["reason"])
    return None


def wait_until_not_ready(validator: Validator, reason: str) -> None:
    wait_until(lambda: fetch_readiness_reason(validator) == reason, f"/readyz gives {reason}")
    assert json.loads(fetch_text(validator.admin_url + "/livez"))["ok"]
    wait_until(lambda: validator.fetch_metrics()[f'furrow_not_ready{{reason="{reason}"}}'], f"/metrics gives {reason}")


def test_rules_are_valid_and_fire_only_for_a_failing_node() -> None:
    run_promtool("check", "rules", RULES_FILE)
    run_promtool("test", "rules", RULES_FILE.with_name("alerts_test.yml"))


def test_every_rule_group_is_evaluated_at_each_scrape() -> None:
    assert set(re.findall(r"- name: .*\n +(.*)", RULES_FILE.read_text())) == {"interval: 15s"}


def test_guide_covers_every_alert() -> None:
    guide = (REPOSITORY_DIRECTORY / "docs/operations.md").read_text()
    assert set(re.findall(r"`(Furrow\w+)`", guide)) == set(re.findall(r"alert: (\w+)", RULES_FILE.read_text()))


def test_metrics_are_valid_and_documented_and_cover_the_rules(localnet: Localnet) -> None:
    validator = localnet.validators[0]
    text = fetch_text(validator.admin_url + "/metrics")
    run_promtool("check", "metrics", input_text=text)
    documented_names = set(re.findall(r"`(\w+)`", (REPOSITORY_DIRECTORY / "docs/metrics.md").read_text()))
    assert set(re.findall(r"# TYPE furrow_(\w+)", text)) - documented_names == set()

    # test_follower.py checks the follower's metrics.
    for name, labels in re.findall(rf"({METRIC_NAME_PATTERN})(?:\{{(\w+=\"\w+\")\}})?", RULES_FILE.read_text()):
        assert name.startswith("furrow_follower_") or re.search(rf"^{name}\b.*{labels}", text, re.MULTILINE), name


def test_isolated_validator_is_live_but_not_ready(localnet: Localnet) -> None:
    isolated, *peers = localnet.validators
    for peer in peers:
        peer.pause_process()
    wait_until_not_ready(isolated, "no_quorum")
    for peer in peers:
        peer.resume_process()
    wait_until(lambda: fetch_readiness_reason(isolated) is None, "/readyz succeeds again")


def test_validator_with_quorum_links_but_no_certificates_is_not_ready(localnet: Localnet) -> None:
    stuck, _, restarted, killed = localnet.validators
    killed.kill_process()
    # With one address, the restarted validator reaches no quorum and so never votes.
    peers = json.loads((localnet.directory / "peers.json").read_text())["validators"]
    peers_file = localnet.directory / "one-peer.json"
    peers_file.write_text(json.dumps({"validators": peers[:1]}))
    restarted.command += ["--set", f"peers_file={peers_file}"]
    restarted.restart_process()
    wait_until_not_ready(stuck, "consensus_stalled")
    assert stuck.fetch_metrics()["furrow_peer_connected_validators"] == 2


def test_maintenance_check_passes_only_once_a_validator_with_a_replaced_disk_votes(start_localnet) -> None:
    # The download then outlasts the test. A server that restarted at this rate could wait minutes for its peers.
    localnet = start_localnet("--set", "sync.serve_bytes_per_s=1000")
    *servers, replaced = localnet.validators
    maintained = servers[-1]

    def fetch_peer_counts() -> tuple[int, int]:
        status = maintained.fetch_json("/v1/status")
        return status["connected_peer_count"], status["voting_peer_count"]

    localnet.run_client("bench", "--preload-only", "--resting-orders", 50_000)
    replaced.kill_process()
    shutil.rmtree(replaced.data_directory)
    # The replaced validator could otherwise fetch all blocks from its peers' memory.
    maintained.wait_until_ready(maintained.get_committed_height() + 300)
    replaced.restart_process()
    wait_until(lambda: fetch_peer_counts() == (3, 2), "the replaced validator has a link")
    maintained.wait_until_ready(maintained.get_committed_height() + 40)
    assert (replaced.fetch_json("/v1/status")["voting"], fetch_peer_counts()) == (False, (3, 2))

    for server in servers:
        server.command += ["--set", f"sync.serve_bytes_per_s={64 << 20}"]
        server.restart_process()
    for server in servers:
        server.wait_until_ready()
    wait_until(lambda: fetch_peer_counts() == (3, 3), "the replaced validator votes")
    assert replaced.fetch_json("/v1/status")["voting"]
    maintained.kill_process(signal.SIGTERM)
    servers[0].wait_until_ready(servers[0].get_committed_height() + 10)
