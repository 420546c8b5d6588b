"""With a trusted epoch, no client accepts what retired keys forge, and each still verifies what they truly signed."""

import asyncio
import copy
import dataclasses
import json
import subprocess

import pytest
from aiohttp import web

import furrow
from account_readers import CLIENT_NAMES, AccountReader, ByteProxy, build_typescript_library
from furrow import frames
from furrow.codec import Codec
from furrow.digests import EPOCH_HISTORY_DOMAIN, VOTE_DOMAIN, compute_digest
from furrow.proof_records import VOTE_DATA_CODEC, QuorumCertificate, ValidatorSignature
from governance import Operators
from localnet import TIMEOUT_S, Localnet, make_command
from python_client_support import create_funded_keys, list_endpoints, make_trade

REJECTION_TIMEOUT_S = 1.5
FORGED_HASH = b"\xab" * 32


class RotatedChain:
    """Validators 0 to 2 have replaced their keys, in that order. Validator 3 is faulty."""

    def __init__(self, localnet, typescript_library):
        self.localnet, self.key_file = localnet, localnet.create_funded_key("trader")
        self.key, (taker,) = furrow.load_key(self.key_file), create_funded_keys(localnet, 1)
        self.first_keys = [furrow.load_key(path) for path in sorted(localnet.directory.glob("*/validator.key"))]
        self.chain_id = furrow.load_genesis(localnet.genesis_file).chain_id
        with self.open_client() as client:
            self.trade_height = make_trade(client, taker, 0).height
        self.old_state = self.fetch_state()
        operators = Operators(localnet)
        for index in range(3):
            operators.replace_validator(index, keeps_disk=True)
        self.page = localnet.validators[3].fetch_json("/v1/epochs")
        localnet.wait_until_ready(self.page["root_height"] + 1)
        self.reader = AccountReader(
            localnet, self.key_file, typescript_library, trusted_epoch_id=self.page["history_id"]
        )

    def open_client(self, **settings):
        endpoints = list_endpoints(self.localnet)
        return furrow.BlockingClient(endpoints, self.localnet.genesis_file, self.key, furrow.Settings(**settings))

    def fetch_state(self):
        path = f"/v1/proofs/accounts/{self.key.public_key.hex()}?include_orders=true&latest=true"
        return frames.SERVER_FRAME_CODEC.parse_json(self.localnet.validators[3].fetch_json(path))

    def sign_certificate(self, certificate, epoch_id, signers=(0, 1, 2)):
        digest = compute_digest(VOTE_DOMAIN, epoch_id + VOTE_DATA_CODEC.encode_value(certificate.data))
        certificate.signatures = [
            ValidatorSignature(index, self.first_keys[index].sign_digest(digest)) for index in signers
        ]

    def make_spliced_proxy(self):
        """Its epoch 1 starts with the true last closing block, so it has the trusted id, and two retired keys."""
        proof = copy.deepcopy(self.page["proofs"][-1])
        certificate = Codec(QuorumCertificate).parse_json(proof["certificate"])
        self.sign_certificate(certificate, self.chain_id)
        proof["certificate"] = dataclasses.asdict(certificate)
        page = self.page | {"epoch": 1, "proofs": [proof], "encoded_blocks": self.page["encoded_blocks"][-1:]}
        state = self.fetch_state()
        state.finality.headers.clear()
        state.finality.certificate.data.committed_header.height = 10**9
        self.sign_certificate(state.finality.certificate, bytes.fromhex(self.page["epoch_id"]), (0, 1, 3))
        return make_proxy(state, page)


def make_proxy(state, epoch_page=None):
    async def answer_query(request):
        if request.path == "/v1/epochs" and epoch_page:
            return web.json_response(text=json.dumps(epoch_page, default=bytes.hex))
        if not request.path.startswith("/v1/proofs/"):
            return None
        if request.query.get("format") == "binary":
            return web.Response(body=frames.SERVER_FRAME_CODEC.encode_value(state))
        query = dataclasses.asdict(state.query) | {"type": "account"}
        document = dataclasses.asdict(state) | {"type": "state", "query": query}
        return web.json_response(text=json.dumps(document, default=bytes.hex))

    return ByteProxy(answer_query)


def get_height(state):
    return (state.finality.headers or [state.finality.certificate.data.committed_header])[0].height


@pytest.fixture(scope="module")
def chain(tmp_path_factory):
    with Localnet(tmp_path_factory.mktemp("localnet")) as localnet:
        yield RotatedChain(localnet, build_typescript_library(tmp_path_factory.mktemp("typescript")))


