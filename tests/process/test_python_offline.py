"""The parts of the Python client that need no validator: formats, proofs, decimals, files and packaging."""

import asyncio
import copy
import decimal
import json
import shutil
import sys
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path

import pytest

import furrow
from furrow import codec, digests, epochs, events, frames, genesis, proof_records, requests
from furrow.codec import Codec
from furrow.endpoints import EndpointRanking
from furrow.poll import Answer, Poll
from furrow.signatures import SignatureChecker
from furrow.transport import Transport
from localnet import REPOSITORY_DIRECTORY, run_command, run_furrow
from python_client_support import PACKAGE_DIRECTORY, run_async

VECTORS = json.loads((REPOSITORY_DIRECTORY / "docs/test-vectors.json").read_text())
GENESIS = genesis.parse_genesis(VECTORS["genesis"]["json"])
CHAIN_ID = bytes.fromhex(VECTORS["genesis"]["digest"])
COMMITTED_FRAME = bytes.fromhex(VECTORS["committed_frame"]["encoded"])
OTHER_CHAIN_REQUEST = furrow.sign_request(furrow.generate_key(), bytes(32), [furrow.CancelAll()], 1, 1)
MARKET = furrow.Market(0, GENESIS.exchange.markets[0])


def decode_proof(encoded_frame: bytes = COMMITTED_FRAME) -> furrow.EventProof:
    frame = frames.SERVER_FRAME_CODEC.decode_value(encoded_frame)
    return furrow.EventProof(frame.finality, frame.pages)


@pytest.mark.parametrize(
    ("name", "hint", "digest_prefix"),
    [
        ("header", proof_records.ExecutionHeader, digests.HEADER_DOMAIN),
        ("vote_data", proof_records.VoteData, digests.VOTE_DOMAIN + CHAIN_ID),
        ("event", furrow.Event, None),
    ],
)
def test_codec_matches_vector(name: str, hint: object, digest_prefix: bytes | None) -> None:
    vector, value_codec = VECTORS[name], Codec(hint)
    value, encoded = value_codec.parse_json(vector["json"]), bytes.fromhex(vector["encoded"])
    assert value_codec.encode_value(value) == encoded
    assert value_codec.decode_value(encoded) == value
    if digest_prefix is not None:
        assert digests.compute_digest(digest_prefix, encoded).hex() == vector["digest"]


def test_signed_request_matches_vector() -> None:
    body = requests.REQUEST_BODY_CODEC.parse_json(VECTORS["request"]["json"]["body"])
    key = furrow.Key(bytes.fromhex(VECTORS["private_key"]))
    request = furrow.sign_request(key, CHAIN_ID, body.actions, body.expiry_ms, body.nonce)
    assert request.encoded.hex() == VECTORS["request"]["encoded"]
    assert request.request_id.hex() == VECTORS["request_id"]
    assert request.expiry_ms == body.expiry_ms


@pytest.mark.parametrize(
    ("hint", "encoded"),
    [
        (codec.U16, "8000"),
        (codec.U16, "808004"),
        (codec.U64, "ffffffffffffffffff02"),
        (codec.U64, "80" * 20 + "01"),
        (codec.I32, "8080808010"),
        (codec.U16, "80"),
        (codec.U16, "0101"),
        (bool, "02"),
        (bytes, "0561"),
        (codec.U16 | None, "0201"),
        (list[codec.U16], "ffffffff0f01"),
        (furrow.Event, "7f"),
    ],
)
def test_noncanonical_encoding_is_rejected(hint: object, encoded: str) -> None:
    with pytest.raises(furrow.ProtocolError):
        Codec(hint).decode_value(bytes.fromhex(encoded))


@pytest.mark.parametrize("value", [-(2**63), -129, -1, 0, 63, 64, 8191, 8192, 2**20, 2**63 - 1])
def test_signed_integer_round_trips(value: int) -> None:
    value_codec = Codec(codec.I64)
    assert value_codec.decode_value(value_codec.encode_value(value)) == value


def test_vector_proof_yields_its_receipt() -> None:
    assert decode_proof() == Codec(furrow.EventProof).parse_json(VECTORS["committed_frame"]["json"])
    header, receipts = furrow.ProofVerifier(GENESIS).verify_receipts(decode_proof())
    assert header == proof_records.HEADER_CODEC.parse_json(VECTORS["header"]["json"])
    expected = VECTORS["committed_frame"]["json"]["receipts"][0]
    assert receipts[0].request_id.hex() == expected["request_id"]
    expected_events = [events.EVENT_CODEC.parse_json(event) for event in expected["events"]]
    assert events.EVENT_CODEC.decode_values(receipts[0].encoded_events) == expected_events


