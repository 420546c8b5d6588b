"""The Python client evaluates the state proofs of docs/test-vectors.json, and notices each record that one lacks."""

import contextlib
import json
from dataclasses import replace
from random import Random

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


def list_mutants(proof, random):
    """Returns proofs with one changed, removed or inserted mask, sibling or page."""
    masks, siblings, pages = proof.sibling_masks, proof.sibling_digests, proof.pages
    mutants = []
    for index in range(len(masks)):
        for bit in range(8):
            changed_masks = masks[:index] + bytes([masks[index] ^ 1 << bit]) + masks[index + 1 :]
            offset = 32 * (int.from_bytes(masks[:index]).bit_count() + (masks[index] % (1 << bit)).bit_count())
            for inserted in (b"", bytes(32), random.randbytes(32)):
                changed_siblings = siblings[:offset] + inserted + siblings[offset:]
                mutants.append(replace(proof, sibling_masks=changed_masks, sibling_digests=changed_siblings))
    mutants += [replace(proof, sibling_masks=value) for value in (masks[:-1], masks + b"\0")]
    mutants += [replace(proof, sibling_digests=value) for value in (siblings[:-32], siblings[:-1], siblings * 2)]
    for index, page in enumerate(pages):
        flipped_data = (int.from_bytes(page.data) ^ 1 << random.randrange(2048)).to_bytes(256)
        for changed in ([], [page, page], [replace(page, data=flipped_data)], [replace(page, index=page.index + 8**9)]):
            if changed or any(page.data):  # A zero page can be omitted, because its digest is zero.
                mutants.append(replace(proof, pages=pages[:index] + changed + pages[index + 1 :]))
    return mutants


@pytest.mark.parametrize("case", VECTORS["state_proofs"]["cases"], ids=lambda case: case["query"]["json"]["type"])
def test_no_mutant_of_a_multiproof_is_accepted(case):
    proof = records.STATE_PROOF_CODEC.decode_value(bytes.fromhex(case["encoded_proof"])).multiproof
    for mutant in list_mutants(proof, Random(1)):
        with pytest.raises(furrow.ProofError):
            verify_multiproof(bytes.fromhex(VECTORS["state_proofs"]["state_hash"]), mutant)
