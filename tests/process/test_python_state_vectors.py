"""The Python client evaluates the state proofs of docs/test-vectors.json, and notices each record that one lacks."""

import contextlib
import json

import pytest

import furrow
from furrow import proof_records as records
from furrow.codec import Codec
from furrow.genesis import parse_genesis
from furrow.proven_state import ProvenState
from furrow.state_pages import verify_multiproof
from localnet import REPOSITORY_DIRECTORY

VECTORS = json.loads((REPOSITORY_DIRECTORY / "docs/test-vectors.json").read_text())
GENESIS = parse_genesis(VECTORS["genesis"]["json"])
HEADER = records.HEADER_CODEC.parse_json(VECTORS["header"]["json"])


def check_answer(pages, query, answer):
    state = ProvenState(GENESIS, HEADER, pages, is_verified=True)
    match query:
        case records.AccountQuery(key, include_orders):
            expected = answer["account"] and Codec(furrow.Account).parse_json(
                answer["account"] | {"height": HEADER.height}
            )
            assert state.find_account(key) == expected
            if include_orders:
                assert state.read_open_orders(key) == Codec(list[furrow.Order]).parse_json(answer["orders"])
        case records.MarketQuery(market):
            for members in answer["markets"]:
                symbol = GENESIS.exchange.markets[members["market"]].symbol
                assert state.read_market(members["market"]) == Codec(furrow.MarketState).parse_json(
                    members | {"symbol": symbol}
                )
            assert state.read_last_event_height("trades", market) == answer["last_trade_height"]
            assert state.read_last_event_height("prices", market) == answer["last_price_height"]
        case records.BookQuery(market):
            assert state.read_book(market) == Codec(furrow.BookSnapshot).parse_json(answer | answer["book"])
        case records.TotalsQuery():
            assert state.globals.last_order_id == answer["totals"]["last_order_id"]
        case _:
            assert Codec(furrow.Order).parse_json(answer["order"]) in state.list_proven_orders()


@pytest.mark.parametrize("case", VECTORS["state_proofs"]["cases"], ids=lambda case: case["query"]["json"]["type"])
def test_proof_gives_the_answer_of_the_vector(case):
    query = records.STATE_QUERY_CODEC.decode_value(bytes.fromhex(case["query"]["encoded"]))
    proof = records.STATE_PROOF_CODEC.decode_value(bytes.fromhex(case["encoded_proof"])).multiproof
    verify_multiproof(bytes.fromhex(VECTORS["state_proofs"]["state_hash"]), proof)
    check_answer({page.index: page.data for page in proof.pages}, query, case["answer"])
    # A node can make a valid proof of any subset of the pages.
    for omitted_page in [] if case["answer"]["type"] == "order" else proof.pages:
        with contextlib.suppress(furrow.ProofError):
            check_answer(
                {page.index: page.data for page in proof.pages if page is not omitted_page}, query, case["answer"]
            )
