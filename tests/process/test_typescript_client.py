"""Runs the tests in clients/typescript/test, and uses the packed package from Node.js and Chromium."""

import json
import shutil

import pytest

import furrow
from localnet import REPOSITORY_DIRECTORY, TIMEOUT_S, run_command, wait_until
from python_client_support import list_endpoints
from test_python_pruning import SETTINGS, is_pruned, restart_validators
from test_trigger_orders import publish_price

PACKAGE_DIRECTORY = REPOSITORY_DIRECTORY / "clients/typescript"
TRADING_SCRIPT = """
const [endpoints, genesisText, keyText, hasWebCrypto] = arguments;
if (!hasWebCrypto) delete Crypto.prototype.subtle;
return (async () => {
  const [genesis, key] = [furrow.parseGenesis(genesisText), await furrow.Key.parseFile(keyText)];
  const client = new furrow.Client({ endpoints, genesis, key, orderLifetimeMs: 30000 });
  const stream = await client.openAccountStream();
  const order = client.getMarket(5).makeOrder("buy", "990", "1", { clientOrderId: 2n ** 64n - 1n });
  const records = [(await client.executeActions(order)).events[0], ...(await client.fetchOpenOrders()).orders];
  for await (const { events } of stream) {
    if (events.length === 0) continue;
    records.push(events[0]);
    client.close();
  }
  return records.map((record) => String(record.clientOrderId));
})();
"""


@pytest.fixture(scope="module", autouse=True)
def project_directory(tmp_path_factory):
    """Builds the package, and installs its archive in a project outside the checkout."""
    directory = tmp_path_factory.mktemp("project")
    run_command(REPOSITORY_DIRECTORY / "scripts/install-npm-packages")
    run_command("npm", "pack", "--pack-destination", directory, directory=PACKAGE_DIRECTORY)
    (directory / "package.json").write_text('{"type": "module"}')
    run_command("npm", "install", "--prefer-offline", "--no-audit", *directory.glob("*.tgz"), directory=directory)
    return directory


def test_unit_tests_pass():
    run_command("npm", "test", "--ignore-scripts", directory=PACKAGE_DIRECTORY)  # The fixture has built the package.


def test_lock_file_names_no_registry():
    packages = json.loads((PACKAGE_DIRECTORY / "package-lock.json").read_text())["packages"]
    assert [name for name, package in packages.items() if "resolved" in package] == []


@pytest.mark.parametrize(
    ("name", "fixture_name"),
    [
        ("failover", "localnet"),
        ("epochs", "localnet"),
        ("subaccounts", "localnet"),
        ("ccxt-conventions", "localnet"),
        ("ccxt-cancels", "localnet"),
        ("ccxt-orders", "localnet"),
        *(
            (name, "shared_localnet")
            for name in ("trading", "market-data", "ccxt", "triggers", "false-endpoint", "cancels")
        ),
    ],
)
def test_localnet_tests_pass(name, fixture_name, request, monkeypatch):
    monkeypatch.setenv("FURROW_LOCALNET", str(request.getfixturevalue(fixture_name).directory))
    run_command("node", "--test-reporter=spec", PACKAGE_DIRECTORY / f"test/localnet/{name}.test.js")


def fill_half_of_stop_loss(localnet, maker_file, key_file, is_first_firing):
    """Each call fires the stop-loss 7 of a position of 1 in market 1 once."""
    maker_key, price = furrow.load_key(maker_file), "989" if is_first_firing else "988"
    with furrow.BlockingClient(list_endpoints(localnet), localnet.genesis_file, furrow.load_key(key_file)) as client:
        market = client.get_market(1)
        if is_first_firing:
            client.execute_actions(market.make_order("sell", "1000", "1"), key=maker_key).raise_for_rejection()
            stop_loss = market.make_trigger_order("stop_loss", "sell", "990", client_order_id=7)
            client.execute_actions(market.make_order("buy", "1000", "1"), stop_loss).raise_for_rejection()
        client.execute_actions(market.make_order("buy", "985", "0.5"), key=maker_key).raise_for_rejection()
        publish_price(localnet, client, market, price)
        expected_sizes = [5_000] if is_first_firing else []
        wait_until(lambda: [row.size for row in client.fetch_account().positions] == expected_sizes, "it fills")
        localnet.wait_until_ready(client.fetch_account().height)


def test_ccxt_class_reads_the_retained_history(start_localnet, monkeypatch):
    localnet = start_localnet(*(f"--set={setting}" for setting in SETTINGS))
    maker_file, taker_file, stop_file = (localnet.create_funded_key(name) for name in ("maker", "pruned", "stop-loss"))
    for key_file, side, price in (maker_file, "sell", 1000), (taker_file, "buy", 1000), (taker_file, "buy", 900):
        localnet.run_client(
            "order", "place", "--key", key_file, "--market", 0, "--side", side, "--price", price, "--quantity", 1
        )
    fill_half_of_stop_loss(localnet, maker_file, stop_file, is_first_firing=True)
    height = max(validator.get_committed_height() for validator in localnet.validators)
    for validator in localnet.validators:
        validator.command.append("--set=storage.retention_age_s=1")
    restart_validators(localnet)
    wait_until(lambda: all(is_pruned(node, height + 2) for node in localnet.validators), f"height {height} is pruned")
    for validator in localnet.validators:
        validator.command.pop()
    restart_validators(localnet)
    fill_half_of_stop_loss(localnet, maker_file, stop_file, is_first_firing=False)
    monkeypatch.setenv("FURROW_LOCALNET", str(localnet.directory))
    run_command("node", "--test-reporter=spec", PACKAGE_DIRECTORY / "test/localnet/ccxt-pruning.test.js")


def test_example_runs_on_the_installed_package(project_directory, shared_localnet, key_file):
    example_file = shutil.copy(PACKAGE_DIRECTORY / "examples/first-order.js", project_directory)
    endpoints = ",".join(list_endpoints(shared_localnet))
    assert "order_placed" in run_command("node", example_file, endpoints, shared_localnet.genesis_file, key_file).stdout


@pytest.mark.parametrize("has_web_crypto", [True, False])
def test_page_on_disk_trades(project_directory, shared_localnet, key_file, browser, has_web_crypto):
    page_file = project_directory / "index.html"
    page_file.write_text('<!doctype html><script src="node_modules/furrow-client/dist/furrow.min.js"></script>')
    browser.get(page_file.as_uri())
    browser.set_script_timeout(TIMEOUT_S)
    arguments = (list_endpoints(shared_localnet), shared_localnet.genesis_file.read_text(), key_file.read_text())
    assert browser.execute_script(TRADING_SCRIPT, *arguments, has_web_crypto) == [str(2**64 - 1)] * 3