def test_proof_with_any_changed_byte_is_rejected() -> None:
    verifier = furrow.ProofVerifier(GENESIS)
    verifier.verify_receipts(decode_proof())  # A cached certificate must not let a changed one pass.
    request_ids_size = 1 + 24
    for index in range(1, len(COMMITTED_FRAME) - request_ids_size):
        changed = bytearray(COMMITTED_FRAME)
        changed[index] ^= 1
        with pytest.raises(furrow.ProtocolError):
            verifier.verify_receipts(decode_proof(bytes(changed)))


@pytest.mark.parametrize(
    "tamper",
    [
        lambda proof: proof.finality.certificate.signatures.pop(),
        lambda proof: proof.finality.certificate.signatures.reverse(),
        lambda proof: proof.finality.certificate.signatures.__setitem__(1, proof.finality.certificate.signatures[0]),
        lambda proof: setattr(proof.finality.certificate.signatures[-1], "signer", 4),
        lambda proof: setattr(proof.finality.certificate.data, "committed_header", None),
        lambda proof: proof.finality.headers.clear(),
        lambda proof: proof.pages[0].path.pop(),
        lambda proof: proof.pages[0].path.append(bytes(32)),
    ],
)
def test_restructured_proof_is_rejected(tamper: Callable[[furrow.EventProof], object]) -> None:
    proof = decode_proof()
    tamper(proof)
    with pytest.raises(furrow.ProofError):
        furrow.ProofVerifier(GENESIS).verify_receipts(proof)


def test_proof_of_another_chain_is_rejected_unless_verification_is_off() -> None:
    other_genesis = genesis.parse_genesis(GENESIS.members | {"chain_name": "other"})
    with pytest.raises(furrow.ProofError, match="signature of validator 0"):
        furrow.ProofVerifier(other_genesis).verify_receipts(decode_proof())
    assert furrow.ProofVerifier(other_genesis, is_enabled=False).verify_receipts(decode_proof())[0].height == 5


def test_every_signature_of_a_large_certificate_is_checked() -> None:
    keys, digest = [furrow.generate_key() for _ in range(67)], bytes(32)
    checker, public_keys = SignatureChecker(), [key.public_key for key in keys]
    valid = [(index, key.sign_digest(digest) + digest) for index, key in enumerate(keys)]
    assert checker.find_invalid_signer(public_keys, valid.copy()) is None
    for index in range(len(keys)):
        assert (
            checker.find_invalid_signer(
                public_keys, [*valid[:index], (index, valid[index - 1][1]), *valid[index + 1 :]]
            )
            == index
        )


