"""`furrow replay` and `furrow bench` where the exchange's rules could change or reject their flow."""

import csv
import io
import json
from collections.abc import Callable
from pathlib import Path

from localnet import Localnet, wait_until


def test_replay_keeps_the_row_order_and_the_preload_prices_a_stale_market(
    start_localnet: Callable[..., Localnet], tmp_path: Path
) -> None:
    parameters_file = tmp_path / "parameters.json"
    parameters_file.write_text(json.dumps({"exchange": {"max_oracle_age_ms": 4000}}))
    localnet = start_localnet("--parameters", parameters_file)

    # By their own phases, the cancel and the better quote would precede the taker.
    actions_file = tmp_path / "actions.csv"
    actions_file.write_text(
        "account,action,order_id,side,price_ticks,quantity_lots,time_in_force\n"
        "a,place,1,sell,501,5,post_only\nb,place,2,buy,501,3,immediate_or_cancel\na,cancel,1\n"
        "c,place,3,sell,500,5,post_only\nc,cancel,3\n"
    )
    result = localnet.run_client("replay", actions_file)
    assert [fill["maker_order_id"] for fill in csv.DictReader(io.StringIO(result.stdout))] == ["1"]
    assert "rejects {}" in result.stderr

    node = localnet.validators[0]
    wait_until(lambda: node.fetch_json("/v1/markets")["markets"][0]["is_stale"], "the replay's price expires")
    localnet.run_client("bench", "--preload-only", "--resting-orders", 2000)
    wait_until(lambda: node.fetch_json("/v1/status")["totals"]["resting_order_count"] == 2000, "all orders rest")
