"""Times the decoding and verification of `committed` frames with synthetic certificates. It needs no cluster."""

import argparse
import json
import time
from dataclasses import replace
from hashlib import sha256

from measure_cluster import summarize_ms

import furrow
from furrow import frames, proof_records
from furrow.digests import VOTE_DOMAIN, compute_digest
from furrow.events import EVENT_CODEC, RECEIPT_CODEC
from furrow.genesis import GenesisValidator, get_max_faulty_count

RECEIPTS_PER_PAGE = 10


def make_frame(genesis: furrow.Genesis, keys: list[furrow.Key], height: int) -> bytes:
    event = furrow.OrderPlaced(0, furrow.AccountStamp(10**5, 10**5), 10**9, 2**62, 0, "buy", 10**5, 0, 10**4)
    page = RECEIPT_CODEC.encode_value(furrow.Receipt(bytes(24), EVENT_CODEC.encode_value(event))) * RECEIPTS_PER_PAGE
    zero = bytes(32)
    header = proof_records.ExecutionHeader(height, zero, height, zero, sha256(b"\x00" + page).digest(), 1, zero, zero)
    vote = proof_records.VoteData(height + 2, zero, 0, [], header)
    digest = compute_digest(VOTE_DOMAIN, genesis.chain_id + proof_records.VOTE_DATA_CODEC.encode_value(vote))
    signers = keys[: len(keys) - get_max_faulty_count(genesis)]
    signatures = [proof_records.ValidatorSignature(index, key.sign_digest(digest)) for index, key in enumerate(signers)]
    finality = proof_records.FinalityProof([], proof_records.QuorumCertificate(vote, signatures))
    return frames.SERVER_FRAME_CODEC.encode_value(
        frames.CommittedFrame(finality, [proof_records.PageProof(0, page, [])], [])
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("genesis_file", help="any genesis; its validators are replaced")
    parser.add_argument("--validators", type=int, default=100)
    parser.add_argument("--blocks", type=int, default=1000)
    parser.add_argument("--blocks-per-s", type=float, default=100)
    arguments = parser.parse_args()
    keys = [furrow.generate_key() for _ in range(arguments.validators)]
    validators = [GenesisValidator("", key.public_key) for key in keys]
    genesis = replace(furrow.load_genesis(arguments.genesis_file), validators=validators)
    messages = [make_frame(genesis, keys, height) for height in range(1, arguments.blocks + 1)]
    verifier, delays_s = furrow.ProofVerifier(genesis), []
    start_time, start_cpu_s = time.monotonic(), time.process_time()
    for index, message in enumerate(messages):
        arrival_time = start_time + index / arguments.blocks_per_s
        time.sleep(max(0.0, arrival_time - time.monotonic()))
        frame = frames.SERVER_FRAME_CODEC.decode_value(message)
        assert isinstance(frame, frames.CommittedFrame)
        verifier.verify_receipts(furrow.EventProof(frame.finality, frame.pages))
        delays_s.append(time.monotonic() - arrival_time)
    cpu_ms = round(1000 * (time.process_time() - start_cpu_s) / len(messages), 2)
    print(json.dumps({"delay_ms": summarize_ms(delays_s), "cpu_ms_per_block": cpu_ms}))


if __name__ == "__main__":
    main()