def test_certificate_cache_evicts_at_its_limit(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(epochs, "MAX_CACHED_CERTIFICATES", 0)
    verifier = furrow.ProofVerifier(GENESIS)
    verifier.verify_receipts(decode_proof())
    assert not verifier.history._verified_signatures


@pytest.mark.parametrize(
    ("call", "message"),
    [
        (lambda client: client.submit_request(furrow.CancelAll()), "request must be a Request from sign_actions"),
        (lambda client: client.execute_actions(furrow.CancelAll(), key="trader.key"), "key must be a Key"),
        (lambda client: next(client.stream_trades(cursor=400)), "cursor must be a Cursor"),
        (lambda client: next(client.stream_trades(cursor=furrow.Cursor(0))), "heights start at 1"),
        (lambda client: client.submit_request(OTHER_CHAIN_REQUEST), "was not signed for chain_id"),
        (lambda client: furrow.generate_key().as_trade_key("00" * 32), "owner must be a public key"),
        (lambda client: furrow.Client("http://127.0.0.1:99999", GENESIS), "is not of the form"),
        (lambda client: client.fetch_order_by_id(-1), "order_id must be an integer"),
    ],
)
def test_invalid_argument_is_named(call: Callable[[furrow.BlockingClient], object], message: str) -> None:
    with (
        furrow.BlockingClient("http://127.0.0.1", GENESIS) as client,  # Never connects.
        pytest.raises(furrow.InvalidInputError, match=message),
    ):
        call(client)


def test_faster_endpoint_is_promoted_unless_it_has_just_failed() -> None:
    ranking = EndpointRanking(["slow", "similar", "failed", "fast"])
    for endpoint, round_trip_s in [("slow", 0.2)] * 3 + [("similar", 0.15), ("failed", 0.01), ("fast", 0.05)]:
        ranking.record_round_trip(endpoint, round_trip_s)
    ranking.demote_endpoint("failed")
    for endpoint, expected in [("similar", "slow"), ("failed", "slow"), ("fast", "fast")]:
        ranking.promote_if_faster(endpoint)
        assert ranking.choose_endpoint() == expected


def test_market_rounds_to_its_tick_and_lot() -> None:
    assert MARKET.symbol == "M0-PERP"
    with decimal.localcontext(prec=2):
        assert [str(MARKET.round_price("999.506", side)) for side in ("buy", "sell", None)] == [
            "999.50",
            *["999.51"] * 2,
        ]
        assert str(MARKET.round_price(0.29, "buy")) == "0.29"
        assert str(MARKET.round_quantity(1 / 3)) == "0.3333"
    for value in ("ten", float("nan"), "1e999999999", None):
        with pytest.raises(furrow.InvalidInputError, match="is not a decimal number"):
            MARKET.round_price(value)


def test_decimals_convert_exactly_in_any_context() -> None:
    with decimal.localcontext(prec=2):
        assert MARKET.price.to_units("999.50") == MARKET.price.to_units(Decimal("999.5000")) == 99950
        assert MARKET.quantity.to_units("28147497671.0655") == 2**48 - 1
        assert MARKET.quantity.to_units(3) == 30000
        assert str(MARKET.quantity.to_decimal(-123456)) == "-12.3456"


@pytest.mark.parametrize(
    ("price", "message"),
    [
        ("999.505", "M0-PERP price 999.505 is not a multiple of 0.01"),
        ("1." + "0" * 40 + "1", "not a multiple"),
        (999.5, "is a float"),
        (True, "is a bool"),
        ("ten", "not a decimal number"),
        ("NaN", "not a decimal number"),
        ("0", "outside the range 0.01 to 10000000.00"),
        ("-1", "outside the range"),
        ("1e999999999", "outside the range"),
    ],
)
def test_invalid_price_names_the_cause(price: object, message: str) -> None:
    with pytest.raises(furrow.InvalidInputError, match=message):
        MARKET.make_order("buy", price, "1")


@pytest.mark.parametrize(
    ("action_list", "message"),
    [
        ([], "1 to 256 actions, got 0"),
        ([furrow.CancelAll()] * 257, "1 to 256 actions, got 257"),
        ([furrow.CancelOrder(-1)], "client_order_id: expected an integer from 0"),
        ([furrow.Withdraw(Decimal(1))], "amount: expected an integer"),
        ([furrow.PlaceOrder(0, "long", 1, 1, 1)], "side: expected one of"),
        ([furrow.AddTradeKey(b"short")], "trade_key: expected 32 bytes"),
        (["cancel_all"], "expected one of"),
        ([furrow.UpdateOraclePrices(1, [furrow.OraclePrice(0, 1)] * 9000)], "at most 16384 bytes"),
    ],
)
def test_invalid_action_is_not_signed(action_list: list[furrow.Action], message: str) -> None:
    with pytest.raises(furrow.InvalidInputError, match=message):
        furrow.sign_request(furrow.generate_key(), CHAIN_ID, action_list, expiry_ms=1, nonce=1)


def test_key_files_are_compatible_and_private(tmp_path: Path) -> None:
    public_key = run_furrow("keygen", "--output", tmp_path / "first.key").stdout.strip()
    key = furrow.load_key(tmp_path / "first.key")
    assert key.public_key.hex() == public_key
    key.save_file(tmp_path / "second.key")
    members = json.loads((tmp_path / "second.key").read_text())
    assert members == json.loads((tmp_path / "first.key").read_text())
    assert (tmp_path / "second.key").stat().st_mode & 0o777 == 0o600
    (tmp_path / "first.key").chmod(0o644)
    with pytest.raises(furrow.InvalidInputError, match="mode 0644 .* chmod 600"):
        furrow.load_key(tmp_path / "first.key")
    with pytest.raises(FileExistsError):
        furrow.generate_key().save_file(tmp_path / "second.key")
    (tmp_path / "second.key").write_text(json.dumps(members | {"public_key": "00" * 32}))
    with pytest.raises(furrow.InvalidInputError, match="does not match"):
        furrow.load_key(tmp_path / "second.key")


def test_genesis_file_is_checked_against_the_chain_id(tmp_path: Path) -> None:
    members, genesis_file = copy.deepcopy(VECTORS["genesis"]["json"]), tmp_path / "genesis.json"
    genesis_file.write_text(json.dumps(members))
    assert furrow.load_genesis(genesis_file, CHAIN_ID.hex()) == GENESIS
    members["exchange"]["markets"][0]["price_decimals"] = 3
    genesis_file.write_text(json.dumps(members))
    with pytest.raises(furrow.InvalidInputError, match="expected " + CHAIN_ID.hex()):
        furrow.load_genesis(genesis_file, CHAIN_ID.hex())
    genesis_file.write_text(json.dumps(members | {"chain_name": None}))
    with pytest.raises(furrow.InvalidInputError, match="chain_name: expected a string"):
        furrow.load_genesis(genesis_file)


def test_version_1_genesis_keeps_its_chain_id() -> None:
    genesis_file = Path(__file__).with_name("data") / "genesis_version_1.json"
    assert furrow.load_genesis(genesis_file).chain_id.hex() == json.loads(genesis_file.read_text())["chain_id"]


@pytest.mark.parametrize("source", ["git", "wheel"])
def test_package_installs_offline(tmp_path: Path, source: str) -> None:
    repository, python = tmp_path / "repository", tmp_path / "venv/bin/python"
    shutil.copytree(PACKAGE_DIRECTORY, repository / "clients/python", ignore=shutil.ignore_patterns("__pycache__"))
    run_command(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", tmp_path / "venv")
    pip, offline = (python, "-m", "pip"), ("--no-build-isolation", "--no-deps", "--no-index", "--no-cache-dir")
    if source == "git":
        git = ("git", "-C", repository, "-c", "user.name=test", "-c", "user.email=test@example.invalid")
        for arguments in (("init",), ("add", "."), ("commit", "--message", "test")):
            run_command(*git, *arguments)
        requirement = f"git+file://{repository}#subdirectory=clients/python"
    else:
        run_command(*pip, "wheel", *offline, "--wheel-dir", tmp_path, repository / "clients/python")
        (requirement,) = tmp_path.glob("furrow-*.whl")
    run_command(*pip, "install", "--no-compile", *offline, requirement)
    module_file = Path(run_command(python, "-I", "-c", "import furrow; print(furrow.__file__)").stdout.strip())
    assert module_file.is_relative_to(tmp_path / "venv")
    assert module_file.with_name("py.typed").exists()


def run_poll(fetch_answer):
    endpoints = [str(index) for index in range(100)]  # Never connects.
    transport = Transport(endpoints, furrow.Settings(max_faulty_endpoints=33), GENESIS, epochs.EpochHistory(GENESIS))
    return run_async(Poll(transport, fetch_answer).find_answers())


@pytest.mark.parametrize(
    ("answer", "expected_count"),
    [(Answer(7), 1), (Answer(7, claim=7), 34), (Answer(None, claim="absent", is_refutable=True), 100)],
)
def test_poll_asks_the_missing_endpoints_concurrently(answer, expected_count):
    asked_endpoints, barrier = [], asyncio.Barrier(max(1, expected_count - 1))

    async def fetch_answer(endpoint, _timeout_s):
        asked_endpoints.append(endpoint)
        if endpoint != "0":
            await barrier.wait()
        return answer

    assert run_poll(fetch_answer) == [answer] * expected_count
    assert len(set(asked_endpoints)) == len(asked_endpoints) == expected_count


@pytest.mark.parametrize(
    "false_answer", [Answer(None, claim="absent", is_refutable=True), Answer(6, claim=6), ConnectionError()]
)
def test_poll_outvotes_33_faulty_endpoints(false_answer):
    async def fetch_answer(endpoint, _timeout_s):
        answer = false_answer if int(endpoint) < 33 else Answer(7, claim=7)
        if isinstance(answer, Exception):
            raise answer
        return answer

    assert [answer.value for answer in run_poll(fetch_answer)][:34] == [7] * 34