@pytest.mark.parametrize("client_name", CLIENT_NAMES)
def test_true_proof_of_retired_keys_verifies(chain, client_name):
    assert chain.reader.read_height(client_name, make_proxy(chain.old_state)) == get_height(chain.old_state)


@pytest.mark.parametrize("client_name", CLIENT_NAMES)
def test_forged_header_below_the_trusted_epoch_is_rejected(chain, client_name):
    state = copy.deepcopy(chain.old_state)
    state.finality.headers.clear()
    state.finality.certificate.data.committed_header.time_ms += 1
    chain.sign_certificate(state.finality.certificate, chain.chain_id)
    reader = dataclasses.replace(chain.reader, timeout_s=REJECTION_TIMEOUT_S)
    assert reader.read_height(client_name, make_proxy(state)) is None


@pytest.mark.parametrize("client_name", CLIENT_NAMES)
def test_honest_endpoints_outvote_another_history_of_the_trusted_epoch(chain, client_name):
    reader = dataclasses.replace(chain.reader, trusted_epoch_id=chain.page["epoch_id"])
    height = reader.read_height(client_name, chain.make_spliced_proxy(), honest_count=3)
    assert chain.page["root_height"] < height < 10**9


@pytest.mark.parametrize("client_name", CLIENT_NAMES)
def test_history_id_needs_no_second_endpoint(chain, client_name):
    reader = dataclasses.replace(chain.reader, trusted_epoch_id=chain.page["history_id"])
    state = chain.fetch_state()
    assert reader.read_height(client_name, make_proxy(state)) == get_height(state)
    reader.timeout_s = REJECTION_TIMEOUT_S
    assert reader.read_height(client_name, chain.make_spliced_proxy()) is None


@pytest.mark.parametrize("client_name", CLIENT_NAMES)
def test_one_endpoint_does_not_confirm_an_epoch_id(chain, client_name):
    reader = dataclasses.replace(chain.reader, trusted_epoch_id=chain.page["epoch_id"], timeout_s=REJECTION_TIMEOUT_S)
    assert reader.read_height(client_name, chain.make_spliced_proxy()) is None


def test_python_names_the_history_id_unless_its_only_endpoint_is_trusted(chain):
    def fetch_account(**settings):
        settings = furrow.Settings(trusted_epoch_id=chain.page["epoch_id"], **settings)
        endpoints = list_endpoints(chain.localnet)[:1]
        with furrow.BlockingClient(endpoints, chain.localnet.genesis_file, chain.key, settings) as client:
            return client.fetch_account()

    with pytest.raises(furrow.ConfigurationError, match="history_id"):
        fetch_account()
    assert fetch_account(max_faulty_endpoints=0).height > chain.page["root_height"]


@pytest.mark.parametrize("client_name", CLIENT_NAMES)
def test_only_a_trusted_epoch_demands_headers_if_over_f_signers_are_current(chain, client_name):
    """The endpoint has two epochs, so one key is retired, and serves no headers, like an archive with a gap."""
    page = chain.page | {"epoch": 1, **{name: chain.page[name][:1] for name in ("proofs", "encoded_blocks")}}
    block_id = page["proofs"][0]["certificate"]["data"]["committed_header"]["block_id"]
    state = copy.deepcopy(chain.old_state)
    chain.sign_certificate(state.finality.certificate, chain.chain_id)
    history_id = compute_digest(EPOCH_HISTORY_DOMAIN, chain.chain_id + bytes.fromhex(block_id)).hex()

    def make_archive():
        invalid_state = copy.deepcopy(state)  # It makes the client fetch the epochs.
        invalid_state.finality.certificate.signatures.pop()
        proxies = [make_proxy(state, page), make_proxy(invalid_state, page)]

        async def answer_query(request):
            if request.path.startswith("/v1/blocks/"):
                return web.json_response({"code": "history_unavailable", "message": "pruned"}, status=410)
            is_first_proof = request.path.startswith("/v1/proofs/") and len(proxies) > 1
            return await (proxies.pop() if is_first_proof else proxies[0]).answer_query(request)

        return ByteProxy(answer_query)

    reader = dataclasses.replace(chain.reader, trusted_epoch_id=history_id, timeout_s=REJECTION_TIMEOUT_S)
    assert reader.read_height(client_name, make_archive()) is None
    reader = dataclasses.replace(chain.reader, trusted_epoch_id=None)
    # The command asks each endpoint only once.
    assert reader.read_height(client_name, make_archive(), lists_proxy_twice=True) == get_height(state)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the pruned headers tell it from a forgery")
