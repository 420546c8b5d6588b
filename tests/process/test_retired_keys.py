"""With a trusted epoch, no client accepts what retired keys forge, and each still verifies what they truly signed."""

import copy
import dataclasses
import json

import pytest
from aiohttp import web

import furrow
from account_readers import CLIENT_NAMES, AccountReader, ByteProxy, build_typescript_library
from furrow import frames
from furrow.codec import Codec
from furrow.digests import VOTE_DOMAIN, compute_digest
from furrow.proof_records import VOTE_DATA_CODEC, QuorumCertificate, ValidatorSignature
from governance import Operators
from localnet import Localnet
from python_client_support import create_funded_keys, list_endpoints, make_trade

REJECTION_TIMEOUT_S = 1.5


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


def test_old_fills_and_streams_verify(chain):
    with chain.open_client(trusted_epoch_id=chain.page["history_id"]) as client:
        assert [block.height for block in client.iterate_fills()] == [chain.trade_height]
    with chain.open_client(trusted_epoch_id=chain.page["history_id"]) as client:
        update = next(update for update in client.stream_trades(0, cursor=furrow.Cursor()) if update.events)
        assert (update.height, update.is_verified) == (chain.trade_height, True)


def test_governance_prints_the_history_id(chain):
    assert f"history_id: {chain.page['history_id']}" in chain.localnet.run_client("governance", "epochs").stdout
