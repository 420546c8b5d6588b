"""Verified reads for programs that index the chain: all blocks, the requests in them, and the owners of account ids."""

from dataclasses import dataclass, field
from typing import Any

from furrow import frames
from furrow.codec import Bytes32, Codec
from furrow.digests import REQUEST_DOMAIN, compute_digest
from furrow.errors import InvalidInputError, ProofError
from furrow.events import Event, Receipt
from furrow.linked_headers import hash_header
from furrow.poll import Answer
from furrow.proof_records import FINALITY_CODEC, HEADER_CODEC, AccountQuery, ExecutionHeader
from furrow.proofs import decode_events
from furrow.queries import QueryRunner
from furrow.requests import REQUEST_BODY_CODEC, RequestBody
from furrow.subscription import StreamContext, Subscription

_KEY_CODEC: Codec[bytes] = Codec(Bytes32)


@dataclass(slots=True)
class CommittedBlock:
    """All events of a block, in execution order. `header` proves them, and that no block before it was omitted."""

    height: int
    time_ms: int
    header: ExecutionHeader
    events: list[Event]
    receipts: list[Receipt] = field(repr=False)


class BlockSubscription(Subscription[CommittedBlock]):
    """Continues after `previous`, or else starts at the endpoint's committed height."""

    def __init__(self, context: StreamContext, previous: ExecutionHeader | None) -> None:
        super().__init__(context)
        self._previous = previous

    async def open_channels(self, _endpoint: str) -> None:
        from_height = None if self._previous is None else self._previous.height + 1
        request = frames.SubscribeFrame(frames.BlockStream(), from_height, send_pending_results=False, send_proofs=True)
        self.open_channel(request, self._handle_frame)

    def _handle_frame(self, frame: frames.ServerFrame, size_bytes: int) -> None:
        if not isinstance(frame, frames.StreamFrame):
            return
        if frame.proof is None:
            raise ProofError(f"the block of height {frame.height} has no proof")
        header, receipts = self._verifier.verify_receipts(frame.proof)
        page_count = len({page.page_index for page in frame.proof.pages})
        if (header.height, header.result_page_count) != (frame.height, page_count):
            raise ProofError(f"the frame of height {frame.height} does not prove all pages of that block")
        if self._previous is not None and header.previous_header_hash != hash_header(self._previous):
            raise ProofError(f"the block of height {header.height} does not follow height {self._previous.height}")
        self._previous = header
        self.record_progress()
        self.add_update(
            CommittedBlock(header.height, header.time_ms, header, list(decode_events(receipts)), receipts), size_bytes
        )


async def fetch_header(queries: QueryRunner, height: int) -> ExecutionHeader:
    """Returns the header of the last block at or below `height`. The proof of the next block covers it."""
    if type(height) is not int or not 0 <= height < 1 << 63:
        raise InvalidInputError(f"height must be an integer from 0 to 2^63 - 1, got {height!r}")

    async def fetch_answer(endpoint: str, timeout_s: float) -> Answer[ExecutionHeader]:
        path = f"/v1/blocks/{height + 1}/finality?or_next=true&min_height={height + 1}"
        proof = FINALITY_CODEC.parse_json(await queries.transport.fetch_json(endpoint, path, timeout_s))
        successor = queries.verifier.verify_finality(proof)
        body = await queries.transport.fetch_json(endpoint, f"/v1/blocks/{height}", timeout_s)
        header = HEADER_CODEC.parse_json((body or {}).get("header"))
        if not header.height <= height < successor.height or hash_header(header) != successor.previous_header_hash:
            raise ProofError(f"the header of height {header.height} is not the last one up to height {height}")
        return Answer(header)

    return (await queries.poll_endpoints(f"/v1/blocks/{height}", fetch_answer, queries.node_wait_s))[0].value


async def fetch_request_body(queries: QueryRunner, height: int, request_id: bytes) -> RequestBody:
    def verify_body(document: Any) -> RequestBody:
        body = REQUEST_BODY_CODEC.parse_json(document)
        digest = compute_digest(REQUEST_DOMAIN, queries.verifier.chain_id + REQUEST_BODY_CODEC.encode_value(body))
        if not digest.startswith(request_id.removesuffix(body.expiry_ms.to_bytes(8, "big"))):
            raise ProofError(f"the body does not match request {request_id.hex()}")
        return body

    path = f"/v1/blocks/{height}/requests/{request_id.hex()}?min_height={height}"
    return await queries.fetch_value(path, verify_body, queries.node_wait_s)


async def fetch_account_key(queries: QueryRunner, account_id: int) -> bytes | None:
    """The state proves a key. Nothing proves that there is none, so f + 1 endpoints confirm that."""
    if type(account_id) is not int or not 0 <= account_id < 1 << 32:
        raise InvalidInputError(f"account_id must be an integer from 0 to 2^32 - 1, got {account_id!r}")
    min_height = queries.verifier.highest_height
    path = f"/v1/account-ids/{account_id}?min_height={min_height}&allow_stalled=true"

    async def fetch_answer(endpoint: str, timeout_s: float) -> Answer[bytes | None]:
        if (body := await queries.transport.fetch_json(endpoint, path, timeout_s)) is None:
            return Answer(None, claim=f"no account has the id {account_id}", is_refutable=True)
        key = _KEY_CODEC.parse_json(body.get("owner"))
        state = await queries.fetch_current_state(endpoint, timeout_s, AccountQuery(key, False), min_height)
        if state.value.find_account_id(key) != account_id:
            raise ProofError(f"key {key.hex()} does not own account {account_id}")
        return Answer(key)

    return (await queries.poll_endpoints(path, fetch_answer, queries.node_wait_s))[0].value