def test_true_proof_below_the_trusted_epoch_verifies_despite_a_gap(chain):
    proxy = make_proxy(chain.old_state)

    async def answer_query(request):
        if request.path.endswith("/headers"):
            return web.json_response({"code": "history_unavailable", "message": "pruned"}, status=410)
        return await proxy.answer_query(request)

    reader = dataclasses.replace(chain.reader, timeout_s=REJECTION_TIMEOUT_S)
    assert reader.read_height("python", ByteProxy(answer_query)) == get_height(chain.old_state)


@pytest.mark.parametrize("client_name", CLIENT_NAMES)
def test_old_proof_verifies_without_the_route_for_pages_of_headers(chain, client_name):
    proxy = make_proxy(chain.old_state)

    async def answer_query(request):
        if request.path.endswith("/headers"):
            return web.json_response({"code": "not_found", "message": "no such route"}, status=404)
        return await proxy.answer_query(request)

    assert chain.reader.read_height(client_name, ByteProxy(answer_query)) == get_height(chain.old_state)


@pytest.mark.parametrize("client_name", ["python", "typescript"])
def test_short_pages_of_headers_are_continued(chain, client_name):
    proxy = make_proxy(chain.old_state)

    async def answer_query(request):
        if request.path.endswith("/headers"):
            return web.json_response(chain.localnet.validators[3].fetch_json(f"{request.path}?limit=1"))
        return await proxy.answer_query(request)

    assert chain.reader.read_height(client_name, ByteProxy(answer_query)) == get_height(chain.old_state)


def write_epochs_file(chain, path, trusted_id, page, first_index, last_index):
    """Validator 0 serves `page`. Returns the text of the file, or None if the command refuses."""

    async def run_governance():
        endpoints, proxy = list_endpoints(chain.localnet), make_proxy(None, page)
        async with proxy.serve_upstream(endpoints[0]):
            urls = [endpoints[1], proxy.url, *endpoints[2:]][first_index : last_index + 1]
            arguments = ["--endpoints", ",".join(urls), "--genesis", chain.localnet.genesis_file, "--output", path]
            command = make_command("governance", "epochs", "--trusted-epoch", trusted_id, *arguments)
            return await asyncio.to_thread(subprocess.run, command, capture_output=True, timeout=TIMEOUT_S)

    if (process := asyncio.run(run_governance())).returncode != 0:
        assert b"closing header" in process.stderr
        return None
    return path.read_text()


def test_epochs_file_has_no_header_that_retired_keys_forged(chain, tmp_path):
    page, path, history_id = copy.deepcopy(chain.page), tmp_path / "epochs.json", chain.page["history_id"]
    assert write_epochs_file(chain, path, history_id, page, 1, 1) is not None
    certificate = Codec(QuorumCertificate).parse_json(page["proofs"][0]["certificate"])
    certificate.data.committed_header.state_hash = FORGED_HASH
    chain.sign_certificate(certificate, chain.chain_id)
    page["proofs"][0]["certificate"] = dataclasses.asdict(certificate)
    assert write_epochs_file(chain, path, history_id, page, 1, 1) is None
    assert FORGED_HASH.hex() not in write_epochs_file(chain, path, history_id, page, 1, 3)


def test_epochs_file_has_no_unverified_signature(chain, tmp_path):
    page = copy.deepcopy(chain.page)
    page["proofs"][0]["certificate"]["signatures"][0]["signature"] = 2 * FORGED_HASH.hex()
    text = write_epochs_file(chain, tmp_path / "epochs.json", chain.page["epoch_id"], page, 0, 3)
    assert FORGED_HASH.hex() not in text


def test_old_fills_and_streams_verify(chain):
    with chain.open_client(trusted_epoch_id=chain.page["history_id"]) as client:
        assert [block.height for block in client.iterate_fills()] == [chain.trade_height]
    with chain.open_client(trusted_epoch_id=chain.page["history_id"]) as client:
        update = next(update for update in client.stream_trades(0, cursor=furrow.Cursor()) if update.events)
        assert (update.height, update.is_verified) == (chain.trade_height, True)


def test_governance_prints_the_history_id(chain):
    assert f"history_id: {chain.page['history_id']}" in chain.localnet.run_client("governance", "epochs").stdout
