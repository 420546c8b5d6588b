"""The genesis file: the only input that the client trusts."""

import json
from dataclasses import dataclass, field, fields
from os import PathLike
from pathlib import Path
from typing import Any, Literal

from furrow.codec import I32, I64, U8, U32, U64, Bytes32, Codec
from furrow.digests import GENESIS_DOMAIN, compute_digest
from furrow.errors import InvalidInputError, ProtocolError

VERSION_1_TEST_CHAIN_NAME = "furrow-test"

CommitRule = Literal["three_chain", "two_chain"]


@dataclass(slots=True)
class GenesisValidator:
    name: str
    public_key: Bytes32


@dataclass(slots=True)
class MarketConfig:
    symbol: str
    price_decimals: U8
    quantity_decimals: U8
    initial_price: U32
    initial_margin_ppm: I32
    maintenance_margin_ppm: I32
    maker_fee_ppm: I32
    taker_fee_ppm: I32
    liquidation_fee_ppm: I32
    max_funding_rate_ppm: I32


@dataclass(slots=True)
class ExchangeLimits:
    max_accounts: U32
    max_orders: U32
    max_orders_per_account: U32
    max_positions: U32
    max_trade_keys_per_account: U32
    max_actions_per_second: U32
    max_matches_per_order: U32


@dataclass(slots=True)
class ResourcePrices:
    """The defaults apply to format_version 1, which lacks these parameters."""

    entry_fee_micros: U64 = 1_000_000
    equity_per_order_micros: U64 = 1_000_000
    min_position_margin_micros: U64 = 1_000_000
    collateral_per_action_rate_micros: U64 = 100_000_000


@dataclass(slots=True)
class ExchangeConfig:
    collateral_decimals: U8
    markets: list[MarketConfig]
    bridge_key: Bytes32
    oracle_keys: list[Bytes32]
    max_oracle_age_ms: U32
    funding_interval_ms: U32
    initial_insurance_fund: I64
    limits: ExchangeLimits


@dataclass(slots=True)
class _ChainConfig:
    format_version: U32
    chain_name: str
    validators: list[GenesisValidator]
    commit_rule: CommitRule
    block_interval_ms: U32
    term_length: U32
    max_clock_skew_ms: U32
    max_request_lifetime_ms: U32
    max_block_bytes: U32
    max_uncommitted_bytes: U32
    exchange: ExchangeConfig


@dataclass(slots=True)
class Genesis(_ChainConfig):
    """The parameters that every format_version has or implies. `members` is the parsed file, with all others."""

    resource_prices: ResourcePrices
    is_initial_price_tradable: bool
    chain_id: bytes
    members: dict[str, Any] = field(repr=False)


@dataclass(slots=True)
class _ExchangeLimitsV1(ExchangeLimits):
    max_bulk_cancels_per_block: U32
    margin_checks_per_block: U32
    max_liquidation_steps_per_block: U32


@dataclass
class _ExchangeConfigV1(ExchangeConfig):
    limits: _ExchangeLimitsV1


@dataclass
class _ChainConfigV1(_ChainConfig):
    exchange: _ExchangeConfigV1


_RESOURCE_PRICES_CODEC: Codec[ResourcePrices] = Codec(ResourcePrices)
_CODECS: dict[int, Codec[_ChainConfig]] = {1: Codec(_ChainConfigV1)}
_CODECS |= dict.fromkeys((2, 3, 4, 5), Codec(_ChainConfig))


def _compute_chain_id(config: _ChainConfig, members: dict[str, Any]) -> bytes:
    if config.format_version == 1:
        return compute_digest(GENESIS_DOMAIN, _CODECS[1].encode_value(config))
    text = json.dumps(members, sort_keys=True, separators=(",", ":"), ensure_ascii=False)
    return compute_digest(GENESIS_DOMAIN, bytes([config.format_version]) + text.encode())


def get_max_faulty_count(genesis: Genesis) -> int:
    return (len(genesis.validators) - 1) // 3


def parse_genesis(document: object, expected_chain_id: str | None = None) -> Genesis:
    """Converts the output of `json.loads`. Raises ValueError or ProtocolError."""
    if not isinstance(document, dict):
        raise ValueError(f"expected a JSON object, got {document!r:.40}")
    version = document.get("format_version")
    if type(version) is not int or version not in _CODECS:
        raise ValueError(f"unsupported format_version {version!r}; this package reads {list(_CODECS)}")
    config = _CODECS[version].parse_json(document)
    members = {name: value for name, value in document.items() if name != "chain_id"}
    chain_id = _compute_chain_id(config, members)
    for expected in (document.get("chain_id"), expected_chain_id):
        if expected is not None and str(expected).lower() != chain_id.hex():
            raise ValueError(f"its content has chain_id {chain_id.hex()}, expected {expected}")
    parameters = {entry.name: getattr(config, entry.name) for entry in fields(config)}
    if version == 1:
        prices, is_tradable = ResourcePrices(), config.chain_name == VERSION_1_TEST_CHAIN_NAME
    else:
        prices = _RESOURCE_PRICES_CODEC.parse_json(members["exchange"].get("resource_prices"))
        is_tradable = members["exchange"].get("is_initial_price_tradable") is True
    return Genesis(
        **parameters, resource_prices=prices, is_initial_price_tradable=is_tradable, chain_id=chain_id, members=members
    )


def load_genesis(path: str | PathLike[str], expected_chain_id: str | None = None) -> Genesis:
    """Reads a genesis file. Pass `expected_chain_id`, in hexadecimal, if the file's source is not trusted."""
    try:
        return parse_genesis(json.loads(Path(path).read_bytes()), expected_chain_id)
    except json.JSONDecodeError as error:
        raise InvalidInputError(f"genesis file {path} is not valid JSON: {error}") from None
    except (OSError, ValueError, ProtocolError) as error:
        raise InvalidInputError(f"genesis file {path}: {error}") from None
