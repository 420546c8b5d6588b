# Generated from docs/schema.json by `make schema`. Do not edit.
"""The changes that end an epoch."""

from dataclasses import dataclass

from furrow.codec import I32, U8, U16, U32, U64, Bytes32, Bytes64, Codec
from furrow.proof_records import Demotion


@dataclass(slots=True)
class UpdateValidator:
    JSON_TYPE = "update_validator"
    index: U16
    name: str | None
    public_key: Bytes32 | None
    operator_key: Bytes32 | None
    address: str | None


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
    price_band_ppm: I32
    impact_notional_micros: U64
    max_open_interest: U64
    oracle_tolerance_ppm: I32


@dataclass(slots=True)
class MarketUpdate:
    symbol: str
    is_halted: bool | None
    delisting_time_ms: U64 | None
    initial_margin_ppm: I32 | None
    maintenance_margin_ppm: I32 | None
    maker_fee_ppm: I32 | None
    taker_fee_ppm: I32 | None
    liquidation_fee_ppm: I32 | None
    max_funding_rate_ppm: I32 | None
    price_band_ppm: I32 | None
    impact_notional_micros: U64 | None
    max_open_interest: U64 | None
    oracle_tolerance_ppm: I32 | None


@dataclass(slots=True)
class UpdateExchange:
    JSON_TYPE = "update_exchange"
    add_markets: list[MarketConfig]
    update_markets: list[MarketUpdate]
    add_oracle_keys: list[Bytes32]
    remove_oracle_keys: list[Bytes32]
    add_bridge_keys: list[Bytes32]
    remove_bridge_keys: list[Bytes32]
    bridge_threshold: U8 | None
    deposit_id_floor: U64 | None


@dataclass(slots=True)
class ActivateRules:
    JSON_TYPE = "activate_rules"
    rules_version: U32
    min_signal_count: U16


ChangeOperation = UpdateValidator | UpdateExchange | ActivateRules


@dataclass(slots=True)
class Change:
    sole_operator: U16 | None
    sequence: U64
    deadline_ms: U64
    operations: list[ChangeOperation]


@dataclass(slots=True)
class ChangeSignature:
    public_key: Bytes32
    signature: Bytes64


@dataclass(slots=True)
class SignedChange:
    change: Change
    signatures: list[ChangeSignature]


@dataclass(slots=True)
class EpochEnd:
    signed_change: SignedChange
    demotions: list[Demotion]


EPOCH_END_CODEC: Codec[EpochEnd] = Codec(EpochEnd)
