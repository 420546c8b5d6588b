"""Validators that verify signatures with different kernels give the same verdicts."""

import asyncio
import hashlib
import os
from collections.abc import Callable

from nacl import bindings

import furrow
from localnet import Localnet
from python_client_support import create_funded_keys, list_endpoints, run_async

ORDER_8_POINT = bytes.fromhex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
REQUEST_COUNT = 2000
MAX_ROUND_COUNT = 10
BATCH_METRIC = "furrow_request_signatures_batch_verified_total"


def generate_mixed_order_point() -> tuple[bytes, bytes]:
    """Returns a random scalar s, and [s]B plus a point of order 8."""
    scalar = bindings.crypto_core_ed25519_scalar_reduce(os.urandom(64))
    point = bindings.crypto_scalarmult_ed25519_base_noclamp(scalar)
    return scalar, bindings.crypto_core_ed25519_add(point, ORDER_8_POINT)


class MixedOrderKey(furrow.Key):
    """All its signatures satisfy the cofactored equation, and one in eight satisfies the cofactorless one."""

    def __init__(self) -> None:
        super().__init__(bytes(32))
        self._scalar, self.public_key = generate_mixed_order_point()

    def sign_digest(self, digest: bytes) -> bytes:
        nonce, commitment = generate_mixed_order_point()
        challenge_digest = hashlib.sha512(commitment + self.public_key + digest).digest()
        challenge = bindings.crypto_core_ed25519_scalar_reduce(challenge_digest)
        product = bindings.crypto_core_ed25519_scalar_mul(challenge, self._scalar)
        return commitment + bindings.crypto_core_ed25519_scalar_add(product, nonce)


def test_all_kernels_commit_signatures_with_torsion_components(start_localnet: Callable[..., Localnet]) -> None:
    # Long rounds make blocks large enough for batch verification.
    localnet = start_localnet("--min-block-interval-ms", 100, block_interval_ms=250)
    default_validator, avx2_validator, sodium_validator, _ = localnet.validators
    avx2_validator.command = ["env", "GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX512F", *avx2_validator.command]
    sodium_validator.command = [*sodium_validator.command, "--set", "signatures.use_vector_kernel=false"]
    for validator in (avx2_validator, sodium_validator):
        validator.restart_process()
        localnet.wait_until_ready(default_validator.get_committed_height() + 1)
    key, (funder,) = MixedOrderKey(), create_funded_keys(localnet, 1)

    async def withdraw_until_batches_are_verified() -> int:
        async with furrow.Client(list_endpoints(localnet), localnet.genesis_file, funder) as client:
            transfer = furrow.TransferAndCreateAccount(key.public_key, client.collateral.to_units(900_000))
            height = (await client.execute_actions(transfer)).raise_for_rejection().height
        for index in range(MAX_ROUND_COUNT):
            localnet.wait_until_ready(height)
            async with furrow.Client([localnet.validators[index % 3].api_url], localnet.genesis_file, key) as client:
                requests = [client.sign_actions(furrow.Withdraw(1)) for _ in range(REQUEST_COUNT)]
                results = await asyncio.gather(*[await client.submit_request(request) for request in requests])
            height = max(result.raise_for_rejection().height for result in results)
            if index >= 2 and all(node.fetch_metrics()[BATCH_METRIC] for node in (default_validator, avx2_validator)):
                return height
        raise AssertionError(f"{BATCH_METRIC} is 0 after {MAX_ROUND_COUNT} rounds")

    # A validator commits a block only if its own header, with the list of invalid signatures, equals the certified one.
    localnet.wait_until_ready(run_async(withdraw_until_batches_are_verified()))
    assert localnet.list_running_validators() == localnet.validators
